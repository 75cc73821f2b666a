package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.invariant.CommittedLog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DeletedLogReadTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /**
   * A limit in docs/reference/guarantees.md: a cut-off replica cannot tell a deletion from the loss of the majority.
   */
  @Test
  void servesLocalReadsOfADeletedLogUntilThePartitionEnds() {
    SimulatedCluster cluster = SimulatedCluster.builder().seed(1).start();
    SimulatedClient client = cluster.getClient();
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.awaitResult(cluster.awaitResult(client.openSession(log, "writer")).append("first"));
    cluster.awaitConvergence(log.logId());
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    SimulatedNode isolated = cluster.getNode(leader.getNodeId() % 5 + 1);
    cluster.isolateNodes(List.of(isolated));
    cluster.awaitResult(client.getAsyncClient().deleteLog(log, TIMEOUT));

    CompletableFuture<List<CommittedLog.StoredRecord>> read = cluster.createClient(ClientOptions.builder())
        .readRecords(log, new SubscriptionSpec(0, false, true, isolated.getNodeId(), "", TIMEOUT));
    cluster.runUntil("the end of the read", read::isDone, TIMEOUT.multipliedBy(2));

    assertThat(read.join()).hasSize(1);
    cluster.getNetwork().restoreAllLinks();
    cluster.runUntil("the deletion of the replica", () -> isolated.findReplica(log.logId()).isEmpty(), TIMEOUT);
  }
}
