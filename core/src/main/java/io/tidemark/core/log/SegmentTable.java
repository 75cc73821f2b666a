package io.tidemark.core.log;

import io.tidemark.protocol.model.LogPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * The starts of a replica's stored, committed segments. Segments start at the same entries on every replica, but
 * replicas delete them at different times, so applying an entry must not depend on this table.
 */
public final class SegmentTable {
  /** A segment's header and index, and the unused parts of the last blocks of its three files. */
  private static final long FIXED_OVERHEAD_BYTES = 12 << 10;

  private final List<LogTail> starts;
  /** For each of the first segments, whose checkpoints are written, the overhead of all before it; then their total. */
  private final List<Long> overheadSums = new ArrayList<>(List.of(0L));
  private long latestOverheadBytes = FIXED_OVERHEAD_BYTES;
  private long completedSegmentBytes;
  private long completedSegmentMillis = 1;

  public SegmentTable(List<LogTail> starts) {
    this.starts = new ArrayList<>(starts);
  }

  /** Returns the log before the first entry of each segment, ascending; never empty. */
  public List<LogTail> getStarts() {
    return Collections.unmodifiableList(starts);
  }

  public LogTail getFirstStart() {
    return starts.getFirst();
  }

  public LogTail getLastStart() {
    return starts.getLast();
  }

  /** Returns the index in {@link #getStarts()} of the last start at or below {@code offset}, or 0 if there is none. */
  public int findSegment(long offset) {
    int low = 0;
    int high = starts.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (starts.get(middle).getEndOffset() <= offset) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the position in {@link #getStarts()} of the segment that holds the entry after {@code index}, or 0. */
  public int findSegmentAfterIndex(long index) {
    int position = Collections.binarySearch(starts, new LogTail(new LogPosition(index, 0, 0), 0, 0),
        Comparator.comparingLong(LogTail::getIndex));
    return position >= 0 ? position : Math.max(0, -position - 2);
  }

  /**
   * Returns the space that the segments from {@code segmentIndex} on take beyond their entries, which is mostly their
   * state checkpoints. Those that are not written yet, and the next one, count like the latest.
   */
  public long getOverheadBytes(int segmentIndex) {
    int measuredCount = overheadSums.size() - 1;
    return overheadSums.getLast() - overheadSums.get(Math.min(segmentIndex, measuredCount))
        + (starts.size() - Math.max(segmentIndex, measuredCount) + 1) * latestOverheadBytes;
  }

  /** Returns the overhead of the last segment whose checkpoint is written. */
  public long getLatestOverheadBytes() {
    return latestOverheadBytes;
  }

  /** Takes the sizes of newly written checkpoints from a function like {@link LogStorage#getCheckpointBytes}. */
  public void measureCheckpoints(LongUnaryOperator getCheckpointBytes) {
    while (overheadSums.size() <= starts.size()) {
      long checkpointBytes = getCheckpointBytes.applyAsLong(starts.get(overheadSums.size() - 1).getIndex());
      if (checkpointBytes < 0) {
        return;
      }
      if (checkpointBytes > 0) {
        latestOverheadBytes = FIXED_OVERHEAD_BYTES + checkpointBytes;
      }
      overheadSums.add(overheadSums.getLast() + latestOverheadBytes);
    }
  }

  /** Returns the size of the last segment that was completed since this table was created, or 0. */
  public long getCompletedSegmentBytes() {
    return completedSegmentBytes;
  }

  /** Returns the time in which that segment was written; at least 1. */
  public long getCompletedSegmentMillis() {
    return completedSegmentMillis;
  }

  public void addStart(LogTail start) {
    completedSegmentBytes = start.bytePosition() - getLastStart().bytePosition();
    completedSegmentMillis = Math.max(1, start.timeMillis() - getLastStart().timeMillis());
    starts.add(start);
  }

  public void removeFirst(int count) {
    starts.subList(0, count).clear();
    overheadSums.subList(0, Math.min(count, overheadSums.size() - 1)).clear();
  }

  public void resetTo(LogTail start) {
    removeFirst(starts.size());
    starts.add(start);
  }
}
