package io.tidemark.storage.write;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.storage.segment.SegmentSpace;
import java.util.Optional;

/**
 * The space that a replica's open segment has durably allocated. Only entries within it go to the write-ahead log, so
 * neither their write-back nor their replay needs free space. Used on the replica's event loop.
 */
public final class ReplayReservation {
  /** Twice the size at which a write-back is due, so that write-backs renew the reservation before it is used up. */
  private static final long AHEAD_BYTES = 1 << 20;

  private final SegmentSpace space;
  private long segmentStartPosition;
  private long endPosition;
  private long reservedPosition;
  /** Counts the resets, so that the result of an earlier request is ignored. */
  private long resetCount;

  public ReplayReservation(SegmentSpace space, long segmentStartPosition) {
    this.space = space;
    this.segmentStartPosition = segmentStartPosition;
  }

  void recordAppend(EntryHeader header) {
    endPosition = header.bytePosition() + header.getFrameBytes();
    if (header.startsSegment()) {
      segmentStartPosition = header.bytePosition();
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

  /** Returns an operation that extends the reservation, if one is due and the segment and the limit leave room. */
  Optional<WriteOperation> planExtension() {
    long segmentEndPosition = segmentStartPosition + space.getSegmentBytes();
    long maxPosition = Math.min(space.getLimitPosition(),
        endPosition <= segmentEndPosition ? segmentEndPosition : Long.MAX_VALUE);
    long targetPosition = Math.min(endPosition + AHEAD_BYTES, maxPosition);
    if (targetPosition <= Math.max(reservedPosition, endPosition)
        || reservedPosition - endPosition > AHEAD_BYTES * 3 / 4) {
      return Optional.empty();
    }
    long plannedResetCount = resetCount;
    return Optional.of(new WriteOperation.Reserve(targetPosition, () -> {
      if (plannedResetCount == resetCount) {
        reservedPosition = Math.max(reservedPosition, targetPosition);
      }
    }));
  }
}
