package io.tidemark.storage.io;

import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Sequences of file operations that several parts of storage need. */
public final class FileOperations {
  /** Marks a file or directory that is incomplete or being removed. Recovery deletes it. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private FileOperations() {}

  public static Path getTemporaryPath(Path path) {
    return path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
  }

  /** Atomically and durably gives {@code file} the content. */
  static void replaceFile(FileSystem fileSystem, Path file, byte[] content) throws IOException {
    Path temporary = getTemporaryPath(file);
    fileSystem.delete(temporary);
    try (FileHandle handle = fileSystem.openFile(temporary, OpenOption.CREATE)) {
      handle.write(ByteBuffer.wrap(content), 0);
      handle.flush();
    } catch (DiskFullException e) {
      fileSystem.delete(temporary);
      throw e;
    }
    renameDurably(fileSystem, temporary, file);
  }

  /** Durably replaces a file that has another hard link by a copy, so that later changes leave that link as it is. */
  public static void unshareFile(FileSystem fileSystem, Path file) throws IOException {
    if (!fileSystem.getStatus(file).isShared()) {
      return;
    }
    Path temporary = getTemporaryPath(file);
    try (FileHandle source = fileSystem.openFile(file, OpenOption.UNCACHED);
        FileHandle target = fileSystem.openFile(temporary, OpenOption.CREATE)) {
      ByteBuffer buffer = ByteBuffer.allocate(Math.clamp(source.getSize(), 1, Blocks.MAX_TRANSFER_BYTES));
      for (long position = 0; source.readOrZeroFill(buffer.clear(), position) > 0; position += buffer.limit()) {
        target.write(buffer.flip(), position);
      }
      target.flush();
    } catch (DiskFullException e) {
      fileSystem.delete(temporary);
      throw e;
    }
    renameDurably(fileSystem, temporary, file);
  }

  /** Renames within one directory. */
  public static void renameDurably(FileSystem fileSystem, Path source, Path target) throws IOException {
    fileSystem.rename(source, target);
    fileSystem.flushDirectory(Objects.requireNonNull(target.getParent()));
  }

  /** Durably creates the directory, whose path is absolute, and its missing ancestors. */
  public static void createDirectories(FileSystem fileSystem, Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !fileSystem.exists(directory)) {
      createDirectories(fileSystem, parent);
      fileSystem.createDirectory(directory);
      fileSystem.flushDirectory(parent);
    }
  }

  /**
   * Makes the entries that lead to an existing directory durable. Whoever created them, such as an operator or a
   * process that was killed within {@link #createDirectories}, may not have.
   */
  public static void flushAncestors(FileSystem fileSystem, Path directory) throws IOException {
    for (Path ancestor = directory.getParent(); ancestor != null; ancestor = ancestor.getParent()) {
      try {
        fileSystem.flushDirectory(ancestor);
      } catch (AccessDeniedException e) {
        // This user cannot open the directory, so its entry is one that was set up for the node long before.
        return;
      }
    }
  }

  /** Atomically and durably removes a directory, if it exists, then frees its space. */
  public static void deleteAtomically(FileSystem fileSystem, Path directory) throws IOException {
    Path temporary = getTemporaryPath(directory);
    deleteRecursively(fileSystem, temporary);
    if (fileSystem.exists(directory)) {
      renameDurably(fileSystem, directory, temporary);
      deleteRecursively(fileSystem, temporary);
    }
  }

  /** Returns the size of a file, or of all files below a directory. */
  public static long measureBytes(FileSystem fileSystem, Path path) throws IOException {
    List<String> names = listChildren(fileSystem, path);
    long totalBytes = names.isEmpty() ? Blocks.alignUp(fileSystem.getStatus(path).sizeBytes()) : 0;
    for (String name : names) {
      totalBytes += measureBytes(fileSystem, path.resolve(name));
    }
    return totalBytes;
  }

  public static void deleteRecursively(FileSystem fileSystem, Path path) throws IOException {
    for (String name : listChildren(fileSystem, path)) {
      deleteRecursively(fileSystem, path.resolve(name));
    }
    fileSystem.delete(path);
  }

  /** Deletes the directory's temporary entries, makes the other entries durable and returns their names. */
  public static List<String> recoverDirectory(FileSystem fileSystem, Path directory) throws IOException {
    // A killed process may have left a rename that is visible but not durable. It must be durable before the
    // renamed directory is emptied.
    fileSystem.flushDirectory(directory);
    List<String> names = new ArrayList<>();
    for (String name : fileSystem.listDirectory(directory)) {
      if (name.endsWith(TEMPORARY_SUFFIX)) {
        deleteRecursively(fileSystem, directory.resolve(name));
      } else {
        names.add(name);
      }
    }
    return names;
  }

  private static List<String> listChildren(FileSystem fileSystem, Path path) throws IOException {
    try {
      return fileSystem.listDirectory(path);
    } catch (NotDirectoryException | NoSuchFileException e) {
      return List.of();
    }
  }
}
