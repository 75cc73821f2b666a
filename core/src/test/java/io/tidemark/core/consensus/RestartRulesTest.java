package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartRulesTest extends ReplicaFixture {
  private static final ConsensusMessage HEARTBEAT = createHeartbeat(LogPosition.START, 1);

  private final RecordingStorage.Image oldDisk;

  RestartRulesTest() {
    followWithEntries(1);
    oldDisk = storage.getDurableImage();
    followWithEntries(1, 1);
  }

  @Test
  void isActiveAtOnceIfItsDiskMatchesItsMarker() {
    assertThat(restartReplica(storage.getDurableImage())).containsExactly("ACTIVE_BY_WITNESS");
  }

  @Test
  void recoversAfterARebootAndServesNoReads() {
    assertThat(rebootHost()).isEmpty();

    assertThat(receiveMessage(2, 1, HEARTBEAT))
        .containsExactly("to 2: term=1 recovering progress received=0 durable=0@0 round=1");
    assertThat(raft.canServeReads()).isFalse();
  }

  /** Term 7 has committed the membership of term 5, which the leader of term 6 lacks. */
  @Test
  void keepsCommittedMembershipThatDeposedLeaderLacks() {
    byte[] payload = ActivationPayload.CODEC
        .encode(new ActivationPayload(List.of(), Map.of(), false, Optional.of(initialMembership)));
    List<Integer> voters = initialMembership.voters();
    initialMembership = new Membership(1, 5, 1, voters, voters, false, List.of(6));
    host.clearDurabilityMarker();
    restartReplica(RecordingStorage.Image.createEmpty(HardState.LOST));

    List<String> effects =
        receiveEntries(2, 6, LogPosition.START, List.of(createEntry(LogTail.START, 6, EntryType.TERM_START, payload)));

    assertThat(raft.getTail().getIndex()).isOne();
    assertThat(effects).doesNotContain("restart", "set voters=" + voters);
  }

  @Test
  void recordsRollbackIfItsDiskLacksReportedEntries() {
    assertThat(restartReplica(oldDisk)).containsExactly("save term=1 rolled-back", "flush");
  }

  @Test
  void recordsRollbackIfItsDiskLacksAVote() {
    RecordingStorage.Image diskBeforeVote = storage.getDurableImage();
    receiveMessage(3, 2, createVoteRequest(createPosition(2, 1)));
    completeFlush();

    assertThat(restartReplica(diskBeforeVote)).containsExactly("save term=1 rolled-back", "flush");
  }

  @Test
  void trustsNoMarkerOnceItHasRunOnAnotherDisk() {
    RecordingStorage.Image currentDisk = storage.getDurableImage();
    restartReplica(oldDisk);

    assertThat(restartReplica(currentDisk)).containsExactly("save term=1 rolled-back", "flush");
  }

  @Test
  void becomesActiveOnceItsRejoinEntryIsCommittedAndDurableAndItHoldsTheSnapshots() {
    rebootHost();
    host.setHoldsSnapshots(false);

    assertThat(receiveRejoinEntry(nonce, createPosition(3, 1))).containsExactly("save term=1 activations=[1]",
        "append 3@1 REJOIN", "flush", "to 2: term=1 recovering progress received=3 durable=2@1", "apply 1", "apply 2",
        "apply 3");
    assertThat(completeFlush()).containsExactly("to 2: term=1 recovering progress received=3 durable=3@1");
    host.setHoldsSnapshots(true);
    assertThat(drainReplica())
        .containsExactly("mark 3@1", "ACTIVE_BY_REJOIN", "to 2: term=1 progress received=3 durable=3@1");
  }

  @Test
  void staysRecoveringWhileItsRejoinEntryIsUncommitted() {
    rebootHost();
    receiveRejoinEntry(nonce, createPosition(2, 1));

    assertThat(completeFlush()).containsExactly("to 2: term=1 recovering progress received=3 durable=3@1");
  }

  @Test
  void staysRecoveringAfterTheRejoinEntryOfAnEarlierRun() {
    rebootHost();
    receiveRejoinEntry(nonce - 1, createPosition(3, 1));

    assertThat(completeFlush()).containsExactly("to 2: term=1 recovering progress received=3 durable=3@1");
  }

  @Test
  void marksItsVotesAsLostAfterAStartWithAnEmptyDisk() {
    host.clearDurabilityMarker();
    restartReplica(RecordingStorage.Image.createEmpty(HardState.LOST));

    receiveMessage(3, 2, createVoteRequest(createPosition(2, 1)));
    assertThat(completeFlush()).containsExactly("to 3: term=2 recovering vote lost");
  }

  @Test
  void countsRecoveringVotersOnlyIfAllVotersAgreeAndThenStartsANewRangeOfTerms() {
    rebootHost();
    advanceToDeadline();

    List.of(2, 3, 4)
        .forEach(voterId -> assertThat(receiveFromRecoveringPeer(voterId, 1, createPreVoteGrant(false))).isEmpty());
    assertThat(receiveFromRecoveringPeer(5, 1, createPreVoteGrant(false))).containsExactly("save term=1000102 voted",
        "save term=1000102 voted activations=[2, 3, 4, 5]", "to 2,3,4,5: term=1000102 recovering vote? last=2@1",
        "flush");
    completeFlush();
    List.of(2, 3, 4)
        .forEach(voterId -> assertThat(receiveFromRecoveringPeer(voterId, raft.getTerm(), createVote())).isEmpty());
    assertThat(receiveFromRecoveringPeer(5, raft.getTerm(), createVote()))
        .containsSubsequence("append 3@1000102 TERM_START", "append 4@1000102 REJOIN", "ELECTED");
    assertThat(completeFlush()).containsExactly("mark 4@1000102", "ACTIVE_BY_UNANIMOUS_ELECTION");
  }

  @ParameterizedTest
  @CsvSource({"2, true", "3, false"})
  void acceptsAtMostTwoLostVotersInAUnanimousElection(int lostCount, boolean expectsCampaign) {
    rebootHost();
    advanceToDeadline();

    for (int voterId = 2; voterId <= 5; voterId++) {
      receiveFromRecoveringPeer(voterId, 1, createPreVoteGrant(voterId - 2 < lostCount));
    }

    assertThat(raft.getTerm() > 1).isEqualTo(expectsCampaign);
  }

  @Test
  void restartsWithoutAReportWhenALaterRunOfItsNodeHasRejoined() {
    assertThat(receiveRejoinEntry(nonce + 1, LogPosition.START))
        .containsExactly("save term=1 activations=[1]", "mark 0@0", "restart", "append 3@1 REJOIN", "flush");
    assertThat(completeFlush()).isEmpty();
  }

  @Test
  void replacesTheMarkerOfItsRemovalBeforeItClearsLost() {
    rejoinAfterRemoval();

    assertThat(completeFlush()).startsWith("mark 3@1", "save term=1 activations=[1]");
    assertThat(raft.canServeReads()).isFalse();
    storage.completeOldestFlush();
    assertThat(restartReplica(storage.getDurableImage())).contains("ACTIVE_BY_WITNESS");
  }

  @Test
  void staysLostAfterAKillBetweenReplacingTheMarkerOfItsRemovalAndClearingLost() {
    rejoinAfterRemoval();
    completeFlush();

    assertThat(restartReplica(storage.getDurableImage())).doesNotContain("ACTIVE_BY_WITNESS");
    assertThat(raft.isLost()).isTrue();
  }

  /** The next flush makes the committed rejoin entry durable. */
  private void rejoinAfterRemoval() {
    host.writeDurabilityMarker(DurabilityMarker.createRollback(createPosition(2, 1), 0, true));
    restartReplica(RecordingStorage.Image.createEmpty(HardState.LOST));
    followWithEntries(1, 1);
    receiveRejoinEntry(nonce, createPosition(3, 1));
  }

  private List<String> receiveRejoinEntry(long rejoiningNonce, LogPosition commit) {
    var payload = new ActivationPayload(List.of(rejoiningNonce), Map.of(1, new Activation(rejoiningNonce, 1, 3)), false,
        Optional.empty());
    return receiveEntries(2, 1, commit,
        List.of(createEntry(raft.getTail(), 1, EntryType.REJOIN, ActivationPayload.CODEC.encode(payload))));
  }
}
