package io.tidemark.core.retention;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.space.SegmentOverhead;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.LostRanges;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** Converts offsets to sizes and ages, from a replica's segment starts and its visible point {@code end}. */
public record LogExtent(SegmentTable segments, LogTail end, LostRanges lostRanges) {
  /** Returns the extent that applying {@code entry} may use: it knows only the average record size. */
  static LogExtent approximateAt(EntryHeader entry, long firstOffset, LostRanges lostRanges) {
    return new LogExtent(new SegmentTable(List.of(LogTail.createEmpty(firstOffset))), entry.getTailBefore(),
        lostRanges);
  }

  public long getEndOffset() {
    return end.getEndOffset();
  }

  /** Returns the number of records from {@code offset} to the end. */
  public long countRecordsFrom(long offset) {
    return lostRanges.countRecords(offset, getEndOffset());
  }

  /** Returns an extent whose estimates for {@code offset} include the records below the segments. */
  LogExtent extendToOffset(long offset, long firstOffset) {
    return offset >= segments.getFirstStart().getEndOffset() || segments.getFirstStart().getIndex() == 0
        ? this
        : new LogExtent(new SegmentTable(List.of(LogTail.createEmpty(firstOffset), segments.getFirstStart())), end,
            lostRanges);
  }

  /** Returns the first segment that a floor at {@code offset} keeps. */
  public LogTail findSegmentStart(long offset) {
    return segments.getStarts().get(segments.findSegment(offset));
  }

  /** Returns the size of the segments that a floor at {@code offset} keeps. */
  public long getStoredBytesFrom(long offset) {
    return end.bytePosition() - findSegmentStart(offset).bytePosition();
  }

  /** Returns the offset of the first segment that starts at or after {@code bytePosition}, or of the last segment. */
  long findSegmentOffsetFrom(long bytePosition) {
    List<LogTail> starts = segments.getStarts();
    int index = Collections.binarySearch(starts, new LogTail(LogPosition.START, bytePosition, 0),
        Comparator.comparingLong(LogTail::bytePosition));
    return starts.get(Math.min(index >= 0 ? index : -index - 1, starts.size() - 1)).getEndOffset();
  }

  /** Like {@link #findSegmentOffsetFrom}, but the overhead that the kept segments are charged must also fit. */
  long findChargedOffsetFrom(long bytePosition) {
    int low = 0;
    int high = segments.getStarts().size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (SegmentOverhead.getChargedPosition(segments, middle) >= bytePosition) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return segments.getStarts().get(low).getEndOffset();
  }

  /** Returns the approximate size of the log from {@code offset} to the end. */
  public long estimateBytesFrom(long offset) {
    return end.bytePosition() - interpolate(offset, LogTail::bytePosition);
  }

  /**
   * Returns the approximate time from the append of {@code offset} to the last entry.
   *
   * @param originTimeMillis stands in for the start of the log, which has no time
   */
  long estimateAgeMillis(long offset, long originTimeMillis) {
    return Math.max(0,
        end.timeMillis() - interpolate(offset, tail -> tail.getIndex() == 0 ? originTimeMillis : tail.timeMillis()));
  }

  private long interpolate(long offset, ToLongFunction<LogTail> property) {
    if (countRecordsFrom(offset) <= 0) {
      return property.applyAsLong(end);
    }
    int index = segments.findSegment(offset);
    LogTail lower = segments.getStarts().get(index);
    LogTail upper = index + 1 < segments.getStarts().size() ? segments.getStarts().get(index + 1) : end;
    double fraction = (double) Math.max(0, lostRanges.countRecords(lower.getEndOffset(), offset))
        / Math.max(1, lostRanges.countRecords(lower.getEndOffset(), upper.getEndOffset()));
    return property.applyAsLong(lower)
        + (long) (fraction * (property.applyAsLong(upper) - property.applyAsLong(lower)));
  }
}
