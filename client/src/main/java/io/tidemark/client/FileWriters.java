package io.tidemark.client;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;

/** Finds the processes that have a file open for writing, as far as Linux shows them to this user in /proc. */
final class FileWriters {
  private static final Path PROCESS_DIRECTORY = Path.of("/proc");

  private FileWriters() {}

  /** Throws if a process, this one included, has {@code file} open for writing. */
  static void requireNone(Path file) throws IOException {
    if (!Files.isDirectory(PROCESS_DIRECTORY.resolve("self/fd"))) {
      return;
    }
    int linkCount = (int) Files.getAttribute(file, "unix:nlink");
    if (linkCount == 0) {
      // A file without a name exists only while it is open, usually in the mode in which it was written.
      return;
    }
    Path realFile = file.toRealPath();
    try (DirectoryStream<Path> processes = Files.newDirectoryStream(PROCESS_DIRECTORY, "[0-9]*")) {
      for (Path process : processes) {
        if (isWriter(process, realFile, linkCount > 1)) {
          throw new IOException("process " + process.getFileName() + " has it open for writing, so it may be "
              + "incomplete; close it first");
        }
      }
    }
  }

  private static boolean isWriter(Path process, Path realFile, boolean hasOtherNames) {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(process.resolve("fd"))) {
      for (Path descriptor : descriptors) {
        if (isWritableDescriptor(descriptor, realFile, hasOtherNames)) {
          return true;
        }
      }
      return false;
    } catch (IOException | DirectoryIteratorException e) {
      // The process has exited, or belongs to another user.
      return false;
    }
  }

  /** Names are compared first, because following every link could block on an unrelated file system. */
  private static boolean isWritableDescriptor(Path descriptor, Path realFile, boolean hasOtherNames) {
    try {
      return (hasOtherNames || Files.readSymbolicLink(descriptor).endsWith(realFile.getFileName()))
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE)
          && Files.isSameFile(descriptor, realFile);
    } catch (IOException e) {
      // The descriptor was closed meanwhile.
      return false;
    }
  }
}
