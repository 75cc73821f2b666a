package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Merges the payloads of several stripes into consecutive batches, and drops duplicates. */
final class ReassemblyBuffer {
  private static final int MAX_RUN_BYTES = 512 << 10;

  /** Consecutive batches that end at {@code endOffset}. The receiver releases {@code batches}. */
  record Run(ByteBuf batches, long endOffset, long leaderEpochId) {}

  private static final class Payload {
    final ByteBuf batches;
    final long leaderEpochId;
    final IntConsumer onReleased;
    /** The position of the first batch that is not yet merged. */
    int index;
    long baseOffset;

    Payload(ByteBuf batches, long leaderEpochId, IntConsumer onReleased) {
      this.batches = batches;
      this.leaderEpochId = leaderEpochId;
      this.onReleased = onReleased;
      baseOffset = RecordBatches.getBaseOffset(batches, 0);
    }
  }

  private record Range(ByteBuf buffer, int index, int sizeBytes) {}

  private final ByteBufAllocator allocator;
  private final PriorityQueue<Payload> payloads =
      new PriorityQueue<>(Comparator.comparingLong(payload -> payload.baseOffset));
  private long nextOffset;
  private long sizeBytes;

  /** {@code nextOffset} must be the base offset of a batch. */
  ReassemblyBuffer(ByteBufAllocator allocator, long nextOffset) {
    this.allocator = allocator;
    this.nextOffset = nextOffset;
  }

  long getNextOffset() {
    return nextOffset;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Stores one or more verified batches in ascending order, and returns the stored buffer without a reference to it.
   *
   * @param onReleased receives the size of {@code batches} once all of them are merged or dropped
   */
  ByteBuf addBatches(ByteBuf batches, long leaderEpochId, IntConsumer onReleased) {
    int size = batches.readableBytes();
    // A slice would keep the socket's whole read buffer allocated.
    ByteBuf stored = allocator.ioBuffer(size).writeBytes(batches, batches.readerIndex(), size);
    payloads.add(new Payload(stored, leaderEpochId, onReleased));
    sizeBytes += size;
    return stored;
  }

  /** Removes batches of one leadership that continue the previous run. Returns null if the next batch is missing. */
  @Nullable
  Run pollRun() {
    List<Range> ranges = new ArrayList<>();
    List<Payload> exhausted = new ArrayList<>();
    int runBytes = 0;
    long leaderEpochId = 0;
    while (runBytes < MAX_RUN_BYTES && !payloads.isEmpty() && payloads.element().baseOffset <= nextOffset
        && (ranges.isEmpty() || payloads.element().leaderEpochId == leaderEpochId)) {
      Payload payload = payloads.remove();
      int batchBytes = RecordBatches.getSize(payload.batches, payload.index);
      if (payload.baseOffset == nextOffset) {
        ranges.add(new Range(payload.batches, payload.index, batchBytes));
        runBytes += batchBytes;
        leaderEpochId = payload.leaderEpochId;
        nextOffset = RecordBatches.getEndOffset(payload.batches, payload.index);
      }
      payload.index += batchBytes;
      if (payload.index < payload.batches.writerIndex()) {
        payload.baseOffset = RecordBatches.getBaseOffset(payload.batches, payload.index);
        payloads.add(payload);
      } else {
        exhausted.add(payload);
      }
    }
    Run run = ranges.isEmpty() ? null : new Run(copyRanges(ranges, runBytes), nextOffset, leaderEpochId);
    exhausted.forEach(this::releasePayload);
    return run;
  }

  void close() {
    payloads.forEach(this::releasePayload);
    payloads.clear();
  }

  private ByteBuf copyRanges(List<Range> ranges, int totalBytes) {
    ByteBuf merged = allocator.ioBuffer(totalBytes);
    ranges.forEach(range -> merged.writeBytes(range.buffer(), range.index(), range.sizeBytes()));
    return merged;
  }

  private void releasePayload(Payload payload) {
    int size = payload.batches.readableBytes();
    sizeBytes -= size;
    payload.batches.release();
    payload.onReleased.accept(size);
  }
}
