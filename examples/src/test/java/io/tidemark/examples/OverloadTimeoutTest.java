package io.tidemark.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendException;
import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionedSession;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's event loop is held, so that the buffer stays full. */
@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class OverloadTimeoutTest {
  private static final int BUFFER_BYTES = 1 << 10;

  private final TestCluster cluster;

  OverloadTimeoutTest(TestCluster cluster) {
    this.cluster = cluster;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOnlyTheBlockedCallAndLeavesItsNumberFree(boolean isPartitioned) {
    String logName = "shedding-" + isPartitioned;
    cluster.admin.createLog(logName, Map.of("max-bytes", "16MiB"));
    NewRecord record = NewRecord.of(null, new byte[BUFFER_BYTES]);
    try (Network network = NettyNetwork.create("shedding", 1);
        TidemarkClient client = TidemarkClient.connect(cluster.bootstrap, ClientOptions.builder().network(network)
            .appendBufferBytes(BUFFER_BYTES).overloadTimeout(Duration.ofMillis(10)).build())) {
      BiFunction<Long, NewRecord, CompletableFuture<?>> append = openSession(client, logName, isPartitioned);
      CompletableFuture<Boolean> release = new CompletableFuture<>();
      network.getEventLoops().get(0).execute(release::join);
      CompletableFuture<?> admitted;
      try {
        admitted = append.apply(1L, record);
        assertThatThrownBy(() -> append.apply(2L, record).join()).isInstanceOfSatisfying(AppendException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.OVERLOADED));
      } finally {
        release.complete(true);
      }

      admitted.join();
      append.apply(2L, record).join();
      assertThat(cluster.admin.getOffsets(logName).endOffset()).isEqualTo(2);
    }
  }

  private static BiFunction<Long, NewRecord, CompletableFuture<?>> openSession(TidemarkClient client, String logName,
      boolean isPartitioned) {
    if (isPartitioned) {
      PartitionedSession session = client.openPartitionedSession(logName, "producer");
      return session::append;
    }
    AppendSession session = client.openSession(logName, "producer");
    return session::append;
  }
}
