package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.RawFrameListener;
import java.util.function.IntSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Splits the bytes of a socket into frames. A frame that lies within one read buffer is not copied. Any other frame is
 * assembled in a buffer of its own, into which the socket reads directly while much of the frame is missing. Confined
 * to one event loop.
 */
final class FrameDecoder {
  /** The most that a header allocates if admitted. The buffer of a longer frame grows as its bytes arrive. */
  static final int MAX_INITIAL_FRAME_BUFFER_BYTES = 2 << 20;

  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_FRAME_BUFFER_BYTES = 1 << 10;

  /** A direct read ends with the frame. Below this size, its extra system call costs more than a copy. */
  private static final int MIN_DIRECT_READ_BYTES = 64 << 10;

  private final ByteBufAllocator allocator;
  private final ObjIntConsumer<ByteBuf> frameConsumer;
  private final FrameAdmission admission;

  /** The received part of an incomplete frame. Its capacity never exceeds the frame's length. */
  private @Nullable ByteBuf partialFrame;
  private IntSupplier maxFrameBytes = () -> Limits.MAX_FRAME_BYTES;
  /** Whether frames have only a size before their content. */
  private boolean hasRawFrames;

  /** {@code frameConsumer} receives the buffer and the start index of each complete frame. */
  FrameDecoder(ByteBufAllocator allocator, ObjIntConsumer<ByteBuf> frameConsumer) {
    this(allocator, frameConsumer, new FrameAdmission(() -> null, frameBytes -> true, () -> {}, () -> {}));
  }

  FrameDecoder(ByteBufAllocator allocator, ObjIntConsumer<ByteBuf> frameConsumer, FrameAdmission admission) {
    this.admission = admission;
    this.allocator = allocator;
    this.frameConsumer = frameConsumer;
  }

  /** Adopts the listener's framing and its limit on the size of frames. Call it before the first input. */
  void configureFraming(ConnectionListener listener) {
    maxFrameBytes = listener::getMaxFrameBytes;
    hasRawFrames = listener instanceof RawFrameListener;
  }

  /** Returns a new reference to the buffer that the next socket read should append to, or null for any buffer. */
  @Nullable
  ByteBuf retainReadBuffer() {
    return partialFrame != null && partialFrame.writableBytes() >= MIN_DIRECT_READ_BYTES ? partialFrame.retain() : null;
  }

  /**
   * Delivers every frame that {@code input} completes, and releases {@code input}.
   *
   * @throws MalformedDataException if a frame is invalid; the decoder is then unusable
   */
  void decodeInput(ByteBuf input) {
    admission.recordInput(input.readableBytes());
    try {
      if (input == partialFrame) {
        advancePartialFrame(input);
        return;
      }
      while (input.isReadable()) {
        if (partialFrame == null) {
          decodeFrameStart(input);
        } else {
          partialFrame.writeBytes(input, Math.min(input.readableBytes(), partialFrame.writableBytes()));
          advancePartialFrame(partialFrame);
        }
      }
    } finally {
      input.release();
    }
  }

  /** Returns the declared length of the incomplete native frame, or 0. */
  int getPartialFrameBytes() {
    return partialFrame == null || hasRawFrames || partialFrame.writerIndex() < FrameCodec.HEADER_BYTES
        ? 0
        : partialFrame.getInt(0);
  }

  void releasePartialFrame() {
    admission.releaseFrame();
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  private void decodeFrameStart(ByteBuf input) {
    int index = input.readerIndex();
    int headerBytes = hasRawFrames ? Integer.BYTES : FrameCodec.HEADER_BYTES;
    int requiredBytes = input.readableBytes() < headerBytes ? headerBytes : readFrameLength(input, index);
    if (requiredBytes <= input.readableBytes()) {
      input.skipBytes(requiredBytes);
      frameConsumer.accept(input, index);
    } else {
      partialFrame = allocator.directBuffer(chooseCapacity(requiredBytes, input.readableBytes()));
    }
  }

  private int chooseCapacity(int frameLength, int arrivedBytes) {
    boolean isAdmitted = admission.admitFrame(frameLength, arrivedBytes);
    int capacity = Math.min(frameLength, isAdmitted
        ? Math.max(MAX_INITIAL_FRAME_BUFFER_BYTES, arrivedBytes * GROWTH_FACTOR)
        : Math.max(MIN_FRAME_BUFFER_BYTES, arrivedBytes + (admission.isWaiting() ? arrivedBytes / 4 : arrivedBytes)));
    admission.setUnreservedBytes(isAdmitted ? 0 : capacity);
    return capacity;
  }

  private int readFrameLength(ByteBuf input, int index) {
    int size = hasRawFrames ? input.getInt(index) : FrameCodec.readFrameLength(input, index);
    if (size < 0 || size > maxFrameBytes.getAsInt()) {
      throw new MalformedDataException("frame size " + size + " is outside [0, " + maxFrameBytes.getAsInt() + "]");
    }
    return hasRawFrames ? Integer.BYTES + size : size;
  }

  /** Once {@code buffer} is full, delivers its frame or makes room for more of it. */
  private void advancePartialFrame(ByteBuf buffer) {
    if (buffer.isWritable()) {
      return;
    }
    int frameLength = readFrameLength(buffer, 0);
    if (buffer.capacity() < frameLength) {
      buffer.capacity(chooseCapacity(frameLength, buffer.capacity()));
      return;
    }
    try {
      frameConsumer.accept(buffer, 0);
    } finally {
      releasePartialFrame();
    }
  }
}
