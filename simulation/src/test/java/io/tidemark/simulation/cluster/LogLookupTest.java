package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogLookupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedCluster cluster = SimulatedCluster.builder().seed(1).start();

  @Test
  void confirmsNoLookupWithABarrierFromBeforeThePartition() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.runFor(Duration.ofSeconds(3));
    int controllerId = cluster.awaitLeader(LogDescriptor.METADATA_LOG_ID).getNodeId();
    NodeInfo node = log.replicas().stream().filter(other -> other.nodeId() != controllerId).findFirst().orElseThrow();
    assertThat(resolveLog(node).unconfirmedVersion()).isZero();

    cluster.isolateNodes(List.of(cluster.getNode(node.nodeId())));

    assertThat(resolveLog(node).unconfirmedVersion()).isPositive();
  }

  private Response.LogLocation resolveLog(NodeInfo node) {
    return (Response.LogLocation) cluster.awaitResult(
        cluster.getClient().getAsyncClient().callNode(node, new NodeRequest.ResolveLog("orders"), TIMEOUT));
  }
}
