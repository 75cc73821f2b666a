package io.tidemark.storage;

import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Files that are prepared on the maintenance queue to become segments. A spare's directory entry is durable, and
 * recovery recognizes a used spare by its header, so starting a segment in one needs no directory flush. A reused file
 * is the faster kind: overwriting it changes no file system metadata.
 */
final class SparePool {
  private static final int MIN_SPARE_LIMIT = 2;
  private static final int MAX_SPARE_LIMIT = 8;
  /** A segment ends at the first entry boundary beyond its nominal size, so a spare is larger by this fraction. */
  private static final int SLACK_DIVISOR = 64;

  private final FileSystem fileSystem;
  private final boolean reuseSegments;
  private final Deque<Path> spares = new ArrayDeque<>();
  private boolean rolledSinceDeletion;
  /**
   * Grows whenever a file must be allocated although one was deleted before. A log that is cut continually then stops
   * freeing blocks, which stalls every write on a file system mounted with {@code discard}; see journal/09.
   */
  private int spareLimit = MIN_SPARE_LIMIT;
  private int deletedFileCount;
  private volatile long segmentBytes;
  /** Used only on the maintenance queue. */
  private long nextSpareNumber;

  SparePool(FileSystem fileSystem, boolean reuseSegments) {
    this.fileSystem = fileSystem;
    this.reuseSegments = reuseSegments;
  }

  void setSegmentBytes(long segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /** Returns whether a segment of this size is close enough to its end to justify the space of a spare. */
  boolean isNearlyFull(long usedBytes) {
    return segmentBytes > 0 && usedBytes >= segmentBytes - segmentBytes / 4;
  }

  /** Returns a file for the next segment of {@code directory}, if one is ready. */
  synchronized Optional<Path> takeSpare(LogDirectory directory) {
    rolledSinceDeletion = true;
    dropForeignSpares(directory);
    return Optional.ofNullable(spares.poll());
  }

  /** Allocates a new spare if none is ready. */
  void ensureSpare(LogDirectory directory) throws IOException {
    if (countSpares(directory) == 0) {
      if (deletedFileCount > 0) {
        deletedFileCount--;
        spareLimit = Math.min(spareLimit + 1, MAX_SPARE_LIMIT);
      }
      prepareSpare(directory, null);
    }
  }

  /** Deletes segment files that are before the durable start index; an actively rolling log keeps some as spares. */
  void disposeFiles(LogDirectory directory, List<Path> files) throws IOException {
    boolean reusing = (takeRolledFlag() || spareLimit > MIN_SPARE_LIMIT) && reuseSegments && segmentBytes > 0;
    for (Path file : files) {
      if (reusing && countSpares(directory) < spareLimit && fileSystem.exists(file)) {
        prepareSpare(directory, file);
      } else {
        deletedFileCount = Math.min(deletedFileCount + 1, MAX_SPARE_LIMIT);
      }
      fileSystem.delete(file);
    }
  }

  private void prepareSpare(LogDirectory directory, @Nullable Path reusedFile) throws IOException {
    Path spare = directory.getPath(nextSpareNumber++, LogDirectory.SPARE_SUFFIX);
    long spareBytes = Blocks.alignUp(segmentBytes + segmentBytes / SLACK_DIVISOR);
    FileHandle file;
    try {
      if (reusedFile != null) {
        fileSystem.rename(reusedFile, spare);
      }
      file = openWithSize(spare, spareBytes);
    } catch (DiskFullException e) {
      // A spare is optional: the writer can create the segment itself.
      fileSystem.delete(spare);
      return;
    }
    try (file) {
      file.flush();
    }
    fileSystem.flushDirectory(directory.getPath());
    addSpare(spare);
  }

  private FileHandle openWithSize(Path spare, long size) throws IOException {
    FileHandle file = fileSystem.openFile(spare, OpenOption.CREATE);
    try {
      if (file.getSize() > 2 * size) {
        file.truncate(size);
      }
      file.allocate(size);
      return file;
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  private synchronized void addSpare(Path spare) {
    spares.add(spare);
  }

  private synchronized int countSpares(LogDirectory directory) {
    return (int) spares.stream().filter(spare -> spare.startsWith(directory.getPath())).count();
  }

  private synchronized boolean takeRolledFlag() {
    boolean rolled = rolledSinceDeletion;
    rolledSinceDeletion = false;
    return rolled;
  }

  /** The spares of a replaced generation are deleted with it. */
  private void dropForeignSpares(LogDirectory directory) {
    spares.removeIf(spare -> !spare.startsWith(directory.getPath()));
  }
}
