package io.tidemark.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.simulation.cluster.SimulatedProxy;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A proxy whose queries are answered, but whose records are delayed. */
class LaggingProxyTest extends Scenario {
  private final SimulatedProxy proxy = cluster.addProxy("readers", "256KiB");
  private final ClientOptions.Builder options = ClientOptions.builder().rack("readers");
  private final TailReader reader = new TailReader(this, 0, options);
  private final MessageRule heldRecords = cluster.getNetwork()
      .addRule(frame -> frame.receiverId() == proxy.getHostId() && frame.message() instanceof ReadResponse.BlockData);

  @BeforeEach
  void appendDelayedRecords() {
    runUntil("a subscription at the proxy", () -> reader.servingNodeId == proxy.getHostId());
    reader.subscribeCount = 1;
    producer.appendRecord();
    producer.appendRecord();
  }

  @Test
  void keepsOldAndNewReadersAndReportsTheTrueEnd() {
    var newReader = new TailReader(this, 1, options);
    var read = client.readRecords(log,
        new SubscriptionSpec(0, false, false, 0, "", TIMEOUT).withProxy(Optional.of(proxy.getAddress())));
    cluster.runFor(ofSeconds(5));
    assertThat(read).isNotDone();

    deliverHeldRecords();

    assertThat(cluster.awaitResult(read)).hasSize(2);
    for (TailReader waiting : List.of(reader, newReader)) {
      waiting.awaitEndOfLog();
      assertThat(waiting.servingNodeId).isEqualTo(proxy.getHostId());
      assertThat(waiting.subscribeCount).isOne();
    }
  }

  @Test
  void sendsReadersToReplicasAfterReadTimeout() {
    reader.awaitEndOfLog();

    assertThat(reader.servingNodeId).isNotEqualTo(proxy.getHostId());
    deliverHeldRecords();
  }

  private void deliverHeldRecords() {
    heldRecords.remove();
    heldRecords.deliverMessages();
  }
}
