package io.tidemark.core.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The starts of a replica's stored, committed segments. Segments start at the same entries on every replica, but
 * replicas delete them at different times, so applying an entry must not depend on this table.
 */
public final class SegmentTable {
  private final List<LogTail> starts;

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

  public void addStart(LogTail start) {
    starts.add(start);
  }

  public void removeFirst(int count) {
    starts.subList(0, count).clear();
  }

  public void resetTo(LogTail start) {
    starts.clear();
    starts.add(start);
  }
}
