package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.core.session.ProducerWindow;
import io.tidemark.kafka.access.ProducerState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class EpochStartGuardTest {
  /** The client gets error 59, which ends librdkafka's producer if it has retried the batch at the former leader. */
  @Test
  void expectedToFailSparesARecentBatchThatStartsAnEpochAfterAChangeOfLeader() {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 0, new SimpleRecord(10_000, new byte[1]));

    Failure refusal = new EpochStartGuard().checkLeaderChange(1,
        ProduceHandler.readHeader(Unpooled.wrappedBuffer(batch.buffer())),
        new ProducerState(ProducerWindow.EMPTY, 2, true), 10_500);

    assertThat(refusal).extracting(Failure::code).isEqualTo(ErrorCode.SESSION_FENCED);
  }
}
