package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.record.RecordBatches;
import java.util.List;

/**
 * Consecutive whole record batches, the first of which holds {@code firstOffset}. {@code batches} is reference-counted
 * and shared between threads, so nobody moves its indexes.
 *
 * @param leaderEpochId that of the record before {@code endOffset}
 */
public record RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches) {
  /** Releases one reference to each chunk. */
  public static void releaseAll(List<RecordChunk> chunks) {
    chunks.forEach(chunk -> chunk.batches().release());
  }

  /** Returns a retained view without the batches before {@code fromOffset}, which is below {@code endOffset}. */
  RecordChunk retainFrom(long fromOffset) {
    int index = batches.readerIndex();
    while (RecordBatches.getEndOffset(batches, index) <= fromOffset) {
      index += RecordBatches.getSize(batches, index);
    }
    return new RecordChunk(Math.max(fromOffset, firstOffset), endOffset, leaderEpochId,
        batches.slice(index, batches.writerIndex() - index).retain());
  }
}
