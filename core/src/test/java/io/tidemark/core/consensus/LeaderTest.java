package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.leadership.LeadershipReason;
import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The replica leads term 2. Its log has two entries of term 1, and the first entry of term 2. */
class LeaderTest extends ReplicaFixture {
  LeaderTest() {
    followWithEntries(1, 1);
    becomeLeader();
  }

  @Test
  void commitsEntriesOfAnEarlierTermOnlyWithOneOfItsOwn() {
    List.of(2, 3, 4)
        .forEach(nodeId -> assertThat(receiveMessage(nodeId, 2, createProgress(3, createPosition(2, 1), 1))).isEmpty());

    assertThat(reportDurable(2, 3)).isEmpty();
    assertThat(reportDurable(3, 3)).containsExactly("apply 1", "apply 2", "apply 3", "to 2,3,4: term=2 commit=3");
  }

  @Test
  void sendsEntriesBesideItsOwnFlushWithoutWaitingForReplies() {
    commitTermStart();

    assertThat(appendEntry(0))
        .containsExactly("append 4@2 DATA", "flush", "to 2,3,4,5: term=2 append previous=3@2 commit=3 entries=[4]");
    assertThat(appendEntry(0))
        .containsExactly("append 5@2 DATA", "flush", "to 2,3,4,5: term=2 append previous=4@2 commit=3 entries=[5]");
  }

  @Test
  void commitsOnThreeFollowersWhileItsOwnFlushStalls() {
    commitTermStart();
    appendEntry(0);

    assertThat(reportDurable(2, 4)).isEmpty();
    assertThat(reportDurable(3, 4)).isEmpty();
    assertThat(reportDurable(4, 4)).containsExactly("apply 4", "to 2,3,4,5: term=2 commit=4");
  }

  @Test
  void requestsATurnOnlyForTheReportThatCommitsWhileItCoalesces() {
    commitTermStart();
    host.coalescing = true;
    appendEntry(0);
    completeFlush();

    List<Boolean> requests = Stream.of(2, 3, 4, 5).map(nodeId -> {
      raft.onMessage(nodeId,
          createActiveEnvelope(nodeId, 2, new ConsensusMessage.Progress(4, createPosition(4, 2), 1, true)), List.of());
      boolean isRequested = host.takeDrainRequest();
      drainReplica();
      return isRequested;
    }).toList();

    assertThat(requests).containsExactly(false, true, false, false);
    assertThat(raft.getWatermarks().getVisible().getIndex()).isEqualTo(4);
  }

  @Test
  void requestsATurnForItsOwnFlushOnlyIfThatCommitsWhileItCoalesces() {
    commitTermStart();
    host.coalescing = true;
    appendEntry(0);
    appendEntry(0);

    storage.completeOldestFlush();
    assertThat(host.takeDrainRequest()).isFalse();

    List.of(2, 3).forEach(nodeId -> receiveMessage(nodeId, 2, createProgress(5, createPosition(5, 2), 1)));
    storage.completeOldestFlush();
    assertThat(host.takeDrainRequest()).isTrue();
  }

  @Test
  void countsNoReceivedEntryAsDurable() {
    commitTermStart();
    appendEntry(0);
    completeFlush();

    List.of(2, 3, 4, 5)
        .forEach(nodeId -> assertThat(receiveMessage(nodeId, 2, createProgress(4, createPosition(3, 2), 1))).isEmpty());
  }

  @Test
  void probesAfterARejectionAndThenStreamsFromTheMatch() {
    var rejection = new ConsensusMessage.AppendRejected(2, 1, 1, 0);

    assertThat(receiveMessage(2, 2, rejection)).containsExactly("to 2: term=2 append previous=1@1 commit=0");
    assertThat(receiveMessage(2, 2, rejection)).isEmpty();
    assertThat(receiveMessage(2, 2, createProgress(1, createPosition(1, 1), 1)))
        .containsExactly("to 2: term=2 append previous=1@1 commit=0 entries=[2, 3]");
  }

  @Test
  void testsForLostEntriesWhenAFollowerMakesNoProgress() {
    commitTermStart();
    appendEntry(0);
    advanceTime(HEARTBEAT_INTERVAL);

    assertThat(reportDurable(2, 3)).containsExactly("to 2: term=2 append previous=4@2 commit=3");
  }

  @Test
  void stopsSendingToAFollowerWithTooManyUnflushedBytes() {
    commitTermStart();
    appendEntry(MAX_UNFLUSHED_BYTES);
    completeFlush();
    List.of(2, 3, 4).forEach(nodeId -> reportDurable(nodeId, 4));

    assertThat(appendEntry(0)).endsWith("flush", "to 2,3,4: term=2 append previous=4@2 commit=4 entries=[5]");
    assertThat(reportDurable(5, 4)).containsExactly("to 5: term=2 append previous=4@2 commit=4 entries=[5]");
  }

  @Test
  void answersReadIndexOnlyAfterAMajorityHasConfirmedALaterRound() {
    commitTermStart();

    assertThat(receiveMessage(5, 2, new ConsensusMessage.ReadIndexRequest(8)))
        .containsExactly("to 2,3,4,5: term=2 heartbeat round=2 commit=3");
    assertThat(receiveMessage(2, 2, createProgress(3, createPosition(3, 2), 2))).isEmpty();
    assertThat(receiveMessage(3, 2, createProgress(3, createPosition(3, 2), 1))).isEmpty();
    assertThat(receiveMessage(3, 2, createProgress(3, createPosition(3, 2), 2)))
        .containsExactly("to 5: term=2 read-index=3 id=8");
  }

  @Test
  void stepsDownAfterTwoElectionTimeoutsWithoutAMajority() {
    commitTermStart();

    for (int round = 2; round <= 2 * ELECTION_TIMEOUT.dividedBy(HEARTBEAT_INTERVAL); round++) {
      assertThat(advanceTime(HEARTBEAT_INTERVAL))
          .containsExactly("to 2,3,4,5: term=2 heartbeat round=" + round + " commit=3");
      receiveMessage(2, 2, createProgress(3, createPosition(3, 2), round));
    }
    assertThat(advanceTime(HEARTBEAT_INTERVAL)).containsExactly("STEPPED_DOWN");
  }

  @Test
  void stepsDownForAHigherTermButNotForItsPreVote() {
    commitTermStart();

    assertThat(receiveMessage(2, 3, new ConsensusMessage.PreVoteRequest(1, 9, 3, false)))
        .containsExactly("to 2: term=2 pre-vote refused", "to 2,3,4,5: term=2 heartbeat round=2 commit=3");
    assertThat(receiveMessage(2, 3, new ConsensusMessage.StaleTerm()))
        .containsExactly("STEPPED_DOWN", "save term=3", "flush");
  }

  @Test
  void appendsOneRejoinEntryForARecoveringFollowerAndDoesNotCountIt() {
    reportDurable(2, 3);
    ConsensusMessage progress = createProgress(3, createPosition(3, 2), 1);

    assertThat(receiveFromRecoveringPeer(3, 2, progress)).containsExactly("save term=2 voted activations=[3]",
        "append 4@2 REJOIN", "flush", "to 2,3,4,5: term=2 append previous=3@2 commit=0 entries=[4]");
    assertThat(receiveFromRecoveringPeer(3, 2, progress)).isEmpty();
  }

  @Test
  void forgetsWhatAFollowerHadReportedBeforeItRestarted() {
    reportDurable(2, 3);
    receiveFromRecoveringPeer(2, 2, createProgress(0, LogPosition.START, 1));

    assertThat(reportDurable(3, 3)).isEmpty();
    assertThat(reportDurable(4, 3)).startsWith("apply 1", "apply 2", "apply 3");
  }

  @Test
  void handsOverOnlyOnceTheTargetHasEveryEntry() {
    commitTermStart();
    appendEntry(0);
    completeFlush();
    List.of(3, 4).forEach(nodeId -> reportDurable(nodeId, 4));

    raft.getLeadership().requestTransfer(LeadershipReason.OPERATOR, 2);

    assertThat(drainReplica()).isEmpty();
    assertThat(reportDurable(2, 4)).containsExactly("to 2: term=2 TimeoutNow");
  }

  private void commitTermStart() {
    List.of(2, 3, 4, 5).forEach(nodeId -> reportDurable(nodeId, 3));
  }

  private List<String> reportDurable(int nodeId, long index) {
    return receiveMessage(nodeId, 2, createProgress(index, createPosition(index, 2), 1));
  }

  private List<String> appendEntry(int payloadBytes) {
    Leader leader = raft.getLeader();
    leader.appendEntry(EntryType.DATA, false, 0, leader.allocateFrame(payloadBytes).writeZero(payloadBytes));
    return drainReplica();
  }
}
