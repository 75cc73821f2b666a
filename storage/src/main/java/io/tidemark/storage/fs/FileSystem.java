package io.tidemark.storage.fs;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The blocking file operations that storage uses. Implementations may be called from several threads.
 *
 * <p>
 * A power loss keeps a file's content and size only up to its last {@link FileHandle#flush}, and a directory's entries
 * only up to its last {@link #flushDirectory}. Any subset of later changes may survive; a write is atomic per
 * 512-byte sector. A missing path causes {@link NoSuchFileException}, and lack of space {@link DiskFullException}.
 */
public interface FileSystem {
  /** The unit of position and length for the I/O of a handle that bypasses the page cache. */
  int BLOCK_BYTES = 4096;

  /** A disk with less free space counts as full. */
  long MIN_FREE_BYTES = 1 << 20;

  /** How a file is opened. */
  enum OpenOption {
    /** Permits changes through the handle. */
    WRITE,
    /** Creates the file if it is missing, and keeps its content otherwise. Implies {@link #WRITE}. */
    CREATE,
    /**
     * Bypasses the page cache where possible. Positions and lengths must be multiples of {@link #BLOCK_BYTES}. A handle
     * that is also writable never shows cached bytes that an earlier failed flush has lost.
     */
    DIRECT,
    /** Evicts the file's flushed pages from the page cache, so that reads show what the device holds. */
    UNCACHED
  }

  /** The size of a file, and the number of paths that name it. */
  record FileStatus(long sizeBytes, int linkCount) {
    /** The status of a path that does not exist. */
    public static final FileStatus MISSING = new FileStatus(0, 0);

    /** Returns whether a change of the content would also change another path, such as that of a backup. */
    public boolean isShared() {
      return linkCount > 1;
    }
  }

  /**
   * @param creationNanos the birth time, which only a copy of the whole file system keeps. Where there is none, it is
   *        the modification time
   * @param machineId that of the host; empty if it has none, like most containers
   */
  record DirectoryIdentity(long creationNanos, String machineId) {}

  FileHandle openFile(Path file, OpenOption... options) throws IOException;

  /** Creates one directory, whose parent exists. Does nothing if the directory exists. */
  void createDirectory(Path directory) throws IOException;

  boolean exists(Path path) throws IOException;

  /** Returns the status of a file without opening it. */
  FileStatus getStatus(Path file) throws IOException;

  /**
   * Creates an empty directory if it is missing, and returns what distinguishes it from its copies. Does nothing in a
   * file system that has no such attributes.
   */
  default Optional<DirectoryIdentity> identifyDirectory(Path directory) throws IOException {
    return Optional.empty();
  }

  /** Returns the names of the directory's entries in ascending order; {@link NotDirectoryException} for a file. */
  List<String> listDirectory(Path directory) throws IOException;

  /** Atomically moves a file or directory, replacing a file at {@code target}. Open handles stay valid. */
  void rename(Path source, Path target) throws IOException;

  /** Removes a file or an empty directory. Does nothing if it is missing. Open handles may see it shrink. */
  void delete(Path path) throws IOException;

  /** Makes the creations, renames and deletions of the directory's entries durable. */
  void flushDirectory(Path directory) throws IOException;

  /** Creates the file if necessary and locks it until the result is closed or the process ends; empty if locked. */
  Optional<Closeable> tryLock(Path file) throws IOException;

  /** Returns the size that {@code directory} can reach: its files, plus the free space that this user may allocate. */
  long getCapacityBytes(Path directory) throws IOException;

  /** Returns the free space that this user may allocate on the file system of {@code directory}. */
  long getFreeBytes(Path directory) throws IOException;

  /** Returns whether {@code sizeBytes} more can be stored in {@code directory}. */
  default boolean hasCapacity(Path directory, long sizeBytes) throws IOException {
    return getFreeBytes(directory) >= sizeBytes;
  }
}
