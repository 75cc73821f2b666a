package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The controller under scripted faults. The simulator checks the invariants of every log at every step. */
class ControllerTest extends ControllerScenario {
  private static final Map<String, String> SETTINGS = Map.of("max-bytes", "32MiB");

  @Test
  void replacesNodeOnlyAfterItHasStayedDownForTheDelay() {
    startCluster(9, Map.of("repair-delay", "8s"));
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    appendBytes(log, 100_000);
    SimulatedNode node = cluster.awaitLeader(log.logId());
    node.kill();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(getSummary(node).isUp()).isFalse();
    node.start();
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(getSummary(node).isUp()).isTrue();
    assertThat(cluster.getCommittedLog(log.logId()).getMembership().index()).isZero();

    node.losePower();
    waitUntil("the node has no replica", () -> getSummary(node).replicaCount() == 0);
    cluster.awaitConvergence(log.logId());
    assertThat(cluster.getMembers(log.logId())).hasSize(5).doesNotContain(node);
    assertThat(cluster.getMembers(METADATA_LOG_ID)).hasSize(5).doesNotContain(node);

    node.start();
    cluster.runUntil("the removal of the old replica", () -> !node.storesReplica(log.logId()), TIMEOUT);
  }

  @Test
  void copiesNothingDuringOutageOfRackUntilTheLongerDelay() {
    startCluster(9, Map.of("repair-delay", "2s", "rack-repair-delay", "15s"));
    List<Response.LogLocation> logs = createLogs(4);
    cluster.getNodes().stream().filter(node -> node.getNodeId() % 3 == 1).forEach(SimulatedNode::losePower);
    cluster.runFor(Duration.ofSeconds(14));
    assertThat(cluster.getCommittedLogs()).allMatch(log -> log.getMembership().index() == 0);
    logs.forEach(log -> appendBytes(log, 1));

    // The delay of each node runs from its own probe. Until the last has passed, only some repairs are due.
    waitUntil("every delay has passed", () -> listNodes().nodes().stream()
        .allMatch(node -> node.repairAtMillis() + 500 < cluster.getClient().getAsyncClient().getEventLoop()
            .getTimeMillis()));
    // With three racks, each log must keep one voter in the lost rack.
    waitUntil("the rest is blocked", () -> !listMoves().blockedBy().isEmpty());
    assertThat(cluster.getCommittedLogs())
        .allSatisfy(log -> assertThat(log.getMembership().voters()).filteredOn(id -> id % 3 == 1).hasSize(1));
  }

  @Test
  void throttledMovesShowProgressAndOutliveTheirController() {
    startCluster(5, Map.of("max-moves-per-node", "1"));
    List<Response.LogLocation> logs = createLogs(3);
    logs.forEach(log -> appendBytes(log, 1 << 20));
    SimulatedNode added = cluster.addNode(Map.of("rack", "rack-2", "address", "node-6:7400"));
    waitUntil("the node has joined", () -> listNodes().nodes().size() == 6);
    added.stallDisk();
    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DECOMMISSIONING, "operator"));
    cluster.runFor(Duration.ofSeconds(2));
    Response.MoveList stalled = listMoves();
    assertThat(stalled.moves()).hasSize(1);
    assertThat(stalled.pendingCount()).isEqualTo(3);
    assertThat(stalled.remainingBytes()).isGreaterThan(5 << 19);
    assertThat(stalled.remainingMillis()).isEmpty();

    SimulatedNode controller = cluster.awaitLeader(METADATA_LOG_ID);
    controller.kill();
    assertThat(listMoves().moves()).extracting(MoveInfo::logId).containsExactly(stalled.moves().getFirst().logId());
    added.resumeDisk();
    List<Response.MoveList> progress = new ArrayList<>();
    waitUntil("the node is removed",
        () -> progress.add(listMoves()) && getSummary(cluster.getNode(5)).state() == NodeState.REMOVED);
    assertThat(progress).allMatch(list -> list.moves().size() <= 1)
        .anyMatch(list -> list.pendingCount() > 0 && list.remainingMillis().isPresent());
    assertThat(cluster.getCommittedLogs())
        .allMatch(log -> log.getMembership().voters().equals(List.of(1, 2, 3, 4, 6)));
  }

  @Test
  void moveToNodeThatDiesIsPlannedAgainElsewhere() {
    startCluster(5, Map.of());
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    SimulatedNode dying = cluster.addNode(Map.of("rack", "rack-2", "address", "node-6:7400"));
    waitUntil("the node has joined", () -> listNodes().nodes().size() == 6);
    dying.stallDisk();
    callAnyNode(new NodeRequest.SetNodeState(5, NodeState.DECOMMISSIONING, "operator"));
    waitUntil("the copy has begun", () -> cluster.getCommittedLog(log.logId()).getMembership().isChanging());
    dying.losePower();
    cluster.addNode(Map.of("rack", "rack-2", "address", "node-7:7400"));

    waitUntil("the node is removed", () -> getSummary(cluster.getNode(5)).state() == NodeState.REMOVED);
    assertThat(cluster.getCommittedLog(log.logId()).getMembership().listMembers()).containsExactly(1, 2, 3, 4, 7);
  }

  @Test
  void logOnJoinedNodesOutlivesControllerAndRestartOfEveryReplica() {
    startCluster(5, Map.of());
    List<SimulatedNode> joined = IntStream.range(0, 5).mapToObj(_ -> cluster.addNode()).toList();
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 10);
    Response.LogLocation log = cluster.createLog("orders", Map.of("snapshot-policy", "position"));
    assertThat(cluster.getMembers(log.logId())).isEqualTo(joined);
    cluster.runFor(Duration.ofMillis(200));

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNode(1).start();
    joined.forEach(SimulatedNode::start);

    SimulatedClient client = cluster.createClient(ClientOptions.builder());
    Response.LogLocation resolved = cluster.awaitResult(client.getAsyncClient().resolveLog("orders", TIMEOUT));
    CheckedSession session = cluster.awaitResult(client.openSession(resolved, ""));
    assertThat(cluster.awaitResult(session.append("first"))).isZero();
    assertThat(cluster.awaitResult(client.readRecords(resolved, new SubscriptionSpec(0, false, false, 0, "", TIMEOUT))))
        .hasSize(1);
    assertThat(cluster.awaitResult(client.commitCommand(resolved, new PolicyCommand.Trim(Long.MAX_VALUE))))
        .isInstanceOfSatisfying(Response.Trimmed.class, trimmed -> assertThat(trimmed.floorOffset()).isEqualTo(1));
    assertThat(cluster.findLeader(METADATA_LOG_ID)).isEmpty();
  }

  @Test
  void firstLogOfJoinedNodesRecoversWhenAllLosePowerBeforeTheyCreateIt() {
    startCluster(5, Map.of());
    List<SimulatedNode> joined = IntStream.range(0, 5).mapToObj(_ -> cluster.addNode()).toList();
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 10);
    cluster.runFor(Duration.ofMillis(200));
    joined.forEach(SimulatedNode::stallMaintenance);
    CompletableFuture<Response.LogLocation> creation = cluster.getClient().getAsyncClient().createLog("orders",
        SETTINGS, TIMEOUT);
    waitUntil("the log is recorded", () -> getSummary(joined.getFirst()).replicaCount() == 1);
    for (SimulatedNode node : joined) {
      node.losePower();
      node.resumeDisk();
      node.start();
    }

    cluster.awaitConvergence(cluster.awaitResult(creation).logId());
  }

  @Test
  void nodeThatMissedEveryMoveOfMetadataLogFindsItAndClientFollowsItsLog() {
    startCluster(5, Map.of("catalog-snapshot-records", "1"));
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    List<Integer> newVoters = IntStream.range(0, 5).mapToObj(_ -> cluster.addNode().getNodeId()).toList();
    SimulatedNode absent = cluster.addNode();
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 11);
    cluster.runFor(Duration.ofSeconds(1));
    absent.kill();
    long missedOffset = cluster.getCommittedLog(METADATA_LOG_ID).getCommitOffset();
    for (long logId : List.of(METADATA_LOG_ID, log.logId())) {
      callAnyNode(new NodeRequest.ChangeReplicas(logId, newVoters, List.of(), List.of(), "operator"));
    }
    cluster.awaitMoves(cluster.getClient());
    waitUntil("the metadata log is cut", () -> {
      callAnyNode(new NodeRequest.SetNodeState(1, NodeState.DRAINED, "operator"));
      return cluster.getCommittedLog(METADATA_LOG_ID).getRetention().floorOffset() > missedOffset;
    });
    assertThat(cluster.awaitResult(session.append("after the move"))).isZero();

    IntStream.rangeClosed(1, 5).forEach(nodeId -> cluster.getNode(nodeId).losePower());
    absent.start();
    cluster.runUntil("the catalog of the absent node",
        () -> absent.getCatalogOffset() == cluster.getCommittedLog(METADATA_LOG_ID).getCommitOffset(), TIMEOUT);
  }

  @Test
  void deposedControllerIgnoresMoveToNodeThatJoinedUnderItsSuccessor() {
    startCluster(5, Map.of());
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    SimulatedNode deposed = cluster.awaitLeader(METADATA_LOG_ID);
    int successorId = deposed.getNodeId() % 5 + 1;
    cluster.awaitResult(cluster.getClient().sendRequest(deposed,
        new ReplicaRequest.TransferLeadership(METADATA_LOG_ID, successorId), TIMEOUT));

    // All this happens before the next tick of the deposed controller.
    SimulatedNode joined = cluster.addNode();
    cluster.runUntil("the transfer",
        () -> cluster.findLeader(METADATA_LOG_ID).filter(node -> node != deposed).isPresent(), TIMEOUT);
    SimulatedNode successor = cluster.getNode(successorId);
    var move = new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(joined.getNodeId()), List.of(),
        "operator");
    for (ControllerRequest request : List.of(new ControllerRequest.RegisterNode(joined.getInfo()), move)) {
      cluster.awaitResult(cluster.getClient().getAsyncClient().callNode(successor.getInfo(),
          new LogRequest.CallController(METADATA_LOG_ID, request), TIMEOUT));
    }

    cluster.awaitMoves(cluster.getClient());
    assertThat(cluster.getMembers(log.logId())).contains(joined);
  }

  @Test
  void keepsDecommissioningNodeWhileMoveToItIsBeingRecorded() {
    startCluster(5, Map.of());
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    SimulatedNode leaving = cluster.addNode();
    waitUntil("the node has joined", () -> listNodes().nodes().size() == 6);
    cluster.awaitResult(addReadReplica(log, leaving));
    cluster.awaitMoves(cluster.getClient());
    callAnyNode(new NodeRequest.SetNodeState(leaving.getNodeId(), NodeState.DECOMMISSIONING, "operator"));
    cluster.runUntil("the removal of the read replica", () -> !cluster.getMembers(log.logId()).contains(leaving),
        TIMEOUT);
    MessageRule moveEnd = holdCatalogRecords();
    cluster.runUntil("the record that ends the move", () -> moveEnd.getMatchCount() > 0, TIMEOUT);
    moveEnd.remove();
    MessageRule moveStart = holdCatalogRecords();
    CompletableFuture<Response> addition = addReadReplica(log, leaving);
    cluster.runFor(Duration.ofMillis(50));

    moveEnd.deliverMessages();
    cluster.runFor(Duration.ofMillis(600));
    assertThat(getSummary(leaving).replicaCount()).isZero();
    moveStart.remove();
    moveStart.deliverMessages();

    assertThat(cluster.awaitResult(addition)).isInstanceOfSatisfying(Response.LogLocation.class,
        location -> assertThat(location.readReplicaIds()).containsExactly(leaving.getNodeId()));
    waitUntil("the node is removed", () -> getSummary(leaving).state() == NodeState.REMOVED);
  }

  @Test
  void finishesCancellationThatRestoresDecommissioningVoter() {
    startCluster(5, Map.of());
    long logId = cluster.createLog("orders", SETTINGS).logId();
    IntStream.range(0, 6).forEach(_ -> cluster.addNode());
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 11);
    MessageRule progress = holdLearnerProgress(logId);
    List<Integer> newVoters = List.of(1, 2, 4, 5, 6);
    callAnyNode(new NodeRequest.ChangeReplicas(logId, newVoters, List.of(), List.of(), "operator"));
    waitUntil("the target is committed", () -> cluster.getCommittedLog(logId).getMembership().isChanging());

    // The log completes the move before the request of the cancellation reaches it.
    MessageRule requests =
        cluster.getNetwork().addRule(frame -> frame.message() instanceof ReplicaRequest.ChangeMembership change
            && change.logId() == logId && !change.voters().equals(newVoters));
    for (int nodeId : List.of(3, 6)) {
      callAnyNode(new NodeRequest.SetNodeState(nodeId, NodeState.DECOMMISSIONING, "operator"));
    }
    waitUntil("the move is cancelled", () -> requests.getMatchCount() > 0);
    progress.remove();
    waitUntil("the voters change", () -> cluster.getCommittedLog(logId).getMembership().voters().equals(newVoters));
    progress = holdLearnerProgress(logId);
    requests.remove();
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(cluster.getCommittedLog(logId).getMembership().targetVoters()).containsExactly(1, 2, 3, 4, 5);
    progress.remove();
    waitUntil("both nodes are removed",
        () -> listNodes().nodes().stream().filter(node -> node.state() == NodeState.REMOVED).count() == 2);
  }

  @Test
  void refusesMoveToNodeThatHasRoomForBudgetButNotForOverhead() {
    startCluster(6, Map.of("disk-capacity", "8MiB"));
    Response.LogLocation first = cluster.createLog("first", Map.of("max-bytes", "1MiB"));
    IntStream.range(0, 6).forEach(_ -> cluster.addNode());
    waitUntil("the nodes have joined", () -> listNodes().nodes().size() == 12);
    Response.LogLocation second = cluster.createLog("second", Map.of("max-bytes", "1MiB"));

    assertThatThrownBy(() -> cluster.awaitResult(addReadReplica(second, cluster.awaitLeader(first.logId()))))
        .hasMessageContaining("has no room");
  }

  @Test
  void drainedLeaderKeepsAppendingWhileItsOnlySuccessorHasAStalledDisk() {
    startCluster(3, Map.of());
    Response.LogLocation log = cluster.createLog("orders", SETTINGS);
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    SimulatedNode stalled = cluster.getNode(leader.getNodeId() % 3 + 1);
    callAnyNode(new NodeRequest.SetNodeState(stalled.getNodeId() % 3 + 1, NodeState.DRAINED, "operator"));
    stalled.stallDisk();
    cluster.awaitResult(session.append("before"));
    callAnyNode(new NodeRequest.SetNodeState(leader.getNodeId(), NodeState.DRAINED, "operator"));
    cluster.runFor(Duration.ofSeconds(3));

    CompletableFuture<Long> append = session.append("during");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(append).isCompletedWithValue(1L);

    stalled.resumeDisk();
    waitUntil("the handover", () -> cluster.awaitLeader(log.logId()) == stalled);
  }

  @Test
  void cutNamesAnAbsentFormerLeaderOnlyForRecordsOfLaterTerms() {
    startCluster(3, Map.of());
    Response.LogLocation log = cluster.createLog("orders", Map.of("snapshot-policy", "position"));
    appendBytes(log, 1);
    cluster.awaitConvergence(log.logId());
    SimulatedNode former = cluster.awaitLeader(log.logId());
    former.kill();
    appendBytes(log, 1);

    commitCommand(log, new PolicyCommand.Trim(1));
    commitCommand(log, new PolicyCommand.Trim(2));

    var list =
        (RetentionResponse.DecisionList) cluster
            .awaitResult(cluster.getClient().queryLog(log, new Query.ListDecisions(1)));
    assertThat(list.decisions()).extracting(Decision::replicasLeftBehind)
        .containsExactly(List.of(), List.of(former.getNodeId()));
  }

  @Test
  void busyLogsEndUpWithDifferentLeadersAndDrainedNodeWithNone() {
    startCluster(5, Map.of("leader-balance-interval", "1s"));
    List<Response.LogLocation> logs = createLogs(4);
    for (Response.LogLocation log : logs) {
      cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
          new ReplicaRequest.TransferLeadership(log.logId(), 2), TIMEOUT));
    }
    callAnyNode(new NodeRequest.SetNodeState(1, NodeState.DRAINED, "operator"));
    waitUntil("each log has a leader of its own", () -> {
      logs.forEach(log -> appendBytes(log, 20_000));
      return logs.stream().map(log -> cluster.awaitLeader(log.logId()).getNodeId()).collect(Collectors.toSet())
          .equals(Set.of(2, 3, 4, 5));
    });
    assertThat(cluster.awaitLeader(METADATA_LOG_ID).getNodeId()).isNotEqualTo(1);
  }

  private List<Response.LogLocation> createLogs(int count) {
    return IntStream.range(0, count).mapToObj(index -> cluster.createLog("log-" + index, SETTINGS)).toList();
  }

  private CompletableFuture<Response> addReadReplica(Response.LogLocation log, SimulatedNode node) {
    return cluster.getClient().getAsyncClient().callAnyNode(
        new NodeRequest.ChangeReplicas(log.logId(), List.of(), List.of(node.getNodeId()), List.of(), "operator"),
        TIMEOUT);
  }

  private MessageRule holdLearnerProgress(long logId) {
    return cluster.getNetwork()
        .addRule(frame -> frame.findConsensusBody(logId, ConsensusMessage.ChangeProgress.class).isPresent());
  }

  private MessageRule holdCatalogRecords() {
    return cluster.getNetwork()
        .addRule(frame -> frame.message() instanceof LogRequest.Append append && append.logId() == METADATA_LOG_ID);
  }
}
