package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code log move} polls until its move is not listed, and reports a cancellation if the log is then elsewhere. */
class MoveReportTest extends ControllerScenario {
  @Test
  void isolatedControllerListsNoMoves() {
    startCluster(3, Map.of());
    listMoves();
    SimulatedNode isolated = cluster.awaitLeader(METADATA_LOG_ID);
    cluster.isolateNodes(List.of(isolated));

    Response response = cluster.awaitResult(cluster.getClient().getAsyncClient().callNode(isolated.getInfo(),
        new LogRequest.CallController(METADATA_LOG_ID, new NodeRequest.ListMoves()), TIMEOUT));

    assertThat(response).isNotInstanceOf(Response.MoveList.class);
  }

  @Test
  void refusesAMoveToADrainedNodeButKeepsItsReplicas() {
    startCluster(7, Map.of());
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 7);
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    moveLog(log, List.of(1, 2, 3, 4, 5));
    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DRAINED, "operator"));
    callAnyNode(new NodeRequest.SetNodeState(6, NodeState.DRAINED, "operator"));

    assertThatThrownBy(() -> moveLog(log, List.of(1, 2, 4, 5, 6))).hasMessageContaining("node 6 is drained");
    assertThatThrownBy(
        () -> callAnyNode(new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(6), List.of(), "operator")))
        .hasMessageContaining("node 6 is drained");

    moveLog(log, List.of(2, 3, 4, 5, 7));
    assertThat(getVoters(log)).containsExactly(2, 3, 4, 5, 7);
  }

  /** A refusal would stop every creation during a rolling restart of five nodes. */
  @Test
  void expectedToFailPlacesNoNewLogOnADrainedNode() {
    startCluster(5, Map.of());
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 5);
    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DRAINED, "operator"));

    assertThat(getVoters(cluster.createLog("orders", Map.of()))).as("the bug no longer shows").contains(5);
  }

  /** {@code node moves --wait} ends at the first list without work, also while the records of moves are written. */
  @Test
  void listsWorkUntilRebalancingHasEnded() {
    startCluster(6, Map.of("rebalance-delay", "5s"));
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 6);
    List<Response.LogLocation> logs = IntStream.range(0, 8)
        .mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "1MiB"))).toList();
    logs.forEach(log -> moveLog(log, List.of(1, 2, 3, 4, 5)));
    cluster.runFor(Duration.ofSeconds(2));
    long deadlineNanos = cluster.getScheduler().getNowNanos() + Duration.ofSeconds(30).toNanos();

    for (Response.MoveList list = listMoves(); !list.moves().isEmpty() || list.pendingCount() > 0; list = listMoves()) {
      assertThat(cluster.getScheduler().getNowNanos()).isLessThan(deadlineNanos);
    }

    List<List<Integer>> voters = logs.stream().map(this::getVoters).toList();
    assertThat(voters).anyMatch(nodeIds -> nodeIds.contains(6));
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(logs).extracting(this::getVoters).isEqualTo(voters);
  }

  @Test
  void rebalancingWaitsForItsDelayAfterAnOperatorsMove() {
    startCluster(6, Map.of("rebalance-delay", "5s"));
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 6);
    List<Response.LogLocation> logs = IntStream.range(0, 4)
        .mapToObj(index -> cluster.createLog("log-" + index, Map.of("max-bytes", "1MiB"))).toList();
    List<Integer> voters = List.of(1, 2, 3, 4, 5);
    cluster.runFor(Duration.ofSeconds(10));

    for (Response.LogLocation log : logs) {
      moveLog(log, voters);
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(logs).extracting(this::getVoters).containsOnly(voters);
    waitUntil("rebalancing resumes", () -> logs.stream().anyMatch(log -> getVoters(log).contains(6)));
  }
}
