package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeSummary;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The steps that the scripted tests of the controller share. */
abstract class ControllerScenario {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  static final long METADATA_LOG_ID = LogDescriptor.METADATA_LOG_ID;

  @SuppressWarnings("NullAway.Init") // Each test starts its own.
  SimulatedCluster cluster;

  void startCluster(int nodeCount, Map<String, String> settings) {
    ClusterBuilder builder = SimulatedCluster.builder().nodeCount(nodeCount).seed(Long.getLong("scenario.seed", 1))
        .trace(Boolean.getBoolean("scenario.trace") ? System.out::println : null).nodeSetting("rebalance-delay", "off");
    settings.forEach(builder::nodeSetting);
    cluster = builder.start();
  }

  SimulatedNode addNode(String rack, String diskCapacity) {
    int nodeId = cluster.getNodes().size() + 1;
    SimulatedNode node =
        cluster.addNode(Map.of("rack", rack, "address", "node-" + nodeId + ":7400", "disk-capacity", diskCapacity));
    waitUntil("node " + nodeId + " has joined", () -> listNodes().nodes().size() == nodeId);
    return node;
  }

  void appendBytes(Response.LogLocation log, int byteCount) {
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    for (int remaining = byteCount; remaining > 0; remaining -= 1 << 16) {
      cluster.awaitResult(session.append("x".repeat(Math.min(remaining, 1 << 16))));
    }
  }

  Response commitCommand(Response.LogLocation log, Command command) {
    return cluster.awaitResult(cluster.getClient().commitCommand(log, command));
  }

  void moveLog(Response.LogLocation log, List<Integer> voters) {
    callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), voters, List.of(), List.of(), "operator"));
    cluster.awaitMoves(cluster.getClient());
  }

  List<Integer> getVoters(Response.LogLocation log) {
    return cluster.getCommittedLog(log.logId()).getMembership().voters();
  }

  void replaceController() {
    SimulatedNode previous = cluster.awaitLeader(METADATA_LOG_ID);
    cluster.awaitResult(cluster.getClient().sendRequest(previous,
        new ReplicaRequest.TransferLeadership(METADATA_LOG_ID, 0), TIMEOUT));
    waitUntil("another node runs the controller", () -> cluster.awaitLeader(METADATA_LOG_ID) != previous);
  }

  Response callAnyNode(NodeRequest request) {
    return cluster.awaitResult(cluster.getClient().getAsyncClient().callAnyNode(request, TIMEOUT));
  }

  Response.NodeList listNodes() {
    return (Response.NodeList) callAnyNode(new NodeRequest.ListNodes());
  }

  Response.MoveList listMoves() {
    return (Response.MoveList) callAnyNode(new NodeRequest.ListMoves());
  }

  NodeSummary getSummary(SimulatedNode node) {
    return listNodes().nodes().get(node.getNodeId() - 1);
  }

  void waitUntil(String goal, BooleanSupplier condition) {
    long deadlineNanos = cluster.getScheduler().getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.getScheduler().getNowNanos()).as("wait until " + goal).isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  long getFloorOffset(Response.LogLocation log) {
    return ((Response.Offsets) cluster.awaitResult(cluster.getClient().queryLog(log, new Query.GetOffsets())))
        .floorOffset();
  }

  long getBudget(Response.LogLocation log) {
    return ((Response.Settings) cluster.awaitResult(cluster.getClient().queryLog(log, new Query.GetSettings())))
        .budgetBytes();
  }
}
