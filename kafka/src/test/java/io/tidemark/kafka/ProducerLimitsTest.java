package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createBatchAt;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.produceBatch;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** New records that the log cannot tell from a retry, and whose refusal ends their producer. */
@ExtendWith(SharedCluster.class)
class ProducerLimitsTest {
  @Test
  void expectedToFailAcceptsAnOlderRecordThatStartsAnEpochOnANewConnection(TestCluster cluster) throws IOException {
    String log = cluster.createLog(0);
    try (WireClient former = cluster.connectTo(1); WireClient current = cluster.connectTo(1)) {
      long producerId = allocateProducerId(former);
      for (int sequence = 0; sequence < 6; sequence++) {
        assertThat(produceBatch(former, log, createBatchAt(20, producerId, 0, sequence, "a")).errorCode()).isZero();
      }
      Requests.identifyAsJavaClient(current);

      assertThat(produceBatch(current, log, createBatchAt(10, producerId, 1, 0, "b")).errorCode())
          .isEqualTo(Errors.PRODUCER_FENCED.code());
    }
  }

  @Test
  void expectedToFailAcceptsTheNextRecordOfAForgottenKafkajsProducer(TestCluster cluster) throws IOException {
    String log = cluster.createLog(0);
    try (WireClient client = cluster.connectTo(1)) {
      long producerId = allocateProducerId(client);
      assertThat(produceBatch(client, log, createBatchAt(10, producerId, 0, 0, "a")).errorCode()).isZero();
      for (long firstId = 1L << 50; firstId < (1L << 50) + 4096; firstId += 256) {
        for (int index = 0; index < 256; index++) {
          client.send(createProduce(log, createBatch(firstId + index, 0, 0, "other")));
        }
        IntStream.range(0, 256).forEach(_ -> client.receive());
      }

      assertThat(produceBatch(client, log, createBatchAt(11, producerId, 0, 1, "b")).errorCode())
          .isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
    }
  }
}
