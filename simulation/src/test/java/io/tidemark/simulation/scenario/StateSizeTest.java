package io.tidemark.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.consensus.StateBudget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicated state stays within a node's heap, and reaches a replica whatever its size. */
@Tag("long")
class StateSizeTest extends MoveScenario {
  private static final long HEAP_BYTES = 3 << 20;

  private long lastToken = 1L << 40;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsALargeCheckpointInPartsDespiteLosses(boolean isReadReplica) {
    SimulatedNode receiver = isReadReplica ? findSpareBeside(nodeB) : nodeE;
    if (isReadReplica) {
      startMove(List.of(), List.of(receiver), List.of());
      awaitPlacement();
      cluster.awaitConvergence(logId);
    }
    receiver.kill();
    updateSettings(Map.of("segment-bytes", "2MiB"));
    openSessions("x".repeat(2000), IntStream.range(0, 600).mapToObj(index -> "job-" + index).toList());
    long endOffset = getCommittedLog().getCommitOffset();
    for (int count = 0; count < 40; count++) {
      cluster.awaitResult(producer.startAppend(512 << 10));
    }
    publishSnapshot();
    trimLog();
    runUntil("the deletion of segments", () -> getStatus(nodeA).firstStoredOffset() > endOffset);
    cluster.runFor(OBSERVATION_TIME);
    AtomicInteger partCount = new AtomicInteger();
    MessageRule losses = cluster.getNetwork().addRule(frame -> frame.message() instanceof PeerMessage.Consensus envelope
        && envelope.body() instanceof ConsensusMessage.CheckpointPart && partCount.incrementAndGet() % 30 == 5);

    receiver.start();
    cluster.awaitConvergence(logId);

    assertThat(losses.getMatchCount()).isPositive();
    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isOne();
    assertThat(receiver.findReplica(logId).orElseThrow().listSessions("").sessions()).hasSize(600);
    losses.remove();
  }

  @Test
  void expiresReplacedSessionsOnceTheNodeExceedsItsBudget() {
    limitHeap();

    for (int round = 0; round < 30; round++) {
      assertThat(openSessions("operator", IntStream.range(0, 60).mapToObj(index -> "checkout-" + index).toList()))
          .allMatch(SessionResponse.SessionOpened.class::isInstance);
    }

    assertThat(cluster.getMembers(logId)).allSatisfy(
        node -> assertThat(getBudget(node).getUsedBytes()).isLessThan(getBudget(node).getLimitBytes() * 5 / 4));
  }

  @Test
  void refusesNamesAndShardsBeyondTheBudgetButServesOtherLogs() {
    limitHeap();
    Response shards = cluster.awaitResult(sendCommand(cluster.awaitLeader(logId),
        new ConsumerCommand.RegisterConsumer("billing", 0, false, "", "", Optional.empty(), RecordFilter.ALL, 1024,
            false)));
    assertThat(shards).matches(StateSizeTest::isLimitExceeded);

    List<Response> responses = IntStream.range(0, 20).boxed().flatMap(round -> openSessions("x".repeat(2000),
        IntStream.range(0, 10).mapToObj(index -> "job-" + round + "-" + index).toList()).stream()).toList();

    assertThat(responses.getFirst()).isInstanceOf(SessionResponse.SessionOpened.class);
    assertThat(responses.getLast()).matches(StateSizeTest::isLimitExceeded);
    assertThat(openSessions("operator", List.of("job-0-0")).getFirst())
        .isInstanceOf(SessionResponse.SessionOpened.class);
    assertThat(cluster.awaitResult(client.commitCommand(cluster.createLog("other", Map.of()),
        new SessionCommand.OpenSession("job")))).isInstanceOf(SessionResponse.SessionOpened.class);
  }

  @Test
  void stopsApplyingWhileAStalledDiskHoldsTooManyCopiesOfTheState() {
    openSessions("operator", IntStream.range(0, 100).mapToObj(index -> "job-" + index).toList());
    nodeE.setResourceLimits(new ResourceLimits(HEAP_BYTES, Long.MAX_VALUE, Long.MAX_VALUE));
    restartNode(nodeE);
    cluster.runFor(OBSERVATION_TIME);
    int segmentCount = getRaft(nodeE).getSegments().getStarts().size();

    nodeE.stallDisk();
    producer.appendSegments(20);

    // Each copy counts 100 KiB, of the 256 KiB for all.
    assertThat(getRaft(nodeE).getSegments().getStarts()).hasSize(segmentCount + 3);
    assertThat(getRaft(nodeA).getSegments().getStarts()).hasSizeGreaterThan(segmentCount + 10);
  }

  @Test
  void refusesManifestsThatNoCutNeeds() {
    limitHeap();
    producer.appendRecord();

    List<Response> responses = IntStream.range(0, 400).mapToObj(index -> {
      cluster.runFor(Duration.ofMillis(20));
      return commitOrRefuse(new SnapshotCommand.PublishExternalSnapshot(1, "kind-" + index % 100,
          "s3://" + "x".repeat(1000), 1, ""));
    }).toList();

    assertThat(getBudget(nodeE).getUsedBytes()).isLessThan(getBudget(nodeE).getLimitBytes() * 5 / 4);
    assertThat(responses.get(100)).isInstanceOf(SnapshotResponse.SnapshotPublished.class);
    assertThat(commitOrRefuse(new SnapshotCommand.PublishExternalSnapshot(1, "other", "s3://x", 1, "")))
        .matches(StateSizeTest::isLimitExceeded);
  }

  @Test
  void expiresUnclosedSessionsBeyondTheBudgetAndRefusesTheirRetries() {
    limitHeap();
    SimulatedNode leader = cluster.awaitLeader(logId);
    long abandonedId = openSession();
    long runningId = openSession();
    assertThat(cluster.awaitResult(sendBatch(leader, abandonedId, 0, 1))).isInstanceOf(SessionResponse.Appended.class);

    for (int round = 0; round < 40; round++) {
      producer.appendRecord();
      assertThat(cluster.awaitResult(sendBatch(leader, runningId, round, 1)))
          .isInstanceOf(SessionResponse.Appended.class);
      IntStream.range(0, 40).forEach(_ -> openSession());
      cluster.runFor(Duration.ofMillis(300));
    }

    assertThat(getBudget(nodeE).getUsedBytes()).isLessThan(getBudget(nodeE).getLimitBytes());
    long endOffset = getCommittedLog().getCommitOffset();
    assertThat(cluster.awaitResult(sendBatch(leader, abandonedId, 0, 1))).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SESSION_EXPIRED));
    assertThat(getCommittedLog().getCommitOffset()).isEqualTo(endOffset);
    commitCommand(new SessionCommand.OpenSession("billing"));
    commitCommand(new ConsumerCommand.RegisterConsumer("indexer", 0, false, "", "", Optional.empty(), RecordFilter.ALL,
        512, false));
  }

  @Test
  void expiresTheSessionsOfIdleLogsForAnotherLog() {
    limitHeap();
    for (String name : List.of("first", "second")) {
      Response.LogLocation idle = cluster.createLog(name, Map.of());
      for (int index = 0; index < 600; index++) {
        cluster.awaitResult(client.commitCommand(idle, new SessionCommand.OpenSession("")));
      }
    }
    cluster.runFor(Duration.ofSeconds(30));

    for (int round = 0; round < 15; round++) {
      String prefix = "job-" + round + "-";
      assertThat(openSessions("operator", IntStream.range(0, 20).mapToObj(index -> prefix + index).toList()))
          .allMatch(SessionResponse.SessionOpened.class::isInstance);
    }
  }

  @Test
  void refusesLargeCommandsBeyondTheBudgetAndForgetsNoAnswer() {
    limitHeap();
    Random random = new Random(1);
    long firstToken = lastToken + 1;
    List<Response> responses = IntStream.range(0, 500).mapToObj(_ -> {
      cluster.runFor(Duration.ofMillis(20));
      String uri = "s3://" + new BigInteger(9000, random).toString(36);
      return cluster.awaitResult(sendRequest(cluster.awaitLeader(logId), new LogRequest.Control(logId, ++lastToken,
          "operator", new SnapshotCommand.PublishExternalSnapshot(0, "", uri, 1, ""),
          getCommittedLog().getCommitIndex() + 1)));
    }).toList();

    assertThat(responses.getLast()).matches(StateSizeTest::isLimitExceeded);
    assertThat(getBudget(nodeE).getUsedBytes()).isLessThan(getBudget(nodeE).getLimitBytes() * 5 / 4);
    assertThat(nodeE.findReplica(logId).orElseThrow().remembersToken(firstToken)).isTrue();
    assertThat(commitOrRefuse(new PolicyCommand.Trim(0))).matches(response -> !isLimitExceeded(response));
  }

  @Test
  void delaysCommandsWhileTheirDecisionsOutpaceTheSealingOfPages() {
    List<String> names = List.of("a", "b", "c", "d");
    names.forEach(name -> commitCommand(new ConsumerCommand.RegisterConsumer(name, 0, false, "", "", Optional.empty(),
        RecordFilter.ALL, 1024, false)));
    Stream.<Command>concat(names.stream().map(name -> new ConsumerCommand.EvictConsumer(name, "test")),
        names.stream().map(ConsumerCommand.UnregisterConsumer::new)).map(command -> sendCommand(nodeA, command))
        .toList().forEach(cluster::awaitResult);

    assertThat(commitOrRefuse(new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", "5"))))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED));
    openSession();
    updateSettings(Map.of("snapshots-per-kind", "5"));
  }

  @Test
  void expectedToFailKeepsAFollowerWithASmallerHeapWithinItsBudget() {
    nodeE.setResourceLimits(new ResourceLimits(HEAP_BYTES, Long.MAX_VALUE, Long.MAX_VALUE));
    restartNode(nodeE);
    cluster.runFor(OBSERVATION_TIME);
    IntStream.range(0, 20).forEach(_ -> openSessions("operator", Collections.nCopies(100, "")));

    StateBudget budget = getBudget(nodeE);
    assertThatThrownBy(() -> assertThat(budget.getUsedBytes()).isLessThan(2 * budget.getLimitBytes()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void stopsNoFollowerThatHasTheHeapOfItsLeader() {
    IntStream.range(0, 20).forEach(round -> openSessions("operator",
        IntStream.range(0, 100).mapToObj(index -> "job-" + round + "-" + index).toList()));

    cluster.getMembers(logId)
        .forEach(node -> node.setResourceLimits(new ResourceLimits(HEAP_BYTES, Long.MAX_VALUE, Long.MAX_VALUE)));
    losePowerAndRestartAll();
    cluster.runFor(OBSERVATION_TIME);

    producer.appendRecord();
    cluster.awaitConvergence(logId);
    assertThat(getBudget(nodeE).getUsedBytes()).isGreaterThan(4 * getBudget(nodeE).getLimitBytes());
  }

  private Response commitOrRefuse(Command command) {
    return cluster.awaitResult(sendCommand(cluster.awaitLeader(logId), command));
  }

  private static boolean isLimitExceeded(Response response) {
    return response instanceof Failure failure && failure.code() == ErrorCode.LIMIT_EXCEEDED;
  }

  private static StateBudget getBudget(SimulatedNode node) {
    return node.getResources().getReplicationMemory().getStateBudget();
  }

  private void limitHeap() {
    cluster.getMembers(logId)
        .forEach(node -> node.setResourceLimits(new ResourceLimits(HEAP_BYTES, Long.MAX_VALUE, Long.MAX_VALUE)));
    cluster.getMembers(logId).forEach(this::restartNode);
    cluster.runFor(OBSERVATION_TIME);
    cluster.awaitConvergence(logId);
  }

  /** Returns once the replicas have measured the result. */
  private List<Response> openSessions(String actor, List<String> names) {
    SimulatedNode leader = cluster.awaitLeader(logId);
    long firstIndex = getCommittedLog().getCommitIndex() + 1;
    List<CompletableFuture<Response>> responses = names.stream().map(name -> sendRequest(leader,
        new LogRequest.Control(logId, ++lastToken, actor, new SessionCommand.OpenSession(name), firstIndex))).toList();
    List<Response> results = responses.stream().map(cluster::awaitResult).toList();
    cluster.runFor(Duration.ofMillis(400));
    return results;
  }
}
