package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * A rebooted voter holds the start of a second history, and a later activation of node 2. Node 2 leads with its
 * activation from the first history.
 */
class SupersededLeaderTest extends ReplicaFixture {
  private static final long FIRST_HISTORY_TERM = 1_000_000;
  private static final long SECOND_HISTORY_TERM = 2_000_000;
  private static final long LEADER_TERM = SECOND_HISTORY_TERM + 1;

  SupersededLeaderTest() {
    followWithEntries(FIRST_HISTORY_TERM, SECOND_HISTORY_TERM);
    byte[] payload = ActivationPayload.CODEC.encode(new ActivationPayload(List.of(22L),
        Map.of(2, new Activation(22, SECOND_HISTORY_TERM, 3)), false, Optional.empty()));
    receiveEntries(2, SECOND_HISTORY_TERM, LogPosition.START,
        List.of(createEntry(raft.getTail(), SECOND_HISTORY_TERM, EntryType.REJOIN, payload)));
    completeAllFlushes();
    rebootHost();
  }

  @Test
  void keepsItsReplicaIfTheLeaderHoldsThatStart() {
    List<Entry> entries = createEntries(FIRST_HISTORY_TERM, SECOND_HISTORY_TERM, LEADER_TERM);

    assertThat(receiveFromLeader(createHeartbeat(createPosition(3, LEADER_TERM), 1), List.of()))
        .doesNotContain("discard");
    assertThat(receiveCommittedEntries(entries)).doesNotContain("discard");
    assertThat(raft.getTail().position()).isEqualTo(createPosition(3, LEADER_TERM));
  }

  @Test
  void discardsItsReplicaInsteadOfTruncatingThatStart() {
    assertThat(receiveCommittedEntries(createEntries(FIRST_HISTORY_TERM, LEADER_TERM))).contains("discard");
    assertThat(raft.getTail().position()).isEqualTo(createPosition(3, SECOND_HISTORY_TERM));
  }

  @Test
  void discardsItsReplicaInsteadOfInstallingASnapshotBeforeLogMatching() {
    receiveFromLeader(createHeartbeat(createPosition(3, LEADER_TERM), 1), List.of());

    assertThat(receiveSnapshot()).contains("discard");
  }

  @Test
  void installsASnapshotOnceLogMatchingHasConfirmedThatStart() {
    receiveCommittedEntries(createEntries(FIRST_HISTORY_TERM, SECOND_HISTORY_TERM, LEADER_TERM));

    assertThat(receiveSnapshot()).doesNotContain("discard");
    assertThat(raft.getTail().position()).isEqualTo(createPosition(9, LEADER_TERM));
  }

  private List<String> receiveSnapshot() {
    var snapshot = new RaftSnapshot(new LogTail(createPosition(9, LEADER_TERM), 9_000, 0), new byte[0]);
    return receiveFromLeader(new ConsensusMessage.InstallSnapshot(RaftSnapshot.CODEC.encode(snapshot), Map.of()),
        List.of());
  }

  private List<String> receiveCommittedEntries(List<Entry> entries) {
    return receiveFromLeader(
        new ConsensusMessage.AppendEntries(LogPosition.START, entries.getLast().header().getPosition()), entries);
  }

  private List<String> receiveFromLeader(ConsensusMessage message, List<Entry> entries) {
    return receiveEnvelope(2, new PeerMessage.Consensus(5, 2, true, LEADER_TERM, message,
        Optional.of(new Activation(21, FIRST_HISTORY_TERM, 1)), Optional.empty()), entries);
  }
}
