package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.LargeBatchPermits;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class BatchFilterTest {
  @Test
  void needsAPermitOnlyForABatchThatIsLargeWhenDecompressed() throws Exception {
    for (int count = 0; count < LargeBatchPermits.PERMIT_COUNT; count++) {
      LargeBatchPermits.acquirePermit();
    }
    int heldCount = LargeBatchPermits.PERMIT_COUNT;
    try {
      assertThat(startFilter(1 << 10).get(60, TimeUnit.SECONDS)).isOne();
      List<CompletableFuture<Integer>> large = List.of(startFilter(3 << 19), startFilter(3 << 19));
      assertThatThrownBy(() -> CompletableFuture.anyOf(large.get(0), large.get(1)).get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);

      heldCount--;
      LargeBatchPermits.releasePermit();

      for (CompletableFuture<Integer> recordCount : large) {
        assertThat(recordCount.get(60, TimeUnit.SECONDS)).as("each filter returns the one permit").isOne();
      }
    } finally {
      for (; heldCount > 0; heldCount--) {
        LargeBatchPermits.releasePermit();
      }
    }
  }

  /** Completes with the number of records that pass. */
  private static CompletableFuture<Integer> startFilter(int valueBytes) {
    var builder = new RecordBatchBuilder(Unpooled.buffer());
    builder.addRecord(0, null, new byte[valueBytes], List.of());
    ByteBuf batch = builder.finishBatch();
    RecordBatches.compressBatch(batch, 0, Compression.GZIP);
    return CompletableFuture.supplyAsync(() -> {
      ByteBuf output = Unpooled.buffer();
      new BatchFilter(RecordFilter.ALL, 0, new DecompressedBatches()).filterBatches(List.of(batch), output);
      return RecordBatches.getRecordCount(output, 0);
    }, Thread::startVirtualThread);
  }
}
