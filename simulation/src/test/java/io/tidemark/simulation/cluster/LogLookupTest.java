package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

  @Test
  void listsKnownLogsFromACutOffNodeOnlyWhileNoNodeHasAMajority() {
    cluster.createLog("orders", Map.of());
    cluster.runFor(Duration.ofSeconds(3));
    int controllerId = cluster.awaitLeader(LogDescriptor.METADATA_LOG_ID).getNodeId();
    SimulatedNode cutOff =
        cluster.getNodes().stream().filter(node -> node.getNodeId() != controllerId).findFirst().orElseThrow();
    cluster.isolateNodes(List.of(cutOff));
    cluster.awaitResult(cluster.getClient().getAsyncClient().createLog("payments", new TreeMap<>(), TIMEOUT));

    assertThat(listKnownLogs(cutOff)).containsExactly("orders", "payments");

    cluster.getNodes().stream().filter(node -> !node.equals(cutOff)).forEach(SimulatedNode::kill);
    assertThat(listKnownLogs(cutOff)).containsExactly("orders");
  }

  private List<String> listKnownLogs(SimulatedNode firstContact) {
    SimulatedClient client = cluster.createClient(ClientOptions.builder());
    List<SimulatedNode> others = cluster.getNodes().stream().filter(node -> !node.equals(firstContact)).toList();
    // The client prefers the node that has answered last.
    others.forEach(node -> cluster.getNetwork().cutLink(client.getHostId(), node.getNodeId()));
    cluster.awaitResult(client.getAsyncClient().callAnyNode(new NodeRequest.Ping(), TIMEOUT));
    others.forEach(node -> cluster.getNetwork().restoreLink(client.getHostId(), node.getNodeId()));
    return ((Response.LogList) cluster.awaitResult(client.getAsyncClient().listKnownLogs(10, TIMEOUT))).logs().stream()
        .map(Response.LogLocation::name).toList();
  }

  private Response.LogLocation resolveLog(NodeInfo node) {
    return (Response.LogLocation) cluster.awaitResult(
        cluster.getClient().getAsyncClient().callNode(node, new NodeRequest.ResolveLog("orders"), TIMEOUT));
  }
}
