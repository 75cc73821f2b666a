package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoded frames of a connection that await its next flush. Every sender uses this one queue, the connection's own
 * event loop included, so frames leave in the order of the calls. Thread-safe.
 */
final class OutboundQueue {
  private static final int INITIAL_HEADER_BUFFER_BYTES = 256;
  private static final int MAX_SHARED_HEADER_BUFFER_BYTES = 8 << 10;
  /** {@link #getQueuedBytes} decreases in steps of about this size, since each step allocates a promise. */
  private static final int WRITE_PROGRESS_BYTES = 64 << 10;
  /** A larger buffer is written in parts, so that a slow reader shows progress. */
  private static final int MAX_UNSPLIT_BYTES = 1 << 20;
  private static final int SPLIT_BYTES = 256 << 10;
  /** What a queued buffer retains besides its bytes: its spare capacity, its objects and its queue entry. */
  private static final int BUFFER_OVERHEAD_BYTES = 512;
  /** Further buffers of a frame are views of records, whose number the quota for reads bounds. They are not charged. */
  private static final int MAX_CHARGED_BUFFERS_PER_FRAME = 2;

  private record Batch(List<ByteBuf> buffers, BitSet chargedIndexes) {}

  private final ByteBufAllocator allocator;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();
  private final Runnable onWriteCompleted;
  /** The charged buffers that have been passed to the channel and not written. Used only on the channel's loop. */
  private int pendingBufferCount;
  private List<ByteBuf> buffers = new ArrayList<>();
  /** The indexes in {@code buffers} of those that count {@link #BUFFER_OVERHEAD_BYTES}. */
  private BitSet chargedIndexes = new BitSet();
  private int chargedCount;
  /** The last of the buffers if it may take another frame. Frames without payload share one buffer. */
  private @Nullable ByteBuf headerBuffer;
  private boolean closed;

  OutboundQueue(ByteBufAllocator allocator, Runnable onWriteCompleted) {
    this.onWriteCompleted = onWriteCompleted;
    this.allocator = allocator;
  }

  /**
   * Appends a frame unless the queue is closed. Takes over one reference to each payload buffer, also on failure.
   *
   * @return whether the frame is the first since the last {@link #flushTo}
   * @throws IllegalArgumentException if the frame would exceed {@link Limits#MAX_FRAME_BYTES}
   */
  synchronized boolean addFrame(long requestId, Message message, List<ByteBuf> payload) {
    if (closed) {
      payload.forEach(ByteBuf::release);
      return false;
    }
    int startIndex = buffers.size();
    addFrameStart(requestId, message, payload);
    for (ByteBuf buffer : payload) {
      if (buffer.isReadable()) {
        // A partial write moves the reader index, and the caller may send the same buffer on other connections.
        buffers.add(buffer.slice());
        headerBuffer = null;
      } else {
        buffer.release();
      }
    }
    chargeFrame(startIndex);
    return startIndex == 0;
  }

  /** Appends bytes that are already framed, under the same rules as {@link #addFrame}. */
  synchronized boolean addBytes(List<ByteBuf> bytes) {
    if (closed) {
      bytes.forEach(ByteBuf::release);
      return false;
    }
    int startIndex = buffers.size();
    for (ByteBuf buffer : bytes) {
      queuedBytes.addAndGet(buffer.readableBytes());
      buffers.add(buffer.slice());
    }
    headerBuffer = null;
    chargeFrame(startIndex);
    return startIndex == 0;
  }

  /** Writes all frames, which count as queued until the socket has accepted them. Call it on the channel's loop. */
  void flushTo(Channel channel, Consumer<Throwable> onFailure) {
    Batch batch = drainBuffers();
    List<ByteBuf> drainedBuffers = batch.buffers();
    pendingBufferCount += batch.chargedIndexes().cardinality();
    long untrackedBytes = 0;
    int untrackedCount = 0;
    for (int index = 0; index < drainedBuffers.size(); index++) {
      ByteBuf buffer = drainedBuffers.get(index);
      while (buffer.readableBytes() > MAX_UNSPLIT_BYTES) {
        writeWithProgress(channel, buffer.readRetainedSlice(SPLIT_BYTES), untrackedBytes + SPLIT_BYTES, 0, onFailure);
        untrackedBytes = 0;
      }
      untrackedBytes += buffer.readableBytes();
      untrackedCount += batch.chargedIndexes().get(index) ? 1 : 0;
      if (untrackedBytes < WRITE_PROGRESS_BYTES && index < drainedBuffers.size() - 1) {
        channel.write(buffer, channel.voidPromise());
      } else {
        writeWithProgress(channel, buffer, untrackedBytes, untrackedCount, onFailure);
        untrackedCount = 0;
        untrackedBytes = 0;
      }
    }
    channel.flush();
  }

  /** Drops all later frames. */
  synchronized void close() {
    closed = true;
  }

  /** Drops the queued frames and all later ones. */
  void discardFrames() {
    close();
    for (ByteBuf buffer : drainBuffers().buffers()) {
      queuedBytes.addAndGet(-buffer.readableBytes());
      buffer.release();
    }
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Estimates the memory that the queued frames retain. Call it on the channel's loop. */
  synchronized long estimateHeldBytes() {
    return queuedBytes.get() + (long) (chargedCount + pendingBufferCount) * BUFFER_OVERHEAD_BYTES;
  }

  /** Returns the total size of the completed writes. */
  long getWrittenBytes() {
    return writtenBytes.get();
  }

  private void chargeFrame(int startIndex) {
    int count = Math.min(buffers.size() - startIndex, MAX_CHARGED_BUFFERS_PER_FRAME);
    chargedIndexes.set(startIndex, startIndex + count);
    chargedCount += count;
  }

  private synchronized Batch drainBuffers() {
    Batch batch = new Batch(buffers, chargedIndexes);
    buffers = new ArrayList<>();
    chargedIndexes = new BitSet();
    chargedCount = 0;
    headerBuffer = null;
    return batch;
  }

  private void writeWithProgress(Channel channel, ByteBuf buffer, long completedBytes, int completedCount,
      Consumer<Throwable> onFailure) {
    channel.write(buffer).addListener(result -> {
      pendingBufferCount -= completedCount;
      queuedBytes.addAndGet(-completedBytes);
      writtenBytes.addAndGet(completedBytes);
      if (!result.isSuccess()) {
        onFailure.accept(result.cause());
      }
      onWriteCompleted.run();
    });
  }

  private void addFrameStart(long requestId, Message message, List<ByteBuf> payload) {
    long payloadBytes = 0;
    for (ByteBuf buffer : payload) {
      payloadBytes += buffer.readableBytes();
    }
    ByteBuf output = headerBuffer;
    int startIndex = output == null ? 0 : output.writerIndex();
    try {
      if (output == null) {
        output = allocator.directBuffer(INITIAL_HEADER_BUFFER_BYTES);
      }
      FrameCodec.writeFrameStart(output, requestId, message, (int) payloadBytes);
      long frameBytes = output.writerIndex() - startIndex + payloadBytes;
      if (frameBytes > Limits.MAX_FRAME_BYTES) {
        throw new IllegalArgumentException("a " + message.getClass().getSimpleName() + " frame of " + frameBytes
            + " bytes exceeds the limit of " + Limits.MAX_FRAME_BYTES + "; send the data in several frames");
      }
      queuedBytes.addAndGet(frameBytes);
    } catch (RuntimeException | Error e) {
      payload.forEach(ByteBuf::release);
      if (headerBuffer != null) {
        headerBuffer.writerIndex(startIndex);
      } else if (output != null) {
        output.release();
      }
      throw e;
    }
    if (headerBuffer == null) {
      buffers.add(output);
    }
    headerBuffer = output.writerIndex() < MAX_SHARED_HEADER_BUFFER_BYTES ? output : null;
  }
}
