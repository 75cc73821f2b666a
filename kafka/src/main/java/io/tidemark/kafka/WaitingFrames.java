package io.tidemark.kafka;

import io.netty.buffer.ByteBuf;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The frames of one connection that wait for an earlier request, and their share of the node's memory. */
final class WaitingFrames {
  /** As much as the transport buffers for any connection without a reservation. */
  private static final int MAX_UNRESERVED_BYTES = 32 << 10;

  private final Deque<ByteBuf> frames = new ArrayDeque<>();
  private final MemoryQuota quota;
  private final Runnable onStalled;
  private long sizeBytes;
  private MemoryQuota.@Nullable Reservation reservation;

  /** {@code onStalled} runs on any thread if the frames keep memory for which other clients wait. */
  WaitingFrames(MemoryQuota quota, Runnable onStalled) {
    this.quota = quota;
    this.onStalled = onStalled;
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  int getFrameCount() {
    return frames.size();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Takes over one reference to {@code frame}. */
  void addFrame(ByteBuf frame) {
    frames.add(frame);
    sizeBytes += frame.readableBytes();
  }

  /** The caller releases the frame. */
  ByteBuf removeFirstFrame() {
    ByteBuf frame = frames.removeFirst();
    sizeBytes -= frame.readableBytes();
    return frame;
  }

  void discardFrames(Predicate<ByteBuf> isDiscarded) {
    for (int count = frames.size(); count > 0; count--) {
      ByteBuf frame = removeFirstFrame();
      if (isDiscarded.test(frame)) {
        frame.release();
      } else {
        addFrame(frame);
      }
    }
  }

  /** Counts the present frames in the quota. Returns false if it has no room for them. */
  boolean updateReservation() {
    if (reservation != null && reservation.getSizeBytes() != sizeBytes) {
      reservation.close();
      reservation = null;
    }
    if (reservation == null && sizeBytes > MAX_UNRESERVED_BYTES) {
      reservation = quota.tryOverdraw(sizeBytes);
      if (reservation == null) {
        return false;
      }
      reservation.watchProgress(() -> 0, onStalled);
    }
    return true;
  }
}
