package io.tidemark.core.watermark;

import io.tidemark.core.log.SegmentTable;

/**
 * The first offset that one replica stores. Unlike the {@link Floor}, it is not replicated and does not make an offset
 * readable: replicas delete whole segments, at different times.
 */
public record LocalFloor(long offset) {
  public static LocalFloor of(SegmentTable segments) {
    return new LocalFloor(segments.getFirstStart().getEndOffset());
  }

  /** Returns whether the replica stores every record from {@code floor} on. */
  public boolean covers(Floor floor) {
    return offset <= floor.offset();
  }
}
