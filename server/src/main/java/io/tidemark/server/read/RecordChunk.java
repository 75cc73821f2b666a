package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.stripe.Slots;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive whole record batches, the first of which holds {@code firstOffset}. {@code batches} is reference-counted
 * and shared between threads, so nobody moves its indexes.
 *
 * @param leaderEpochId that of the record before {@code endOffset}
 * @param slotMask the slots whose batches are present; all of them, except in {@link FanOut#forwardStripe}
 */
public record RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches, long slotMask) {
  /** Creates a chunk without gaps. */
  public RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches) {
    this(firstOffset, endOffset, leaderEpochId, batches, Slots.ALL);
  }

  /** Releases one reference to each chunk. */
  public static void releaseAll(List<RecordChunk> chunks) {
    chunks.forEach(chunk -> chunk.batches().release());
  }

  /** Retains and returns the leading {@code chunks} that fit in {@code maxBytes}, but at least one. */
  public static List<RecordChunk> retainPrefix(Iterable<RecordChunk> chunks, int maxBytes) {
    List<RecordChunk> prefix = new ArrayList<>();
    long sizeBytes = 0;
    for (RecordChunk chunk : chunks) {
      sizeBytes += chunk.batches().readableBytes();
      if (sizeBytes > maxBytes && !prefix.isEmpty()) {
        break;
      }
      chunk.batches().retain();
      prefix.add(chunk);
    }
    return prefix;
  }

  /** Like {@link #sliceFrom}, but retains the view. */
  RecordChunk retainFrom(long fromOffset) {
    batches.retain();
    return sliceFrom(fromOffset);
  }

  /** Returns a view without the batches before {@code fromOffset}, which is below {@code endOffset}. */
  RecordChunk sliceFrom(long fromOffset) {
    int index = batches.readerIndex();
    while (RecordBatches.getEndOffset(batches, index) <= fromOffset) {
      index += RecordBatches.getSize(batches, index);
    }
    return new RecordChunk(Math.max(fromOffset, firstOffset), endOffset, leaderEpochId,
        batches.slice(index, batches.writerIndex() - index));
  }
}
