package io.tidemark.storage.segment;

import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.Blocks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Files that are prepared on the maintenance queue to become segments. A spare's directory entry is durable, and
 * recovery recognizes a used spare by its header, so starting a segment in one needs no directory flush. A reused file
 * is the faster kind: overwriting it changes no file system metadata.
 */
public final class SparePool {
  private static final int MIN_SPARE_LIMIT = 2;
  private static final int MAX_SPARE_LIMIT = 8;
  private record Spare(Path path, long sizeBytes) {}

  private final FileSystem fileSystem;
  private final boolean reuseSegments;
  private final SegmentSpace space;
  private final Deque<Spare> spares = new ArrayDeque<>();
  private boolean rolledSinceDeletion;
  /**
   * Grows whenever a file must be allocated although one was deleted before. A log that is cut continually then stops
   * freeing blocks, which stalls every write on a file system mounted with {@code discard}; see
   * journal/measurements/09-append-path-tuning.md. {@link #deleteUnusedSpares} lowers it again.
   */
  private int spareLimit = MIN_SPARE_LIMIT;
  private int deletedFileCount;
  /** The lowest number of spares since the last call of {@link #deleteUnusedSpares}. */
  private int minSpareCount;

  /** Used only on the maintenance queue. */
  private long nextSpareNumber;

  public SparePool(FileSystem fileSystem, boolean reuseSegments, SegmentSpace space) {
    this.fileSystem = fileSystem;
    this.space = space;
    this.reuseSegments = reuseSegments;
  }

  public synchronized long getTotalBytes() {
    long totalBytes = 0;
    for (Spare spare : spares) {
      totalBytes += spare.sizeBytes();
    }
    return totalBytes;
  }

  /** Returns a spare that exceeds the space limit, if there is one. The caller deletes its file. */
  public synchronized Optional<Path> takeExcessSpare() {
    if (spares.isEmpty() || getTotalBytes() <= space.getRoomBytes()) {
      return Optional.empty();
    }
    minSpareCount = Math.min(minSpareCount, spares.size() - 1);
    return Optional.of(spares.removeLast().path());
  }

  /** Returns whether a segment of this size is close enough to its end to justify the space of a spare. */
  public boolean isNearlyFull(long usedBytes) {
    return space.getSegmentBytes() > 0 && usedBytes >= space.getSegmentBytes() - space.getSegmentBytes() / 4;
  }

  /** Returns a file for the segment of {@code directory} that follows {@code start}, if one is ready. */
  public synchronized Optional<Path> takeSpare(LogDirectory directory, LogTail start) {
    rolledSinceDeletion = true;
    dropForeignSpares(directory);
    Optional<Spare> spare = Optional.ofNullable(spares.poll());
    space.setFileEndPosition(start.bytePosition() + spare.map(Spare::sizeBytes).orElse(0L) - Segment.HEADER_BYTES);
    minSpareCount = Math.min(minSpareCount, spares.size());
    return spare.map(Spare::path);
  }

  /** Allocates a new spare if none is ready and the space limit allows it. */
  void ensureSpare(LogDirectory directory) throws IOException {
    if (countSpares(directory) == 0 && hasCapacity(1)) {
      if (deletedFileCount > 0) {
        deletedFileCount--;
        spareLimit = Math.min(spareLimit + 1, MAX_SPARE_LIMIT);
      }
   long t0=System.nanoTime();   publishSpares(directory, prepareSpare(directory, null).stream().toList()); io.tidemark.protocol.X.t(22,t0,0);
    }
  }

  /** Deletes segment files that are before the durable start index; an actively rolling log keeps some as spares. */
  void disposeFiles(LogDirectory directory, List<Path> files) throws IOException {
    boolean reusing =
        (takeRolledFlag() || spareLimit > MIN_SPARE_LIMIT) && reuseSegments && space.getSegmentBytes() > 0;
    List<Spare> prepared = new ArrayList<>();
    for (Path file : files) {
      if (reusing && countSpares(directory) + prepared.size() < spareLimit && hasCapacity(prepared.size() + 1)
          && fileSystem.getStatus(file).linkCount() == 1) {
        prepareSpare(directory, file).ifPresent(prepared::add);
      } else {
        deletedFileCount = Math.min(deletedFileCount + 1, MAX_SPARE_LIMIT);
      }
      fileSystem.delete(file);
    }
    publishSpares(directory, prepared);
  }

  /** Returns whether {@link #deleteUnusedSpares} could have anything to delete, now or at its next call. */
  public synchronized boolean hasSurplus() {
    return spares.size() > 1;
  }

  /** Deletes all but one of the spares that stayed unused since the previous call, and lowers the limit as much. */
  void deleteUnusedSpares() throws IOException {
    for (Path spare : removeUnusedSpares()) {
      spareLimit = Math.max(spareLimit - 1, MIN_SPARE_LIMIT);
      deletedFileCount = 0;
      fileSystem.delete(spare);
    }
  }

  private synchronized List<Path> removeUnusedSpares() {
    List<Path> unused = new ArrayList<>();
    while (unused.size() < minSpareCount - 1) {
      unused.add(spares.removeLast().path());
    }
    minSpareCount = spares.size();
    return unused;
  }

  /** Returns a file of the right size, whose directory entry is not yet durable; nothing if the disk is full. */
  private Optional<Spare> prepareSpare(LogDirectory directory, @Nullable Path reusedFile) throws IOException {
    Path spare = directory.getPath(nextSpareNumber++, LogDirectory.SPARE_SUFFIX);
    try {
      if (reusedFile != null) {
        fileSystem.rename(reusedFile, spare);
      }
      long sizeBytes = getSpareBytes();
      resizeFile(spare, sizeBytes);
      return Optional.of(new Spare(spare, sizeBytes));
    } catch (DiskFullException e) {
      // A spare is optional: the writer can create the segment itself.
      fileSystem.delete(spare);
      return Optional.empty();
    }
  }

  private long getSpareBytes() {
    return Blocks.alignUp(Segment.HEADER_BYTES + space.getSegmentBytes());
  }

  private boolean hasCapacity(int spareCount) {
    return getTotalBytes() + spareCount * getSpareBytes() <= space.getRoomBytes();
  }

  /** The size needs no flush of its own: the flush of the first entries covers it. */
  private void resizeFile(Path spare, long size) throws IOException {
    try (FileHandle file = fileSystem.openFile(spare, OpenOption.CREATE)) {
      if (file.getSize() > size) {
        file.truncate(size);
      }
      file.allocate(size);
    }
  }

  private void publishSpares(LogDirectory directory, List<Spare> prepared) throws IOException {
    if (!prepared.isEmpty()) {
      fileSystem.flushDirectory(directory.getPath());
      synchronized (this) {
        spares.addAll(prepared);
      }
    }
  }

  private synchronized int countSpares(LogDirectory directory) {
    return (int) spares.stream().filter(spare -> spare.path().startsWith(directory.getPath())).count();
  }

  private synchronized boolean takeRolledFlag() {
    boolean rolled = rolledSinceDeletion;
    rolledSinceDeletion = false;
    return rolled;
  }

  /** The spares of a replaced generation are deleted with it. */
  private void dropForeignSpares(LogDirectory directory) {
    spares.removeIf(spare -> !spare.path().startsWith(directory.getPath()));
  }
}
