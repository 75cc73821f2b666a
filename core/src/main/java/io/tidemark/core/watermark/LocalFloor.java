package io.tidemark.core.watermark;

import io.tidemark.core.log.SegmentTable;

/**
 * Where the records on the replicas' disks begin. The replicated one equals the {@link Floor} unless the log has an
 * archive. A replica's own is usually lower, because replicas delete whole segments, at different times.
 */
public record LocalFloor(long offset) {
  public static LocalFloor of(SegmentTable segments) {
    return new LocalFloor(segments.getFirstStart().getEndOffset());
  }

  /** Returns whether the replica stores every record from {@code floor} on. */
  public boolean covers(LocalFloor floor) {
    return offset <= floor.offset();
  }
}
