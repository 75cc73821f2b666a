package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that lacked space has learned a floor from its leader, and keeps running while the others are restored. */
@ParameterizedClass(name = "erasesMarkers={0}")
@ValueSource(booleans = {false, true})
@Tag("long")
class DiscardedFloorTest extends RestoreScenario {
  private static final List<Integer> RESTORED_IDS = List.of(1, 2);

  @Test
  void keepsSegmentsBelowFloorOfDiscardedHistory() {
    cluster = new LargeCluster(3, 3, 3, Map.of("disk-capacity", "32MiB"));
    Response.LogLocation orders = createPinnedLog("orders", "22MiB");
    Response.LogLocation payments = createPinnedLog("payments", "1MiB");
    Response.LogLocation metadata = resolveLog("tidemark.metadata");
    backUpNodes(RESTORED_IDS);
    appendRecords(orders, 288);
    cluster.getNode(3).kill();
    appendRecords(orders, 16);
    commitCommand(orders, new ConsumerCommand.Checkpoint("audit", ConsumerCommand.Checkpoint.ANY_EPOCH, 268));
    commitCommand(orders, new PolicyCommand.Trim(268));
    commitCommand(orders, new PolicyCommand.UpdateSettings(Map.of("max-bytes", "5MiB")));
    raiseBudget(payments, 20 << 20);
    appendRecords(payments, 288);
    cluster.getNode(3).start();
    cluster.runFor(Duration.ofSeconds(15));

    cluster.isolateNode(3);
    restoreBackups();
    trustDisks(metadata, RESTORED_IDS);
    trustDisks(orders, RESTORED_IDS);
    appendRecords(orders, 64);
    cluster.restoreAllLinks();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(readValues(orders, 3).size()).isEqualTo(64);
  }

  private Response.LogLocation createPinnedLog(String name, String maxBytes) {
    Response.LogLocation log = awaitResult(cluster.client.getAsyncClient().createLog(name,
        Map.of("snapshot-policy", "position", "max-bytes", maxBytes), TIMEOUT));
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    return log;
  }

  private void appendRecords(Response.LogLocation log, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      appendValue(log, "x".repeat(64 << 10));
    }
  }
}
