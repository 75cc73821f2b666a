package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.state.DataEntries;
import io.tidemark.core.state.LeaderEpochIndex;
import java.util.List;

/** The record batches of one entry from {@code firstOffset} on. The holder owns one reference to {@code batches}. */
record RecordChunk(long firstOffset, long endOffset, long leaderEpochId, ByteBuf batches) {
  static RecordChunk retainFrom(Entry entry, long fromOffset, LeaderEpochIndex history) {
    long firstOffset = Math.max(fromOffset, entry.header().firstOffset());
    long endOffset = entry.header().getEndOffset();
    return new RecordChunk(firstOffset, endOffset, history.findLeaderEpochId(endOffset),
        DataEntries.retainBatches(entry, firstOffset));
  }

  static void releaseAll(List<RecordChunk> chunks) {
    chunks.forEach(chunk -> chunk.batches().release());
  }
}
