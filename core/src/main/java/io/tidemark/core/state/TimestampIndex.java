package io.tidemark.core.state;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * The running maximum of a log's record timestamps. The first record with a given timestamp or a later one is where the
 * maximum reaches that timestamp, whether or not the record has been cut. The index has points for the last segment
 * only; those of an earlier segment are in the state checkpoint that follows it.
 *
 * <p>
 * It begins at the entry that raises the log to format 3, because earlier batch headers may state a wrong maximum.
 */
public final class TimestampIndex {
  private static final int POINT_INTERVAL_BYTES = 1 << 20;

  /** The highest timestamp of the indexed records below {@code offset}. */
  record Point(long offset, long maxTimestamp) {}

  record Image(long firstOffset, long firstTimeMillis, long maxTimestamp, List<Point> points,
      List<TimestampGaps.Gap> gaps) {}

  private final long firstOffset;
  private final long firstTimeMillis;
  private final List<Point> points;
  private final TimestampGaps gaps;
  private long maxTimestamp;

  TimestampIndex(Image image) {
    firstOffset = image.firstOffset();
    firstTimeMillis = image.firstTimeMillis();
    maxTimestamp = image.maxTimestamp();
    points = new ArrayList<>(image.points());
    gaps = new TimestampGaps(image.gaps());
  }

  /** Returns an index of the records that follow {@code entry}. */
  static TimestampIndex createAfter(EntryHeader entry) {
    return new TimestampIndex(new Image(entry.getEndOffset(), entry.timeMillis(), Long.MIN_VALUE,
        List.of(new Point(entry.getEndOffset(), Long.MIN_VALUE)), List.of()));
  }

  /** Returns the offset of the first indexed record. */
  public long getFirstOffset() {
    return firstOffset;
  }

  /** Returns a time that is not before the append time of any record below {@link #getFirstOffset}. */
  public long getFirstTimeMillis() {
    return firstTimeMillis;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  /**
   * Returns the last point below which every indexed record is older than {@code minTimestamp}; empty if an earlier
   * segment has a record that is not.
   */
  public OptionalLong findScanStart(long minTimestamp) {
    return points.stream().filter(point -> point.maxTimestamp() < minTimestamp).mapToLong(Point::offset).max();
  }

  /** Returns whether the indexed records that reach {@code minTimestamp} are known to be over an hour beyond it. */
  public boolean hasOnlyFutureMatches(long minTimestamp) {
    return gaps.containsWindow(minTimestamp);
  }

  /** From format 4, this precedes {@link #addEntry} for an entry with records. */
  void addToGaps(Entry entry, long entryMaxTimestamp) {
    gaps.addEntry(entry, entryMaxTimestamp, maxTimestamp);
  }

  /** Adds an applied entry. {@code entryMaxTimestamp} is {@link Long#MIN_VALUE} for one without records. */
  void addEntry(EntryHeader entry, long entryMaxTimestamp) {
    if (entry.startsSegment()) {
      points.clear();
    }
    if (points.isEmpty()
        || entry.bytePosition() % POINT_INTERVAL_BYTES + entry.getFrameBytes() >= POINT_INTERVAL_BYTES) {
      points.add(new Point(entry.firstOffset(), maxTimestamp));
    }
    maxTimestamp = Math.max(maxTimestamp, entryMaxTimestamp);
  }

  Image createImage() {
    return new Image(firstOffset, firstTimeMillis, maxTimestamp, List.copyOf(points), gaps.listGaps());
  }
}
