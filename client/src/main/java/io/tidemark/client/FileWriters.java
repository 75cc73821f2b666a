package io.tidemark.client;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.regex.Pattern;

/**
 * Finds out on Linux whether a file is open or mapped for writing. A lease covers the processes of all users and
 * containers. /proc names the writer, works without leases, and shows the mappings that overlayfs hides from a lease.
 */
final class FileWriters {
  private static final Path PROCESS_DIRECTORY = Path.of("/proc");
  private static final Pattern WRITABLE_SHARED_MAPPING =
      Pattern.compile("\\S+ .w.s \\S+ \\S+ (?<inode>\\d+) +(?<path>.*)", Pattern.DOTALL);

  private FileWriters() {}

  /** Throws if a process, this one included, has {@code file} open or mapped for writing, or may have. */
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
    String inode = Long.toUnsignedString((long) Files.getAttribute(file, "unix:ino"));
    try (DirectoryStream<Path> processes = Files.newDirectoryStream(PROCESS_DIRECTORY, "[0-9]*")) {
      for (Path process : processes) {
        if (isWriter(process, realFile, linkCount > 1) || hasWritableMapping(process, realFile, inode)) {
          throw new IOException("process " + process.getFileName() + " has it open for writing, so it may be "
              + "incomplete; close and unmap it first");
        }
      }
    }
    ReadLease.Result lease = ReadLease.probeFile(realFile);
    if (lease == ReadLease.Result.HAS_WRITER) {
      throw new IOException("a process has it open for writing, so it may be incomplete; close and unmap it first");
    }
    int userId = (int) Files.getAttribute(PROCESS_DIRECTORY.resolve("self"), "unix:uid");
    if (lease == ReadLease.Result.UNAVAILABLE && userId != 0 && userId != (int) Files.getAttribute(file, "unix:uid")) {
      throw new IOException("it belongs to user " + Files.getOwner(file).getName() + ", who may still have it open for "
          + "writing; publish it as that user, or pass the SHA-256 that its writer computed (--sha256)");
    }
  }

  /** A mapping outlives its descriptor. Latin-1 decodes the bytes of any path. */
  private static boolean hasWritableMapping(Path process, Path realFile, String inode) {
    try (BufferedReader maps = Files.newBufferedReader(process.resolve("maps"), StandardCharsets.ISO_8859_1)) {
      return maps.lines().map(WRITABLE_SHARED_MAPPING::matcher).anyMatch(mapping -> mapping.matches()
          && mapping.group("inode").equals(inode) && isSameFile(mapping.group("path"), realFile));
    } catch (IOException | UncheckedIOException e) {
      // The process has exited, or belongs to another user.
      return false;
    }
  }

  /** Compares by path, because overlayfs and Btrfs report different devices in a mapping and in stat(2). */
  private static boolean isSameFile(String mappedPath, Path realFile) {
    try {
      return Files.isSameFile(realFile,
          Path.of(new String(mappedPath.getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8)));
    } catch (IOException | InvalidPathException e) {
      // The name was deleted, or is in another mount namespace.
      return false;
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
