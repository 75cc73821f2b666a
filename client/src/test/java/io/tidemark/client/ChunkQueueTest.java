package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkQueueTest {
  private final ChunkQueue queue = new ChunkQueue(UnpooledByteBufAllocator.DEFAULT, null, null);

  @Test
  void pollEndsWhereTheLeaderEpochChanges() throws InterruptedException {
    addRecords(0, 5, 71);
    addRecords(5, 10, 71);
    addRecords(10, 20, 72);

    assertThat(pollEndOffsets()).containsExactly(5L, 10L);
    assertThat(pollEndOffsets()).containsExactly(20L);
  }

  private void addRecords(long fromOffset, long toOffset, long leaderEpochId) {
    queue.onHistory(leaderEpochId);
    queue.onRecords(Unpooled.wrappedBuffer(new byte[8]), fromOffset, toOffset, toOffset);
  }

  private List<Long> pollEndOffsets() throws InterruptedException {
    List<Chunk> chunks = queue.pollChunks(0);
    chunks.forEach(chunk -> chunk.batches().release());
    return chunks.stream().map(Chunk::toOffset).toList();
  }
}
