package io.tidemark.storage.segment;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.storage.io.FileFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The positions in one segment where a scan can begin, searchable by any {@link ReadTarget}. Any prefix of the complete
 * list is valid, so a lost index starts empty and grows as the segment is read.
 */
public final class SparseIndex {
  /** The least distance between two points. */
  static final int INTERVAL_BYTES = 128 << 10;
  /** The same between shared entries, each of which costs a scan one read. */
  public static final int SHARED_INTERVAL_BYTES = 32 << 10;
  static final FileFormat<Stored> FORMAT = new FileFormat<>("TMIX", Stored.class);

  /** The content of an index file. */
  record Stored(LogTail start, List<LogTail> points) {}

  private final LogTail start;
  private final List<LogTail> points;
  private boolean modified;

  SparseIndex(LogTail start, List<LogTail> points) {
    this.start = start;
    this.points = new ArrayList<>(points);
  }

  /** Returns whether {@code target} selects no entry up to {@code tail}. */
  static boolean precedesTarget(LogTail tail, ReadTarget target) {
    return switch (target.key()) {
      case INDEX -> tail.getIndex() < target.value();
      case OFFSET -> tail.getEndOffset() <= target.value();
      case POSITION -> tail.bytePosition() <= target.value();
    };
  }

  /** Returns how many of the ascending {@code elements} precede {@code target}. */
  static <T> int countPreceding(List<T> elements, Function<T, LogTail> getTail, ReadTarget target) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (precedesTarget(getTail.apply(elements.get(middle)), target)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds a point before the entry if it is far enough beyond the last point. */
  public void addEntry(EntryHeader header) {
    addEntry(header, INTERVAL_BYTES);
  }

  /** Like {@link #addEntry(EntryHeader)}, for an entry of a shared segment. */
  public void addSharedEntry(EntryHeader header) {
    addEntry(header, SHARED_INTERVAL_BYTES);
  }

  private synchronized void addEntry(EntryHeader header, int intervalBytes) {
    LogTail last = points.isEmpty() ? start : points.getLast();
    if (header.bytePosition() - last.bytePosition() >= intervalBytes) {
      points.add(header.getTailBefore());
      modified = true;
    }
  }

  synchronized void truncateAfter(LogTail tail) {
    points.removeIf(point -> point.getIndex() >= tail.getIndex());
  }

  /** Returns the last point before the entries that {@code target} selects, or the segment's start. */
  synchronized LogTail findScanStart(ReadTarget target) {
    int count = countPreceding(points, Function.identity(), target);
    return count == 0 ? start : points.get(count - 1);
  }

  /** Returns the content to store if points were added since the index was loaded or this was last called. */
  synchronized Optional<Stored> takeUnsavedContent() {
    boolean wasModified = modified;
    modified = false;
    return wasModified ? Optional.of(new Stored(start, List.copyOf(points))) : Optional.empty();
  }
}
