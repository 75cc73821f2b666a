package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A log without appends sends no heartbeats of its own, and still replaces its leader and serves its readers. */
class IdleLogTest extends Scenario {
  private static final Duration FAILOVER_LIMIT = ofSeconds(2);

  private long consensusMessageCount;

  @BeforeEach
  void appendAndFallAsleep() {
    cluster.getNetwork().addObserver(frame -> {
      if (frame.findConsensusBody(logId, ConsensusMessage.class).isPresent()) {
        consensusMessageCount++;
      }
    });
    producer.appendRecord();
    assertFallsAsleep();
  }

  @Test
  void addsNoPeriodicTasksForFurtherIdleLogs() {
    int logCount = 20;
    long baseStepCount = countIdleSteps();

    for (int index = 0; index < logCount; index++) {
      cluster.awaitConvergence(cluster.createLog("idle-" + index, Map.of("max-bytes", "4MiB")).logId());
    }

    // Ten ticks per second would add 100 steps or more for each of the five replicas of a log.
    assertThat(countIdleSteps() - baseStepCount).isLessThan(10 * 5 * logCount);
  }

  @Test
  void answersWaitingRequestAtItsDeadlineWithoutWaking() {
    cluster.runFor(ofSeconds(5));
    long startNanos = cluster.getScheduler().getNowNanos();

    callNode(nodeB, new ReplicaRequest.DescribeReplica(logId, getStatus(nodeB).term(), 750, 0));

    assertThat(Duration.ofNanos(cluster.getScheduler().getNowNanos() - startNanos))
        .isBetween(ofMillis(750), ofMillis(850).plus(NORMAL_LATENCY));
    assertThat(consensusMessageCount).isZero();
  }

  @Test
  void runsNoPeriodicTasksBeforeDeadline() {
    List<Long> logIds = IntStream.range(0, 20)
        .mapToObj(index -> cluster.createLog("idle-" + index, Map.of("max-bytes", "4MiB")).logId()).toList();
    logIds.forEach(cluster::awaitConvergence);
    long baseStepCount = countStepsOfStatusRequests(logIds, 0);

    // Ten timers per second, each with a turn, would add 20 steps for each of the four followers of a log.
    assertThat(countStepsOfStatusRequests(logIds, 1000) - baseStepCount).isLessThan(10 * 4 * logIds.size());
  }

  @Test
  void appendsWithoutDelayAndSleepsAgain() {
    producer.awaitAcknowledgements();

    producer.appendRecord();

    assertThat(producer.awaitAcknowledgements()).isLessThan(NORMAL_LATENCY);
    assertFallsAsleep();
  }

  @Test
  void sendsNoRoundsOfHeartbeatsAfterIsolatedEntry() {
    for (int entryIndex = 0; entryIndex < 10; entryIndex++) {
      producer.appendRecord();
      cluster.runFor(ofSeconds(1));
    }

    // Each follower gets the entry, reports it and gets the commit point. A round is due for each 50 ms spent awake.
    assertThat(consensusMessageCount).isBetween(10 * 3 * 4L, 10 * 3 * 4L + 2 * 2 * 4);
  }

  @Test
  void staysAsleepWhileMajorityIsUp() {
    nodeD.pause();
    nodeE.pause();

    cluster.runFor(OBSERVATION_TIME);

    assertThat(consensusMessageCount).isZero();
    assertThat(getRaft(nodeA).getLeader().getFollowers()).filteredOn(FollowerStatus::responsive)
        .extracting(FollowerStatus::nodeId).containsExactly(nodeB.getNodeId(), nodeC.getNodeId());

    nodeC.pause();
    cluster.runUntil("the end of the leadership", () -> !isLeader(nodeA), FAILOVER_LIMIT);
  }

  @Test
  void sleepsWhileFollowerIsProbedAndUpdatesItOnceItAnswers() {
    MessageRule lostEntries = filter.holdMessagesTo(nodeE, ConsensusMessage.FromLeader.class);
    nodeE.pause();
    long offset = producer.appendRecord();
    cluster.runFor(ofMillis(200));
    consensusMessageCount = 0;
    cluster.runFor(ofMillis(200));
    assertThat(consensusMessageCount).isZero();

    lostEntries.remove();
    nodeE.resume();

    cluster.runUntil("the entry on node E", () -> getStatus(nodeE).visibleOffset() > offset, ofMillis(300));
  }

  @Test
  void sendsNoReceiptsForRegularHeartbeats() {
    List<Message> messages = new ArrayList<>();
    cluster.getNetwork().addObserver(frame -> {
      if (frame.senderId() == nodeB.getNodeId() && frame.receiverId() == nodeA.getNodeId() && frame.requestId() == 0) {
        messages.add(frame.message());
      }
    });

    cluster.runFor(ofSeconds(8));

    assertThat(messages).hasSizeBetween(9, 11).hasOnlyElementsOfType(PeerMessage.NodeHeartbeat.class);
  }

  @Test
  void replacesPausedLeaderWithoutWaitingForHeartbeatWhenClientWaits() {
    AtomicBoolean heartbeatSent = new AtomicBoolean();
    cluster.getNetwork().addObserver(frame -> heartbeatSent.compareAndSet(false,
        frame.senderId() == nodeA.getNodeId() && frame.message() instanceof PeerMessage.NodeHeartbeat));
    runUntil("a heartbeat of the leader's node", heartbeatSent::get);
    cluster.runFor(ofMillis(10));
    nodeA.pause();

    producer.appendRecord();

    awaitOtherLeader(ofMillis(900));
  }

  @Test
  void keepsLeaderThatPausesForLessThanProbeTimeout() {
    long term = getStatus(nodeA).term();

    for (int pauseIndex = 0; pauseIndex < 8; pauseIndex++) {
      nodeA.pause();
      cluster.runFor(ofMillis(450));
      nodeA.resume();
      cluster.runFor(ofMillis(1250));
    }

    assertThat(getStatus(nodeB).term()).isEqualTo(term);
  }

  @Test
  void reportsNoAppendRateAndAMissingVoterInItsMetricsWithoutWaking() {
    producer.appendRecord();
    nodeB.kill();
    cluster.runFor(ofSeconds(15));
    long messageCount = consensusMessageCount;

    var view = nodeA.findSample(logId).orElseThrow().leaderView().orElseThrow();
    cluster.runFor(ofSeconds(1));

    assertThat(view.retention().appendBytesPerSecond()).isZero();
    assertThat(view.retention().millisUntilRefusal()).isEmpty();
    assertThat(view.healthyVoterCount()).isEqualTo(4);
    assertThat(consensusMessageCount).isEqualTo(messageCount);
  }

  @Test
  void replacesKilledLeaderWithoutWaitingForTimeout() {
    nodeA.kill();

    awaitOtherLeader(ofMillis(200));
    assertFallsAsleep();
  }

  @Test
  void electsLeaderInOneTermWhenPreVotesCross() {
    long term = getStatus(nodeA).term();
    Set<Integer> candidateIds = new HashSet<>();
    MessageRule preVotes = filter.holdMessages(ConsensusMessage.PreVoteRequest.class, frame -> {
      candidateIds.add(frame.senderId());
      return true;
    });
    MessageRule voteRequests = filter.holdMessages(ConsensusMessage.VoteRequest.class, _ -> true);
    nodeB.kill();
    nodeA.kill();
    runUntil("a round of each of the three voters", () -> candidateIds.size() == 3);

    preVotes.remove();
    preVotes.deliverMessages();
    cluster.runFor(ofMillis(5));
    voteRequests.remove();
    voteRequests.deliverMessages();

    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
  }

  @Test
  void replacesPausedLeader() {
    nodeA.pause();

    awaitOtherLeader(FAILOVER_LIMIT);
    nodeA.resume();
    runUntil("the end of the old leadership", () -> !isLeader(nodeA));
  }

  @Test
  void replacesLeaderOfRackThatLosesPower() {
    nodeA.losePower();
    nodeB.losePower();

    awaitOtherLeader(FAILOVER_LIMIT);
    assertFallsAsleep();
  }

  @Test
  void replacesLeaderThatHearsNobody() {
    List.of(nodeB, nodeC, nodeD, nodeE)
        .forEach(node -> cluster.getNetwork().cutLink(node.getNodeId(), nodeA.getNodeId()));

    awaitOtherLeader(FAILOVER_LIMIT);
  }

  @Test
  void electsLeaderWhenLeaderRestartsWithinTimeout() {
    long term = getStatus(nodeA).term();
    filter.allowCampaignsOnlyBy(nodeB);

    nodeA.losePower();
    nodeA.start();

    cluster.runUntil("an election", () -> getStatus(nodeB).term() > term, FAILOVER_LIMIT);
  }

  @Test
  void replacesLeaderThatStepsDownWhileItsNodeStaysUp() {
    long term = getStatus(nodeA).term();
    // The leader's own connections stay healthy, so only its announcement can wake the followers.
    filter.holdMessagesTo(nodeA, ConsensusMessage.Progress.class);
    filter.allowCampaignsOnlyBy(nodeB);

    sendRequest(nodeA, new LogRequest.Inspect(logId, new Query.GetOffsets()));

    cluster.runUntil("an election", () -> getStatus(nodeB).term() > term, FAILOVER_LIMIT);
  }

  @Test
  void isolatedLeaderStepsDown() {
    cluster.isolateNodes(List.of(nodeA));

    cluster.runUntil("the end of the old leadership", () -> !isLeader(nodeA), FAILOVER_LIMIT.plusSeconds(1));
  }

  @Test
  void updatesFollowerThatReturnsWithEmptyDisk() {
    nodeE.kill();
    nodeE.eraseDisk();
    producer.appendRecord();
    assertFallsAsleep();

    nodeE.start();

    runUntil("the rejoin", () -> nodeE.isActive(logId));
    assertFallsAsleep();
  }

  @Test
  void keepsIdleSubscriptionOnItsReplica() {
    TailReader reader = new TailReader(this, 0);
    reader.awaitEndOfLog();
    cluster.runFor(ofSeconds(10));

    long offset = producer.appendRecord();

    cluster.runUntil("the delivery", () -> reader.nextOffset > offset, NORMAL_LATENCY);
    assertThat(reader.subscribeCount).isOne();
  }

  @Test
  void movesIdleSubscriptionAwayFromIsolatedReplica() {
    TailReader reader = new TailReader(this, 0);
    SimulatedNode replica = reader.awaitServingNode();
    assertFallsAsleep();

    cluster.getNodes().forEach(node -> cluster.getNetwork().cutLink(node.getNodeId(), replica.getNodeId()));
    long offset = producer.appendRecord();

    cluster.runUntil("the delivery", () -> reader.nextOffset > offset, FAILOVER_LIMIT.plusSeconds(1));
  }

  /** Sends one request to each replica of {@code logIds}. A follower answers after {@code maxWaitMillis}. */
  private long countStepsOfStatusRequests(List<Long> logIds, int maxWaitMillis) {
    cluster.runFor(ofSeconds(20));
    long firstStepCount = cluster.getScheduler().getStepCount();
    var responses = logIds.stream().map(id -> new ReplicaRequest.DescribeReplica(id, Long.MAX_VALUE, maxWaitMillis, 0))
        .flatMap(request -> cluster.getNodes().stream().map(node -> sendRequest(node, request))).toList();
    cluster.runFor(ofSeconds(2));
    assertThat(responses).allSatisfy(response -> assertThat(response).isCompleted());
    return cluster.getScheduler().getStepCount() - firstStepCount;
  }

  private long countIdleSteps() {
    cluster.runFor(ofSeconds(20));
    long firstStepCount = cluster.getScheduler().getStepCount();
    cluster.runFor(ofSeconds(10));
    return cluster.getScheduler().getStepCount() - firstStepCount;
  }

  private void awaitOtherLeader(Duration limit) {
    cluster.runUntil("another leader", () -> Stream.of(nodeB, nodeC, nodeD, nodeE).anyMatch(this::isLeader), limit);
  }

  private void assertFallsAsleep() {
    cluster.runFor(ofSeconds(2));
    consensusMessageCount = 0;
    cluster.runFor(ofSeconds(2));
    assertThat(consensusMessageCount).as("messages of the idle log").isZero();
  }
}
