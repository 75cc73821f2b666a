package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the buffer of each socket read: the decoder's incomplete frame, or a new buffer. The size of a new buffer
 * follows the traffic, because a retained payload keeps its whole read buffer allocated.
 */
@SuppressWarnings("deprecation") // Netty deprecates Handle, but still declares it as the result of newHandle.
final class ReadBufferAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 4 << 10;
  private static final int INITIAL_READ_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bounds the time for which one connection delays the tasks and the other connections of its event loop. */
  private static final int MAX_READS_PER_ITERATION = 4;

  private final Supplier<@Nullable ByteBuf> partialFrames;
  private final FrameAdmission admission;

  ReadBufferAllocator(Supplier<@Nullable ByteBuf> partialFrames, FrameAdmission admission) {
    super(MIN_READ_BYTES, INITIAL_READ_BYTES, MAX_READ_BYTES);
    this.partialFrames = partialFrames;
    this.admission = admission;
    maxMessagesPerRead(MAX_READS_PER_ITERATION);
  }

  @Override
  public Handle newHandle() {
    return new ReadHandle((ExtendedHandle) super.newHandle());
  }

  private final class ReadHandle extends DelegatingHandle implements ExtendedHandle {
    ReadHandle(ExtendedHandle adaptiveHandle) {
      super(adaptiveHandle);
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      admission.recordReadStart();
      ByteBuf partialFrame = partialFrames.get();
      if (partialFrame != null) {
        return partialFrame;
      }
      int limitBytes = admission.getMaxReadBytes();
      return guess() > limitBytes ? allocator.ioBuffer(limitBytes) : super.allocate(allocator);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier mayHaveMoreData) {
      return ((ExtendedHandle) delegate()).continueReading(mayHaveMoreData);
    }
  }
}
