package io.tidemark.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.record.Header;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Encodes record batches for tests. */
public final class TestBatches {
  private TestBatches() {}

  /** Returns one batch of the given offsets. A record's key is "key", and its value is its offset as a long. */
  public static byte[] encodeBatch(long fromOffset, long toOffset) {
    RecordBatchBuilder builder = new RecordBatchBuilder(Unpooled.buffer());
    for (long offset = fromOffset; offset < toOffset; offset++) {
      builder.addRecord(1000 + offset, "key".getBytes(StandardCharsets.UTF_8),
          ByteBuffer.allocate(Long.BYTES).putLong(offset).array(), List.of(new Header("type", null)));
    }
    ByteBuf batch = builder.finishBatch();
    RecordBatches.setBaseOffset(batch, 0, fromOffset);
    return ByteBufUtil.getBytes(batch);
  }
}
