package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.ReplicaEvent;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.simulation.cluster.SimulatedNode;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.network.Envelope;
import io.tidemark.simulation.network.MessageRule;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** F29: changes of the voters, with isolated leaders, changes of leader, and emptied and old disks. */
class MembershipTest extends MoveScenario {
  /** A founder that shares its rack with another, so that it and the four spares are placed 2-2-1. */
  private final SimulatedNode keptVoter = founders.stream()
      .filter(node -> founders.stream().anyMatch(other -> other != node && shareRack(node, other))).findFirst()
      .orElseThrow();
  private final List<SimulatedNode> leavingVoters = founders.stream().filter(node -> node != keptVoter).toList();
  /** Shares only {@code keptVoter} with the founders, so that the two sets have disjoint majorities. */
  private final List<SimulatedNode> distantVoters = Stream.concat(Stream.of(keptVoter), spares.stream()).toList();

  @Test
  void handsOverLeadershipAndRetiresReplicaWhenLeaderIsRemovedUnderLoad() {
    producer.appendSegments(3);
    long term = getStatus(nodeA).term();

    startMove(replaceVoters(nodeA));
    producer.appendFor(ofSeconds(1));
    cluster.awaitMoves(client);

    assertThat(producer.awaitAcknowledgements()).isLessThan(ofMillis(300));
    assertThat(getCommittedLog().getMembership().voters()).isEqualTo(listIds(replaceVoters(nodeA)));
    assertThat(getStatus(cluster.awaitLeader(logId)).term()).isEqualTo(term + 1);
    runUntil("the deletion of the files", () -> nodeA.getFileSystem().listFiles().stream()
        .noneMatch(file -> file.toString().startsWith(nodeA.getReplicaPath(logId).toString())));
    nodeA.losePower();
    nodeA.start();
    cluster.runFor(ofSeconds(1));
    assertThat(nodeA.storesReplica(logId)).isFalse();
  }

  @Test
  void learnerThatWasActiveIsNotLostAfterPowerLoss() {
    SimulatedNode learner = findSpareBeside(nodeE);
    startMove(replaceVoters(nodeE));
    runUntil("the activation of the learner", () -> learner.isActive(logId));

    learner.losePower();
    filter.isolateNodes(learner);
    startNode(learner);

    assertThat(getStatus(learner).state()).isEqualTo(ReplicaStatus.State.RECOVERING);
  }

  /** The kill follows the node's proof, at each step of the write that clears {@code lost} in its hard state. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void readdedVoterIsNotRolledBackAfterKillDuringActivation(int operationCount) {
    startMove(replaceVoters(nodeE));
    cluster.awaitMoves(client);
    runUntil("the deletion of the replica", () -> !nodeE.storesReplica(logId));
    startMove(founders);
    runUntil("the proof", () -> nodeE.findReplica(logId).filter(replica -> !replica.getRaft().isLost()).isPresent());

    nodeE.crashAfterDiskOperations(operationCount, false);
    runUntil("the kill", () -> !nodeE.isRunning());
    filter.isolateNodes(nodeE);
    startNode(nodeE);

    assertThat(getRaft(nodeE).isRolledBack() && !getRaft(nodeE).isLost()).as("rolled back but not lost").isFalse();
    assertThat(getStatus(nodeE).state()).isIn(ReplicaStatus.State.LOST, ReplicaStatus.State.ACTIVE);
  }

  @Test
  void commitsNothingOnIsolatedLeaderThatAddsNodes() {
    transferLeadership(keptVoter);
    filter.isolateGroups(List.of(distantVoters));
    filter.allowCampaignsOnlyBy(keptVoter);
    long commitIndex = getCommittedLog().getCommitIndex();

    startMove(distantVoters);
    CompletableFuture<Long> append = producer.startAppend();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(getRaft(keptVoter).getMembership().listMembers(Membership.Role.LEARNER)).isEqualTo(listIds(spares));
    assertThat(getCommittedLog().getCommitIndex()).isEqualTo(commitIndex);
    assertThat(append).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsNothingInJointMembershipWithOnlyOneMajority(boolean blocksOldVoters) {
    transferLeadership(keptVoter);
    List<Integer> blockedIds = listIds(blocksOldVoters ? leavingVoters : spares);
    filter.holdMessages(ConsensusMessage.AppendEntries.class,
        frame -> isJoint(keptVoter) && blockedIds.contains(frame.receiverId()));
    startMove(distantVoters);
    runUntil("the joint entry", () -> isJoint(keptVoter));

    CompletableFuture<Long> append = producer.startAppend();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(append).isNotDone();
    assertThat(getCommittedLog().getMembership().joint()).isFalse();
  }

  @Test
  void electsNoLeaderWithNewMajorityWhileOldMajorityCommitsWithoutJointEntry() {
    transferLeadership(keptVoter);
    MessageRule heldEntries = filter.holdMessages(ConsensusMessage.AppendEntries.class,
        frame -> frame.senderId() == keptVoter.getNodeId() && isJoint(keptVoter)
            && listIds(leavingVoters).contains(frame.receiverId()));
    startMove(distantVoters);
    runUntil("the joint entry on the new voters", () -> spares.stream().allMatch(this::isJoint));
    filter.isolateGroups(List.of(distantVoters));
    heldEntries.remove();

    assertNoneIsElected(spares.toArray(SimulatedNode[]::new));
    producer.appendRecord();

    assertThat(cluster.awaitLeader(logId)).isIn(leavingVoters);
    filter.removePartition();
    cluster.awaitMoves(client);
    assertThat(countEvents(ReplicaEvent.SUFFIX_TRUNCATED)).isPositive();
    assertThat(getCommittedLog().getMembership().voters()).isEqualTo(listIds(distantVoters));
  }

  @Test
  void keepsCommittingWithoutAnyOneRackDuringJointMembership() {
    holdJointMembership();

    for (SimulatedNode rackMember : cluster.getNodes().subList(0, 3)) {
      filter.isolateGroups(List.of(cluster.getNodes().stream().filter(node -> shareRack(node, rackMember)).toList()));
      producer.appendRecord();
      assertThat(getCommittedLog().getMembership().joint()).isTrue();
    }
  }

  @Test
  void finishesChangeAfterPowerLossOnAllNodesDuringJointMembership() {
    holdJointMembership();
    producer.appendRecord();
    long activationCount = countEvents(ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION);

    losePowerAndRestartAll();
    cluster.awaitMoves(client);

    assertThat(countEvents(ReplicaEvent.ACTIVE_BY_UNANIMOUS_ELECTION)).isGreaterThan(activationCount);
    assertThat(getCommittedLog().getMembership().voters()).isEqualTo(listIds(distantVoters));
  }

  @Test
  void keepsOldVotersUntilNewOnesHoldSnapshotPublishedDuringChange() {
    transferLeadership(keptVoter);
    MessageRule heldReports = filter.holdMessages(ConsensusMessage.ChangeProgress.class, _ -> true);
    startMove(distantVoters);
    runUntil("active learners", () -> spares.stream().allMatch(node -> node.isActive(logId)));
    MessageRule heldChunks = cluster.getNetwork()
        .addRule(frame -> frame.message() instanceof SnapshotRequest.ReadBlobChunk
            || frame.message() instanceof SnapshotRequest.CopySnapshotChunk
                && listIds(spares).contains(frame.receiverId()));
    cluster.awaitResult(client.uploadSnapshot(log, 0, "ledger", new byte[1000]));
    cluster.awaitConvergence(LogDescriptor.METADATA_LOG_ID);
    cluster.runFor(ofMillis(200));

    heldReports.remove();
    cluster.runFor(OBSERVATION_TIME);

    assertThat(getCommittedLog().getMembership().getVoterSets()).containsExactly(listIds(founders));
    assertThat(getStatus(keptVoter).membership().waitingFor()).contains("stored snapshots");
    heldChunks.remove();
  }

  @Test
  void reportsRemainingBytesAndCommitsWhileLearnerCannotCopy() {
    producer.appendSegments(4);
    SimulatedNode learner = findSpareBeside(nodeB);
    filter.holdMessagesTo(learner, ConsensusMessage.AppendEntries.class);
    startMove(replaceVoters(nodeB));
    cluster.runFor(ofSeconds(1));
    filter.isolateNodes(nodeC, nodeD);

    producer.appendRecord();

    MembershipStatus status = getStatus(nodeA).membership();
    assertThat(status.membership().getRole(learner.getNodeId())).isEqualTo(Membership.Role.LEARNER);
    assertThat(status.remainingBytes()).isEqualTo(getRaft(nodeA).getTail().bytePosition());
    assertThat(getStatus(learner).state()).isEqualTo(ReplicaStatus.State.LOST);
  }

  @Test
  void keepsMembershipThroughDeletionOfItsEntryInstallAndRestart() {
    startMove(replaceVoters(nodeB));
    filter.isolateNodes(nodeC);
    cluster.awaitMoves(client);
    Membership expected = getCommittedLog().getMembership();
    deleteExistingEntries();

    filter.removePartition();
    cluster.awaitConvergence(logId);
    losePowerAndRestartAll();
    cluster.awaitConvergence(logId);

    assertThat(countEvents(ReplicaEvent.CHECKPOINT_INSTALLED)).isPositive();
    assertThat(cluster.getMembers(logId)).extracting(node -> getRaft(node).getMembership()).containsOnly(expected);
  }

  /** Two voters missed the change, one has an old disk, and the two that were removed are back with empty replicas. */
  @Test
  void electsNoLeaderOfOutdatedMembershipWithVotesOfNodesThatWereAddedAgain() {
    SimulatedNode otherRemoved = founders.stream().filter(node -> !shareRack(node, nodeA)).findFirst().orElseThrow();
    List<SimulatedNode> removed = List.of(nodeA, otherRemoved);
    List<SimulatedNode> kept = founders.stream().filter(node -> !removed.contains(node)).toList();
    SimulatedNode restored = kept.getFirst();
    SimulatedFileSystem.Image oldDisk = restored.getFileSystem().copyImage();
    filter.isolateGroups(List.of(kept.subList(1, 3)));
    startMove(replaceVoters(nodeA, otherRemoved));
    cluster.awaitMoves(client);
    producer.appendRecord();

    restored.losePower();
    // The marker would show the rollback, which prevents the election by itself.
    restored.getMarkerStore().eraseMarker();
    restored.restoreDisk(oldDisk);
    filter.isolateGroups(List.of(founders));
    startNode(restored);
    startMove(List.of(), removed, List.of());
    runUntil("the new replicas", () -> removed.stream().allMatch(node -> node.findReplica(logId).isPresent()));

    assertThat(removed).extracting(node -> getStatus(node).state()).containsOnly(ReplicaStatus.State.LOST);
    assertNoneIsElected(founders.toArray(SimulatedNode[]::new));
  }

  /** Voters that forgot a vote for the learner could be activated by an election in which it took no part. */
  @Test
  void refusesEarlierCampaignOfNewVoterAfterVotingInElectionOfOldVoters() {
    SimulatedNode learner = findSpareBeside(nodeE);
    filter.holdMessages(ConsensusMessage.AppendEntries.class,
        frame -> isJoint(nodeA) && frame.receiverId() != learner.getNodeId());
    startMove(replaceVoters(nodeE));
    runUntil("the joint entry on the learner", () -> isJoint(learner));
    long laterTerm = getStatus(nodeA).term() + 2;
    nodeA.kill();
    filter.allowCampaignsOnlyBy(learner);
    Predicate<Envelope> isLateRequest = frame -> frame.receiverId() == nodeC.getNodeId() && hasTerm(frame, laterTerm);
    MessageRule lateRequest = filter.holdMessages(ConsensusMessage.VoteRequest.class, isLateRequest);
    filter.holdMessages(ConsensusMessage.VoteRequest.class,
        frame -> frame.senderId() == learner.getNodeId() && !isLateRequest.test(frame));
    runUntil("the second campaign of the learner", () -> lateRequest.getMatchCount() > 0);
    filter.isolateNodes(learner, nodeD);
    filter.holdMessagesTo(nodeC, ConsensusMessage.AppendEntries.class);
    electLeader(nodeB);
    assertThat(getStatus(nodeB).term()).isLessThan(laterTerm);

    filter.removePartition();
    MessageRule votes = filter.holdMessages(ConsensusMessage.Vote.class, frame -> hasTerm(frame, laterTerm));
    lateRequest.deliverMessages();
    cluster.runFor(NORMAL_LATENCY);

    assertThat(getStatus(nodeC).term()).isEqualTo(laterTerm);
    assertThat(votes.getMatchCount()).isZero();
  }

  @Test
  void refusesTargetThatOneRackCanStopAndIgnoresEarlierEpoch() {
    List<Integer> unsafeVoters = List.of(1, 2, 3, 4, 7);
    assertThat(callNode(nodeA, new ReplicaRequest.ChangeMembership(logId, 1000, unsafeVoters, List.of())))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.message()).contains("rack-1"));

    startMove(replaceVoters(nodeB));
    cluster.awaitMoves(client);
    Membership expected = getCommittedLog().getMembership();
    Response late = callNode(nodeA,
        new ReplicaRequest.ChangeMembership(logId, expected.epoch() - 1, listIds(founders), List.of()));
    Response conflicting = callNode(nodeA,
        new ReplicaRequest.ChangeMembership(logId, expected.epoch(), listIds(founders), List.of()));
    cluster.runFor(ofMillis(500));

    assertThat(late).isEqualTo(new StatusResponse.MembershipReport(MembershipStatus.of(expected)));
    assertThat(conflicting).isInstanceOf(Failure.class);
    assertThat(getRaft(nodeA).getMembership()).isEqualTo(expected);
  }

  /** Moves toward {@code distantVoters}, and keeps every leader from ending the joint membership. */
  private void holdJointMembership() {
    filter.holdMessages(ConsensusMessage.ChangeProgress.class, frame -> isJoint(cluster.getNode(frame.senderId())));
    startMove(distantVoters);
    runUntil("the joint membership", () -> getCommittedLog().getMembership().joint());
  }

  private static boolean hasTerm(Envelope frame, long term) {
    return frame.message() instanceof PeerMessage.Consensus consensus && consensus.term() == term;
  }
}
