package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessList;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.protocol.model.Right;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An attempt that arrives after its command has returned changes nothing, and a refusal is final only if it stays so.
 */
class LateCommandTest extends ControllerScenario {
  private static final Map<String, String> POSITION_POLICY = Map.of("snapshot-policy", "position");

  /** The requests of the test's client. */
  private final List<Message> requests = new ArrayList<>();

  @BeforeEach
  void startAndRecordRequests() {
    startCluster(3, Map.of("leader-balance-interval", "off"));
    waitUntil("the cluster is founded", () -> listNodes().nodes().size() == 3);
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() == cluster.getClient().getHostId()) {
        requests.add(frame.message());
      }
    });
  }

  @Test
  void sessionDeletionFencesItsHolderAndALateAttemptNoSuccessor() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    CheckedSession holder = cluster.awaitResult(cluster.getClient().openSession(log, "outbox"));
    cluster.awaitResult(holder.append(5, new byte[1]));
    Response first = commitCommand(log, new SessionCommand.DeleteSession("outbox", "retired", 0));
    Message deletion = getLastRequest(LogRequest.Control.class);
    CheckedSession successor = cluster.awaitResult(cluster.getClient().openSession(log, "outbox"));

    assertThat(deliverLate(cluster.awaitLeader(log.logId()), deletion)).isEqualTo(first);

    assertThatThrownBy(() -> cluster.awaitResult(holder.append(6, new byte[1]))).hasMessageContaining("was deleted");
    assertThat(cluster.awaitResult(successor.append(0, new byte[1]))).isEqualTo(1);
    assertThat(cluster.getCommittedLog(log.logId()).getDecisions()).extracting(Decision::reason)
        .containsExactly("session deleted at number 5: retired");
  }

  @Test
  void lateOpeningOfADeletedSessionGetsNoLastNumberWithoutItsRuns() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.awaitResult(cluster.awaitResult(cluster.getClient().openSession(log, "outbox")).append(5, new byte[1]));
    cluster.awaitResult(cluster.getClient().openSession(log, "outbox"));
    Message opening = getLastRequest(LogRequest.Control.class);
    commitCommand(log, new SessionCommand.DeleteSession("outbox", "retired", 0));

    assertOutcomeUnknown(deliverLate(cluster.awaitLeader(log.logId()), opening));
  }

  @Test
  void lateTrimGetsItsFirstAnswerAndCutsNoNewerRecord() {
    Response.LogLocation log = cluster.createLog("orders", POSITION_POLICY);
    appendBytes(log, 1);
    Response first = commitCommand(log, new PolicyCommand.Trim(Long.MAX_VALUE));
    Message trim = getLastRequest(LogRequest.Control.class);
    appendBytes(log, 1);

    assertThat(deliverLate(cluster.awaitLeader(log.logId()), trim)).isEqualTo(first);
    assertThat(cluster.getCommittedLog(log.logId()).getRetention().floorOffset()).isEqualTo(1);
  }

  @Test
  void forgottenCheckpointUndoesNoRewindAfterAllReplicasRestart() {
    Response.LogLocation log = cluster.createLog("orders", Map.of("segment-bytes", "4KiB"));
    appendBytes(log, 1);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    commitCommand(log, new ConsumerCommand.Checkpoint("audit", ConsumerCommand.Checkpoint.ANY_EPOCH, 1));
    Message checkpoint = getLastRequest(LogRequest.Control.class);
    commitCommand(log, new ConsumerCommand.RewindConsumer("audit", 0));
    runConcurrently(600, _ -> cluster.getClient().commitCommand(log, new PolicyCommand.UpdateSettings(Map.of())));
    appendBytes(log, 1 << 17);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);

    assertOutcomeUnknown(deliverLate(cluster.awaitLeader(log.logId()), checkpoint));
    assertThat(cluster.awaitResult(cluster.getClient().queryLog(log, new Query.ListConsumers())))
        .isInstanceOfSatisfying(ConsumerResponse.ConsumerList.class,
            list -> assertThat(list.consumers().getFirst().checkpointOffset()).isZero());
  }

  @Test
  void refusesTheUncheckedChangesOfTheFirstRelease() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    long logId = log.logId();
    appendBytes(log, 1);
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    List<Message> changes = List.of(
        new LogRequest.Control(logId, 77, "operator",
            new ConsumerCommand.Checkpoint("audit", ConsumerCommand.Checkpoint.ANY_EPOCH, 1)),
        new LogRequest.Control(logId, 0, "operator", new SessionCommand.CloseSession(3, 0)),
        new LogRequest.Append(logId, 3, 1, LogRequest.NO_NUMBER, LogRequest.NO_NUMBER),
        new ReplicaRequest.TransferLeadership(logId, 0), new ReplicaRequest.TrustDisk(logId, "operator", "reason"),
        new NodeRequest.CreateLog("other", Map.of(), 77, "operator"), new NodeRequest.DeleteLog(logId, "", 0, 0),
        new NodeRequest.SetNodeState(1, NodeState.DRAINED, "operator"),
        new NodeRequest.ChangeReplicas(logId, List.of(1), List.of(), List.of(), "operator"),
        new AccessRequest.ChangeAccess(77, new AccessChange.AddToken("admin", "0".repeat(64), 0)));

    assertThat(changes).allSatisfy(change -> assertThat(deliverLate(cluster.awaitLeader(logId), change))
        .isInstanceOfSatisfying(Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION)));
    assertThat(cluster.getCommittedLog(logId).getRetention().consumers().getFirst().checkpointOffset()).isZero();
  }

  @Test
  void lateOpeningOfRemovedSessionFencesNoSuccessor() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    long sessionId =
        ((SessionResponse.SessionOpened) commitCommand(log, new SessionCommand.OpenSession("outbox"))).sessionId();
    Message opening = getLastRequest(LogRequest.Control.class);
    long sessionToken = ((LogRequest.Control) getLastRequest(LogRequest.Control.class)).token();
    CheckedSession successor = cluster.awaitResult(cluster.getClient().openSession(log, "outbox"));
    commitCommand(log, new SessionCommand.CloseSession(sessionId, sessionToken));

    deliverLate(cluster.awaitLeader(log.logId()), opening);

    assertThat(cluster.awaitResult(successor.append("record"))).isZero();
  }

  @Test
  void lateAttemptOfRefusedDeletionDeletesNothing() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    commitCommand(log, new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""));
    assertThatThrownBy(() -> deleteLog(log)).hasMessageContaining("registered consumer");
    Message deletion = getLastRequest(NodeRequest.DeleteLog.class);
    commitCommand(log, new ConsumerCommand.UnregisterConsumer("audit"));

    deliverLate(cluster.getNode(1), deletion);

    assertThat(cluster.getCommittedLog(log.logId()).isDeleted()).isFalse();
  }

  @Test
  void lateCreationsRestoreNoDeletedLog() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    Message creation = getLastRequest(NodeRequest.CreateLog.class);
    assertThatThrownBy(() -> cluster.createLog("orders", Map.of())).hasMessageContaining("already exists");
    Message refusedCreation = getLastRequest(NodeRequest.CreateLog.class);
    deleteLog(log);
    replaceController();

    deliverLate(cluster.getNode(1), creation);
    deliverLate(cluster.getNode(1), refusedCreation);

    assertThat(listLogs()).isEmpty();
  }

  @Test
  void creationsThatAreRepeatedThroughoutADeletionRestoreNoLog() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    Message creation = getLastRequest(NodeRequest.CreateLog.class);
    CompletableFuture<?> deletion = cluster.getClient().getAsyncClient().deleteLog(log, TIMEOUT);

    while (!deletion.isDone()) {
      cluster.getNodes()
          .forEach(node -> cluster.getClient().getAsyncClient().callNode(node.getInfo(), creation, TIMEOUT));
      cluster.runFor(Duration.ofNanos(200_000));
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(deletion).isCompleted();
    assertThat(listLogs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1100})
  void lateDrainUndoesNoUndrain(int interveningCount) {
    callAnyNode(new NodeRequest.SetNodeState(1, NodeState.DRAINED, "operator"));
    Message drain = getLastRequest(NodeRequest.SetNodeState.class);
    runConcurrently(1 + interveningCount, _ -> cluster.getClient().getAsyncClient()
        .callAnyNode(new NodeRequest.SetNodeState(1, NodeState.ACTIVE, "operator"), TIMEOUT));
    replaceController();

    deliverLate(cluster.getNode(2), drain);

    assertThat(getSummary(cluster.getNode(1)).state()).isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void lateMovesUndoNoLaterOneEvenIfTheyChangedNothingAtFirst() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    addNode("rack-1", "1GiB");
    List<Message> moves = new ArrayList<>();
    for (int count = 0; count < 2; count++) {
      moveLog(log, List.of(2, 3, 4));
      moves.add(getLastRequest(NodeRequest.ChangeReplicas.class));
    }
    moveLog(log, List.of(1, 2, 3));

    moves.forEach(move -> deliverLate(cluster.getNode(2), move));

    cluster.awaitMoves(cluster.getClient());
    assertThat(getVoters(log)).containsExactly(1, 2, 3);
  }

  @Test
  void forgottenGrantUndoesNoRevocation() {
    Grant grant = new Grant("alice", Right.READ, "orders");
    cluster.awaitResult(changeAccess(1, new AccessChange.AddGrant(grant)));
    Message addition = getLastRequest(AccessRequest.ChangeAccess.class);
    cluster.awaitResult(changeAccess(2, new AccessChange.RemoveGrant(grant)));
    runConcurrently(1100,
        index -> changeAccess(3 + index, new AccessChange.AddGrant(new Grant("bob", Right.READ, "orders"))));

    assertOutcomeUnknown(deliverLate(cluster.getNode(1), addition));
    assertThat(cluster.awaitResult(
        cluster.getClient().getAsyncClient().callAnyNode(new AccessRequest.ListAccess(), TIMEOUT)))
        .isInstanceOfSatisfying(AccessList.class, list -> assertThat(list.grants()).hasSize(1).doesNotContain(grant));
  }

  @Test
  void lateTransferUndoesNoLaterOne() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    transferLeadership(log, 1);
    Message transfer = getLastRequest(ReplicaRequest.TransferLeadership.class);
    transferLeadership(log, 2);

    deliverLate(cluster.getNode(2), transfer);

    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.awaitLeader(log.logId()).getNodeId()).isEqualTo(2);
  }

  @Test
  void controllerFinishesInterruptedDeletionAndRecordsItsDecision() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
        new LogRequest.Control(log.logId(), 1, "alice", new PolicyCommand.MarkDeleted()), TIMEOUT));

    waitUntil("the log is removed", () -> listLogs().isEmpty());

    assertThat(listMetadataDecisions()).extracting(Decision::type, Decision::actor, Decision::subject)
        .containsExactly(tuple(Decision.Type.LOG_DELETION, "alice", "orders"));
  }

  @Test
  void acknowledgesNoAppendBehindADeletion() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    CheckedSession session = cluster.awaitResult(cluster.getClient().openSession(log, ""));
    SimulatedNode leader = cluster.awaitLeader(log.logId());
    cluster.getNodes().forEach(SimulatedNode::stallDisk);
    cluster.getClient().getAsyncClient().callNode(leader.getInfo(),
        new LogRequest.Control(log.logId(), 1, "alice", new PolicyCommand.MarkDeleted(), 1), TIMEOUT);
    cluster.runFor(Duration.ofMillis(50));
    CompletableFuture<Long> append = session.append("after the deletion");
    cluster.runFor(Duration.ofMillis(50));
    cluster.getNodes().forEach(SimulatedNode::resumeDisk);

    waitUntil("the answer to the append", append::isDone);

    assertThat(append).isCompletedExceptionally();
  }

  @Test
  void deletionLeavesOneDecisionInTheMetadataLog() {
    deleteLog(cluster.createLog("orders", Map.of()));
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(listMetadataDecisions()).extracting(Decision::subject).containsExactly("orders");
  }

  @Test
  void deletionThatFailsAfterItsFirstStepHasAnUnknownOutcome() {
    Response.LogLocation log = cluster.createLog("orders", Map.of());
    cluster.getNetwork().addRule(
        frame -> frame.message() instanceof ReadResponse.Records && cluster.getCommittedLog(log.logId()).isDeleted());

    assertThat(deliverLate(cluster.getNode(1), new NodeRequest.DeleteLog(log.logId(), "operator", 1, 0)))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code())
            .as("the one retriable code that leaves the outcome open").isEqualTo(ErrorCode.NOT_LEADER));
  }

  private Message getLastRequest(Class<? extends Message> type) {
    return requests.reversed().stream().filter(type::isInstance).findFirst().orElseThrow();
  }

  private Response deliverLate(SimulatedNode node, Message request) {
    return cluster.awaitResult(cluster.getClient().getAsyncClient().callNode(node.getInfo(), request, TIMEOUT));
  }

  private void runConcurrently(int count, IntFunction<CompletableFuture<Response>> startCommand) {
    IntStream.range(0, count).mapToObj(startCommand).toList().forEach(cluster::awaitResult);
  }

  private void deleteLog(Response.LogLocation log) {
    cluster.awaitResult(cluster.getClient().getAsyncClient().deleteLog(log, TIMEOUT));
  }

  private CompletableFuture<Response> changeAccess(long token, AccessChange change) {
    return cluster.getClient().getAsyncClient().callAnyNode(new AccessRequest.ChangeAccess(token, change), TIMEOUT);
  }

  private void transferLeadership(Response.LogLocation log, int nodeId) {
    cluster.awaitResult(cluster.getClient().getAsyncClient().callLeader(log,
        new ReplicaRequest.TransferLeadership(log.logId(), nodeId), TIMEOUT));
    waitUntil("node " + nodeId + " leads", () -> cluster.awaitLeader(log.logId()).getNodeId() == nodeId);
    cluster.awaitConvergence(log.logId());
  }

  private List<Response.LogLocation> listLogs() {
    return ((Response.LogList) callAnyNode(new NodeRequest.ListLogs())).logs();
  }

  private List<Decision> listMetadataDecisions() {
    return ((RetentionResponse.DecisionList) deliverLate(cluster.awaitLeader(METADATA_LOG_ID),
        new LogRequest.Inspect(METADATA_LOG_ID, new Query.ListDecisions(1)))).decisions();
  }

  private static void assertOutcomeUnknown(Response response) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }
}
