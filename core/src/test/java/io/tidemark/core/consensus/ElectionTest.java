package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionTest extends ReplicaFixture {
  private static final LogPosition LAST = createPosition(2, 2);

  ElectionTest() {
    followWithEntries(1, 2);
  }

  @Test
  void startsPreVoteAtTheElectionTimeoutWithoutChangingItsTerm() {
    assertThat(advanceTime(ELECTION_TIMEOUT.minusNanos(1))).isEmpty();
    assertThat(advanceTime(Duration.ofNanos(1))).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }

  @Test
  void startsPreVoteWithinAHeartbeatIntervalOfTheLeadersDisconnection() {
    raft.onPeerDisconnected(3);
    assertThat(advanceTime(HEARTBEAT_INTERVAL)).isEmpty();
    raft.onPeerDisconnected(2);
    assertThat(advanceTime(HEARTBEAT_INTERVAL)).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }

  @Test
  void requestsVotesFromKnownRunsOnceAMajorityHasGrantedThePreVote() {
    advanceToDeadline();

    assertThat(receiveMessage(2, 2, createPreVoteGrant(false))).isEmpty();
    assertThat(receiveMessage(2, 2, createPreVoteGrant(false))).isEmpty();
    assertThat(receiveMessage(3, 2, createPreVoteGrant(false)))
        .containsExactly("save term=3 voted", "to 2,3: term=3 vote? last=2@2", "flush");
  }

  @Test
  void ignoresPreVotesOfAnEarlierRound() {
    advanceToDeadline();
    advanceToDeadline();

    assertThat(receiveMessage(2, 2, createPreVoteGrant(false))).isEmpty();
    assertThat(receiveMessage(3, 2, createPreVoteGrant(false))).isEmpty();
  }

  /** Node 1 has precedence in this log. Its repeated request ends the round of node 3 before that counts the grant. */
  @Test
  void interruptsTheRoundOfALaterCandidateOnlyDuringItsOwnEarlyRounds() {
    var request = new ConsensusMessage.PreVoteRequest(1, 2, 2, false);
    advanceToDeadline();
    for (int round = 1; round <= 8; round++) {
      assertThat(receiveMessage(3, 2, request))
          .containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2", "to 3: term=2 pre-vote granted");
    }
    assertThat(receiveMessage(3, 2, request)).containsExactly("to 3: term=2 pre-vote granted");
  }

  @Test
  void winsOnlyOnceItsOwnVoteIsDurable() {
    startCampaign();

    List.of(2, 3, 4).forEach(voterId -> assertThat(receiveMessage(voterId, 3, createVote())).isEmpty());
    assertThat(completeFlush()).startsWith("append 3@3 TERM_START", "ELECTED", "flush",
        "to 2: term=3 append previous=2@2 commit=0 entries=[3]", "to 2: term=3 heartbeat round=1 commit=0");
  }

  @Test
  void countsNoVoteTwiceNorOneForAnotherRunOrTerm() {
    startCampaign();
    completeFlush();
    var voteForOtherRun =
        new ConsensusMessage.Vote(nonce - 1, false, Optional.empty(), false, Optional.empty(), Optional.empty(),
            Optional.empty());

    assertThat(receiveMessage(2, 3, createVote())).isEmpty();
    assertThat(receiveMessage(2, 3, createVote())).isEmpty();
    assertThat(receiveMessage(3, 3, voteForOtherRun)).isEmpty();
    assertThat(receiveMessage(3, 2, createVote())).isEmpty();
    assertThat(receiveMessage(3, 3, createVote())).contains("ELECTED");
  }

  @Test
  void neverRepeatsAVoteRequestButCountsLateVotes() {
    startCampaign();
    completeFlush();

    assertThat(advanceToDeadline()).containsExactly("to 2,3,4,5: term=3 pre-vote? last=2@2");
    receiveMessage(2, 3, createVote());
    assertThat(receiveMessage(3, 3, createVote())).contains("ELECTED");
  }

  @Test
  void endsItsCampaignWhenTheTermHasALeader() {
    startCampaign();
    completeFlush();

    assertThat(receiveMessage(4, 3, createHeartbeat(LogPosition.START, 1)))
        .containsExactly("to 4: term=3 progress received=0 durable=0@0 round=1");
    List.of(2, 3).forEach(voterId -> assertThat(receiveMessage(voterId, 3, createVote())).isEmpty());
  }

  @Test
  void refusesPreVoteWhileItHearsItsLeaderUnlessThatAskedForIt() {
    assertThat(receiveMessage(3, 2, new ConsensusMessage.PreVoteRequest(1, 2, 2, false)))
        .containsExactly("to 3: term=2 pre-vote refused");
    assertThat(receiveMessage(3, 2, new ConsensusMessage.PreVoteRequest(1, 2, 2, true)))
        .containsExactly("to 3: term=2 pre-vote granted");
  }

  @ParameterizedTest
  @CsvSource({"2, 2, granted", "3, 2, granted", "1, 3, granted", "1, 2, refused", "9, 1, refused"})
  void grantsPreVoteOnlyToALogAtLeastAsCurrentAndKeepsItsTerm(long lastIndex, long lastTerm, String expected) {
    // A drained voter does not campaign at once itself.
    host.getFailureDetector().drainedNodeIds.add(1);
    raft.onPeerDisconnected(2);

    assertThat(receiveMessage(3, 7, new ConsensusMessage.PreVoteRequest(1, lastIndex, lastTerm, false)))
        .containsExactly("to 3: term=2 pre-vote " + expected);
  }

  @Test
  void sendsItsVoteAfterTheFlushAndNeverAgainInThatTerm() {
    assertThat(receiveMessage(3, 3, createVoteRequest(LAST)))
        .containsExactly("save term=3", "save term=3 voted", "flush");
    assertThat(completeFlush()).containsExactly("to 3: term=3 vote");

    assertThat(receiveMessage(3, 3, createVoteRequest(LAST))).isEmpty();
    assertThat(receiveMessage(4, 3, createVoteRequest(LAST))).isEmpty();
    restartReplica(storage.getDurableImage());
    assertThat(receiveMessage(4, 3, createVoteRequest(LAST))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "9, 1"})
  void adoptsTheTermButDoesNotVoteForAnOlderLog(long lastIndex, long lastTerm) {
    assertThat(receiveMessage(3, 3, createVoteRequest(createPosition(lastIndex, lastTerm))))
        .containsExactly("save term=3", "flush");
    assertThat(completeFlush()).isEmpty();
  }

  @Test
  void ignoresVoteRequestForAnEarlierRun() {
    ConsensusMessage request = createVoteRequest(LAST);
    restartReplica(storage.getDurableImage());

    assertThat(receiveMessage(3, 3, request)).containsExactly("save term=3", "flush");
  }

  @Test
  void dropsUnflushedVoteWhenTheTermAdvances() {
    receiveMessage(3, 3, createVoteRequest(LAST));
    receiveMessage(4, 4, new ConsensusMessage.StaleTerm());

    assertThat(completeFlush()).isEmpty();
    assertThat(completeFlush()).isEmpty();
  }

  @Test
  void campaignsAtOnceWhenItsLeaderHandsOver() {
    assertThat(receiveMessage(2, 2, new ConsensusMessage.TimeoutNow()))
        .containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2 transfer");
  }

  @Test
  void designatedSuccessorCampaignsAtOnce() {
    raft.onPeerDisconnected(2);

    assertThat(drainReplica()).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }

  @Test
  void drainedVoterWaitsOneTurnForEachSuccessorThatIsNotDown() {
    host.getFailureDetector().drainedNodeIds.add(1);
    host.getFailureDetector().downNodeIds.add(3);
    raft.onPeerDisconnected(2);

    assertThat(advanceTime(Duration.ofMillis(31))).isEmpty();
    assertThat(advanceTime(Duration.ofMillis(1))).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }

  @Test
  void reportsSilentLeaderAndWaitsForCampaignPermit() {
    host.setCampaignPermitted(false);

    assertThat(advanceTime(ELECTION_TIMEOUT)).isEmpty();
    assertThat(host.getFailureDetector().suspectedNodeIds).containsExactly(2);
    host.setCampaignPermitted(true);
    assertThat(drainReplica()).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }

  @Test
  void grantsRefusedPreVoteOnceItLosesTheLeaderToo() {
    assertThat(receiveMessage(3, 2, new ConsensusMessage.PreVoteRequest(1, 2, 2, false)))
        .containsExactly("to 3: term=2 pre-vote refused");

    raft.onPeerDisconnected(2);

    assertThat(drainReplica()).containsExactly("to 3: term=2 pre-vote granted");
  }

  @Test
  void takesOverTransferWhoseTargetHasAnOlderLog() {
    assertThat(receiveMessage(3, 2, new ConsensusMessage.PreVoteRequest(1, 1, 1, true)))
        .containsExactly("to 3: term=2 pre-vote refused", "to 2,3,4,5: term=2 pre-vote? last=2@2 transfer");
  }

  @Test
  void sleepsWithoutTimeoutUntilTheLeadersNodeIsDown() {
    receiveMessage(2, 2, createHeartbeat(LAST, 1));
    host.getFailureDetector().sleepTermsByNodeId.put(2, 2L);
    raft.getSleep().updateState(true);

    assertThat(raft.getSleep().isAsleep()).isTrue();
    assertThat(advanceTime(Duration.ofHours(1))).isEmpty();

    host.getFailureDetector().downNodeIds.add(2);
    raft.getSleep().updateState(true);

    assertThat(drainReplica()).containsExactly("to 2,3,4,5: term=2 pre-vote? last=2@2");
  }
}
