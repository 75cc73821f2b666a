package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRange;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.network.MessageRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest extends Scenario {
  /** A held message reaches a restarted node only after its sender has connected again. */
  private static final Duration RECONNECT_TIME = ofSeconds(1);

  @Test
  void electsNoStaleCandidateWithVoteOfEmptiedReplica() {
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    nodeC.eraseDisk();
    filter.isolateNodes(nodeA, nodeB);
    startNode(nodeC);

    assertNoneIsElected(nodeC, nodeD, nodeE);
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.LOST);
  }

  /**
   * The first execution in journal/decisions/03-restart-rules.md: only the unreachable nodes know that a record is
   * missing.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsNoStaleCandidateWithVoteOfRolledBackReplica(boolean rebooted) {
    SimulatedFileSystem.Image oldDisk = nodeC.getFileSystem().copyImage();
    filter.isolateNodes(nodeD, nodeE);
    producer.appendRecord();
    if (rebooted) {
      nodeC.losePower();
    }
    nodeC.restoreDisk(oldDisk);
    filter.isolateNodes(nodeA, nodeB);
    startNode(nodeC);

    assertNoneIsElected(nodeC, nodeD, nodeE);
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
  }

  /**
   * The second execution in journal/decisions/03-restart-rules.md: all logs are equal, and only a vote is forgotten.
   */
  @Test
  void electsNoSecondLeaderOfTermWithForgottenVote() {
    SimulatedFileSystem.Image diskBeforeVote = nodeA.getFileSystem().copyImage();
    filter.holdMessages(ConsensusMessage.AppendEntries.class, _ -> true);
    filter.isolateNodes(nodeD, nodeE);
    restartNode(nodeA);
    electLeader(nodeB);

    nodeA.restoreDisk(diskBeforeVote);
    filter.isolateNodes(nodeB, nodeC);
    filter.allowCampaignsOnlyBy(nodeD);
    List.of(nodeA, nodeC, nodeE).forEach(this::restartNode);

    assertNoneIsElected(nodeA, nodeD, nodeE);
    assertThat(getStatus(nodeA).term()).isLessThan(getStatus(nodeB).term());
  }

  @Test
  void ignoresVoteRequestThatWasAddressedToEarlierProcess() {
    MessageRule request = filter.holdMessagesTo(nodeC, ConsensusMessage.VoteRequest.class);
    MessageRule votes = filter.holdMessagesFrom(nodeC, ConsensusMessage.Vote.class);
    filter.holdMessagesTo(nodeC, ConsensusMessage.FromLeader.class);
    nodeA.kill();
    electLeader(nodeB);
    restartNode(nodeC);
    cluster.runFor(RECONNECT_TIME);

    request.deliverMessages();
    cluster.runFor(ofMillis(100));

    assertThat(getStatus(nodeC).term()).isEqualTo(getStatus(nodeB).term());
    assertThat(votes.getMatchCount()).isZero();
  }

  @Test
  void doesNotCountRecoveringReplicaTowardCommit() {
    filter.isolateNodes(nodeD, nodeE);
    filter.allowCampaignsOnlyBy(nodeA);
    nodeC.losePower();
    startNode(nodeC);

    CompletableFuture<Long> append = producer.startAppend();
    runUntil("the record on the recovering replica's disk", () -> getStatus(nodeC).durableOffset() == 1);
    cluster.runFor(OBSERVATION_TIME);

    assertThat(append).isNotDone();
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
  }

  /** Finding 1 in journal/decisions/06-spin-model.md. */
  @Test
  void forgetsCommitPointWhoseTermWasNotDurableAtCrash() {
    long sessionId = openSession();
    cluster.awaitConvergence(logId);
    long firstTerm = getStatus(nodeA).term();
    filter.isolateNodes(nodeA, nodeB);
    sendBatch(nodeA, sessionId, 0, 100);
    // Before the record arrives, an operation of the disk belongs to another file.
    runUntil("the arrival of the record", () -> getRaft(nodeB).getTail().getEndOffset() == 1);
    long operationCount = nodeB.getFileSystem().getOperationCount();
    runUntil("the write of the record", () -> nodeB.getFileSystem().getOperationCount() > operationCount);
    nodeB.stallDisk();
    MessageRule olderAppends = filter.holdMessagesFrom(nodeC, ConsensusMessage.AppendEntries.class);
    filter.holdMessagesTo(nodeB, ConsensusMessage.VoteRequest.class);
    filter.holdMessagesFrom(nodeC, ConsensusMessage.Heartbeat.class);
    filter.isolateNodes(nodeA);
    electLeader(nodeC);
    filter.isolateNodes(nodeC);
    electLeader(nodeA);
    runUntil("the commit point in memory", () -> getStatus(nodeB).visibleOffset() == 1);

    nodeB.reportFinishedDiskWork();
    runUntil("the completion of the first flush", () -> getStatus(nodeB).durableOffset() == 1);
    filter.isolateGroups(List.of(List.of(nodeB), List.of(nodeC)));
    nodeB.kill();
    nodeB.resumeDisk();
    startNode(nodeB);
    cluster.runFor(RECONNECT_TIME);

    assertThat(getStatus(nodeB)).extracting(ReplicaStatus::state, ReplicaStatus::term, ReplicaStatus::visibleOffset)
        .containsExactly(ReplicaStatus.State.ACTIVE, firstTerm, 0L);
    olderAppends.deliverMessages();
    runUntil("the older leader's truncation", () -> getStatus(nodeB).durableOffset() == 0);
  }

  /** Finding 2 in journal/decisions/06-spin-model.md. */
  @Test
  void dropsVoteThatWaitedForDiskUntilReplicaBecameActive() {
    long firstTerm = getStatus(nodeA).term();
    filter.isolateNodes(nodeC, nodeD);
    filter.allowCampaignsOnlyBy(nodeD);
    nodeC.eraseDisk();
    startNode(nodeC);
    nodeC.stallDisk();
    // The candidate learns the new nonce from the replies to its pre-votes.
    cluster.runFor(ofSeconds(1));
    MessageRule lateVotes = filter.holdMessagesFrom(nodeC, ConsensusMessage.Vote.class);
    filter.holdMessagesTo(nodeD, ConsensusMessage.Vote.class);
    filter.holdMessages(ConsensusMessage.VoteRequest.class,
        frame -> frame.senderId() == nodeB.getNodeId() && frame.receiverId() == nodeC.getNodeId());
    filter.isolateNodes(nodeA);
    runUntil("the vote request", () -> getStatus(nodeC).term() > firstTerm);
    electLeader(nodeB);
    producer.appendRecord();
    runUntil("the rejoin entry in memory", () -> getStatus(nodeC).visibleOffset() == 1);

    nodeC.resumeDisk();
    runUntil("the activation", () -> nodeC.isActive(logId));

    assertThat(lateVotes.getMatchCount()).isZero();
  }

  @Test
  void resumesWhenOneOfThreeKilledNodesRestarts() {
    producer.appendRecord();
    List.of(nodeA, nodeB, nodeC).forEach(SimulatedNode::kill);
    CompletableFuture<Long> append = producer.startAppend();
    assertNoneIsElected(nodeD, nodeE);

    startNode(nodeC);

    assertThat(nodeC.isActive(logId)).isTrue();
    assertThat(cluster.awaitResult(append)).isEqualTo(1);
  }

  @Test
  void resumesLogThatWasCreatedWhileTwoNodesWereDown() {
    cluster.runFor(RECONNECT_TIME);
    List.of(nodeD, nodeE).forEach(SimulatedNode::kill);
    cluster.runFor(OBSERVATION_TIME);
    Response.LogLocation newLog = cluster.awaitResult(client.getAsyncClient().createLog("payments", Map.of(), TIMEOUT));
    Producer newProducer = new Producer(cluster, client, newLog);
    newProducer.appendRecord();
    cluster.runFor(RECONNECT_TIME);

    nodeA.kill();
    nodeD.start();
    nodeE.start();

    assertThat(cluster.awaitResult(newProducer.startAppend())).isEqualTo(1);
  }

  @Test
  void foundsNoReplicaAgainAfterItsDiskIsEmptied() {
    filter.isolateNodes(nodeC);
    nodeC.eraseDisk();
    startNode(nodeC);
    nodeC.eraseDisk();

    startNode(nodeC);

    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.LOST);
  }

  @Test
  void waitsForMissingNodeAfterThreeRebootsUntilOperatorTrustsDisks() {
    producer.appendRecord();
    List<SimulatedNode> rebooted = List.of(nodeA, nodeB, nodeC);
    nodeD.kill();
    rebooted.forEach(SimulatedNode::losePower);
    rebooted.forEach(this::startNode);
    CompletableFuture<Long> append = producer.startAppend();

    assertNoneIsElected(nodeA, nodeB, nodeC, nodeE);
    assertThat(rebooted).allSatisfy(node -> assertThat(getStatus(node).waitingFor())
        .contains("nodes [" + nodeD.getNodeId() + "] do not answer", "tidemark log trust-disks orders"));

    List<SimulatedNode> trusted = List.of(nodeA, nodeB);
    trusted.forEach(node -> callNode(node, new ReplicaRequest.TrustDisk(logId, "alice", "the rack lost power")));

    long offset = cluster.awaitResult(append);
    runUntil("the decision records", () -> getCommittedLog().getDecisions().size() == trusted.size() + 1);
    LostRange range =
        cluster.awaitLeader(logId).findReplica(logId).orElseThrow().getRetention().getLostRanges().ranges().getFirst();
    assertThat(List.of(range.fromOffset(), range.toOffset())).containsExactly(1L, offset);
    List<Decision> trustDecisions =
        getCommittedLog().getDecisions().stream().filter(other -> other.decisionId() != range.decisionId()).toList();
    assertThat(trustDecisions).allSatisfy(decision -> {
      assertThat(decision.type()).isEqualTo(Decision.Type.DISK_TRUSTED);
      assertThat(decision.actor()).isEqualTo("alice");
      assertThat(decision.reason()).contains("the rack lost power");
    });
  }

  @Test
  void keepsTrustThroughRestartOnlyOnceItIsRecorded() {
    LogRequest trust = new ReplicaRequest.TrustDisk(logId, "alice", "the host lost power");
    filter.isolateNodes(nodeC);
    nodeC.losePower();
    startNode(nodeC);
    cluster.getNetwork().resetConnections(client.getHostId(), nodeC.getNodeId());
    cluster.runFor(RECONNECT_TIME);
    MessageRule decisionRecord = cluster.getNetwork()
        .addRule(frame -> frame.message() instanceof LogRequest.Control control
            && control.command() instanceof PolicyCommand.RecordTrustedDisk);
    callNode(nodeC, trust);
    runUntil("the attempt to record the decision", () -> decisionRecord.getMatchCount() > 0);

    restartNode(nodeC);
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);

    decisionRecord.remove();
    cluster.runFor(RECONNECT_TIME);
    callNode(nodeC, trust);
    cluster.runFor(OBSERVATION_TIME);
    restartNode(nodeC);
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.ACTIVE);
    assertThat(getCommittedLog().getDecisions()).extracting(Decision::type).containsExactly(Decision.Type.DISK_TRUSTED);
  }

  @Test
  void doesNotTrustDiskOfReplicaThatIsRejoiningLeader() {
    filter.holdMessagesTo(nodeC, ConsensusMessage.AppendEntries.class);
    nodeC.losePower();
    startNode(nodeC);
    cluster.getNetwork().resetConnections(client.getHostId(), nodeC.getNodeId());
    cluster.runFor(RECONNECT_TIME);
    runUntil("contact with the leader", () -> getStatus(nodeC).leaderId() != 0);

    Response response = callNode(nodeC, new ReplicaRequest.TrustDisk(logId, "alice", "the replica is slow"));

    assertThat(response).isInstanceOfSatisfying(StatusResponse.ReplicaReport.class,
        report -> assertThat(report.status().state()).isEqualTo(ReplicaStatus.State.RECOVERING));
  }

  @Test
  void reportsReplicaAsRecoveringUntilItHoldsSnapshotsAfterUnanimousElection() {
    cluster.awaitResult(client.uploadSnapshot(log, 0, "ledger", new byte[1000]));
    MessageRule chunkReads =
        cluster.getNetwork().addRule(frame -> frame.message() instanceof SnapshotRequest.ReadBlobChunk);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    nodeC.eraseDisk();
    cluster.getNodes().forEach(SimulatedNode::start);
    runUntil("the activation", () -> nodeC.isActive(logId));
    cluster.runFor(ofSeconds(1));

    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
    assertThat(getStatus(nodeC).waitingFor()).contains("stored snapshots");
    restartNode(nodeC);
    cluster.runFor(ofSeconds(1));
    assertThat(getStatus(nodeC).state()).isEqualTo(ReplicaStatus.State.RECOVERING);

    chunkReads.remove();
    runUntil("the end of the recovery", () -> getStatus(nodeC).waitingFor().isEmpty());
    assertThat(nodeC.holdsBlobs(getCommittedLog())).isTrue();
  }

  /** It watches the metadata log, because emptied nodes learn of other logs only from that one. */
  @Test
  void electsNoLeaderWhenThreeDisksAreEmptied() {
    List<SimulatedNode> emptied = List.of(nodeA, nodeB, nodeC);
    List<SimulatedFileSystem.Image> disks = emptied.stream().map(node -> node.getFileSystem().copyImage()).toList();
    emptied.forEach(SimulatedNode::eraseDisk);
    emptied.forEach(SimulatedNode::start);

    cluster.runFor(OBSERVATION_TIME);

    assertThat(cluster.findLeader(LogDescriptor.METADATA_LOG_ID)).isEmpty();
    for (int index = 0; index < emptied.size(); index++) {
      emptied.get(index).restoreDisk(disks.get(index));
    }
  }
}
