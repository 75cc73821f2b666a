package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.kafka.access.IdleChannels;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.RecordBatches;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class FetchBufferTest {
  private static final int LENGTH_INDEX = 8;
  private static final int MAX_BYTES = 1 << 20;

  @Test
  void convertsOnlyTheUnportableBatchesThatALogOfFormat1HadAtTheSubscription() {
    var buffer = new FetchBuffer(IdleChannels.openChannel(),
        new Response.LogLocation(1, "orders", List.of(), 0, List.of(), 0), 0, MAX_BYTES,
        () -> {});
    ByteBuf portable = createGzipBatch(0, 0);
    ByteBuf unchecked = createGzipBatch(2, 3);
    buffer.onResponse(
        new ReadResponse.Subscribed(0, 2, 0, Optional.empty()),
        List.of(Unpooled.copiedBuffer(portable, createGzipBatch(1, 3), unchecked)));

    assertThat(buffer.takeBatches(MAX_BYTES, true)).containsExactly(portable);
    assertThat(buffer.takeBatches(MAX_BYTES, false)).singleElement().satisfies(converted -> {
      assertThat(RecordBatches.getBaseOffset(converted, 0)).isEqualTo(1);
      assertThat(RecordBatches.getCompression(converted, 0)).isEqualTo(Compression.NONE);
      assertThat(RecordBatches.validateBatch(converted)).isEqualTo(100);
    });
    assertThat(buffer.takeBatches(MAX_BYTES, true)).containsExactly(unchecked);
    assertThat(buffer).returns(3L, FetchBuffer::getNextOffset).returns(0L, FetchBuffer::getBufferedBytes);
  }

  /** Bytes after the first gzip member make a batch unportable. */
  private static ByteBuf createGzipBatch(long offset, int trailingBytes) {
    ByteBuf batch = Unpooled.buffer().writeBytes(MemoryRecords.withRecords(offset,
        org.apache.kafka.common.compress.Compression.gzip().build(), new SimpleRecord(1, new byte[100])).buffer());
    return batch.writeZero(trailingBytes).setInt(LENGTH_INDEX, batch.getInt(LENGTH_INDEX) + trailingBytes);
  }
}
