package io.tidemark.kafka;

import static io.tidemark.kafka.Requests.allocateProducerId;
import static io.tidemark.kafka.Requests.createBatch;
import static io.tidemark.kafka.Requests.createFetch;
import static io.tidemark.kafka.Requests.createProduce;
import static io.tidemark.kafka.Requests.getPartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
@Tag("long")
class PipelinedFramesTest {
  @Test
  void leavesLargeFramesBehindAWaitingFetchInTheSocket(TestCluster cluster) throws Exception {
    String log = cluster.createLog(0);
    String value = "x".repeat(16_000_000);
    try (WireClient client = cluster.connectTo(1)) {
      long producerId = allocateProducerId(client);
      client.send(createFetch(log, 0, 60_000));
      // Two frames of 16 MB exceed the socket buffers, so the writes end only if the node reads them.
      CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
        client.send(createProduce(log, createBatch(producerId, 0, 0, value)));
        client.send(createProduce(log, createBatch(producerId, 0, 0, value)));
      });
      assertThatThrownBy(() -> writes.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

      cluster.appendRecords(log, 1);
      writes.get(60, TimeUnit.SECONDS);
      client.<FetchResponseData>receive();
      for (int index = 0; index < 2; index++) {
        assertThat(getPartition(client.<ProduceResponseData>receive()).errorCode())
            .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
      }
    }
  }
}
