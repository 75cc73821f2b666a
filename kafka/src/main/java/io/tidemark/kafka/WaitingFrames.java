package io.tidemark.kafka;

import io.netty.buffer.ByteBuf;
import io.tidemark.transport.MemoryQuota;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** The frames of one connection that wait for an earlier request; they count as unreserved memory. */
final class WaitingFrames {
  private final Deque<ByteBuf> frames = new ArrayDeque<>();
  private final MemoryQuota quota;
  private long sizeBytes;

  WaitingFrames(MemoryQuota quota) {
    this.quota = quota;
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
    quota.addUnreservedBytes(frame.readableBytes());
  }

  /** The caller releases the frame. */
  ByteBuf removeFirstFrame() {
    ByteBuf frame = frames.removeFirst();
    sizeBytes -= frame.readableBytes();
    quota.addUnreservedBytes(-frame.readableBytes());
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
}
