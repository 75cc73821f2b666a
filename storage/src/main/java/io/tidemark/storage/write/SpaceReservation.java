package io.tidemark.storage.write;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.storage.segment.SegmentSpace;
import io.tidemark.storage.segment.SparePool;

/**
 * The space that a replica's open segment has durably allocated. Only entries within it go to shared segments, so their
 * write-back needs no free space. Used on the replica's event loop.
 */
public final class SpaceReservation {
  private static final long AHEAD_BYTES = 1 << 20;
  /** What the log can append while an extension is flushed. */
  private static final long MIN_AHEAD_BYTES = AHEAD_BYTES / 4;

  private final SegmentSpace space;
  private final SparePool spares;
  private long segmentStartPosition;
  private long endPosition;
  private long reservedPosition;
  private boolean spareRequested;
  /** Counts the resets, so that the result of an earlier request is ignored. */
  private long resetCount;

  public SpaceReservation(SegmentSpace space, SparePool spares, long segmentStartPosition) {
    this.space = space;
    this.spares = spares;
    this.segmentStartPosition = segmentStartPosition;
  }

  void recordAppend(EntryHeader header) {
    endPosition = header.bytePosition() + header.getFrameBytes();
    if (header.startsSegment()) {
      segmentStartPosition = header.bytePosition();
      spareRequested = false;
    }
  }

  /** Forgets the reservation, before operations that may shorten or replace the open segment. */
  void resetReservation() {
    reservedPosition = 0;
    resetCount++;
  }

  /** Returns whether all appended entries are within the reservation. */
  boolean coversEntries() {
    return endPosition <= reservedPosition;
  }

  /** Returns true once per segment, when the writer should prepare the file of the next. */
  boolean pollSpareRequest() {
    boolean isDue = !spareRequested && spares.isNearlyFull(endPosition - segmentStartPosition);
    spareRequested |= isDue;
    return isDue;
  }

  /** Returns whether the reservation is nearly used up, and the segment and the limit leave room for more. */
  boolean isExtensionDue() {
    return reservedPosition - endPosition <= MIN_AHEAD_BYTES
        && computeTargetPosition() > Math.max(reservedPosition, endPosition);
  }

  /** Returns an operation that extends the reservation. */
  WriteOperation planExtension() {
    long targetPosition = computeTargetPosition();
    long plannedResetCount = resetCount;
    return new WriteOperation.Reserve(targetPosition, () -> {
      if (plannedResetCount == resetCount) {
        reservedPosition = Math.max(reservedPosition, targetPosition);
      }
    });
  }

  /** Includes what the file has allocated already, which saves flushes. */
  private long computeTargetPosition() {
    long segmentEndPosition = segmentStartPosition + space.getSegmentBytes();
    long maxPosition = Math.min(space.getLimitPosition(),
        endPosition <= segmentEndPosition ? segmentEndPosition : Long.MAX_VALUE);
    return Math.min(Math.max(endPosition + AHEAD_BYTES, space.getFileEndPosition()), maxPosition);
  }
}
