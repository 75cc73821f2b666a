package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.model.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerTest extends ReplicaFixture {
  private static final LogPosition NO_COMMIT = LogPosition.START;

  FollowerTest() {
    followWithEntries(1, 1);
  }

  @Test
  void reportsEntriesOnlyAfterTheFlushAndItsMarker() {
    assertThat(receiveEntries(2, 1, NO_COMMIT, createEntries(1, 1, 1, 1).subList(2, 4)))
        .containsExactly("append 3@1 DATA", "append 4@1 DATA", "flush");
    assertThat(completeFlush()).containsExactly("mark 4@1", "to 2: term=1 progress received=4 durable=4@1");
  }

  @Test
  void reportsAFlushWithoutATurnWhileItCoalesces() {
    host.coalescing = true;
    receiveEntries(2, 1, NO_COMMIT, createEntries(1, 1, 1).subList(2, 3));

    storage.completeOldestFlush();

    assertThat(host.takeDrainRequest()).isFalse();
    assertThat(host.takeEffects()).satisfiesExactly(effect -> assertThat(effect).isEqualTo("mark 3@1"),
        effect -> assertThat(effect).startsWith("to 2: term=1 progress received=3 durable=3@1"));
  }

  @Test
  void postponesItsCampaignForABoundedTimeWhileTheLeadersNodeSendsForOtherLogs() {
    host.coalescing = true;
    host.getFailureDetector().nodeSilenceNanos = 0;

    for (int count = 0; count < 7; count++) {
      advanceTime(ELECTION_TIMEOUT);
      assertThat(raft.getLeaderId()).isEqualTo(2);
    }
    advanceTime(ELECTION_TIMEOUT);

    assertThat(raft.getLeaderId()).isZero();
  }

  @Test
  void answersHeartbeatAndAppliesCommittedEntriesWhileItsFlushStalls() {
    receiveEntries(2, 1, NO_COMMIT, createEntries(1, 1, 1).subList(2, 3));

    assertThat(receiveMessage(2, 1, createHeartbeat(createPosition(3, 1), 7)))
        .containsExactly("apply 1", "apply 2", "apply 3", "to 2: term=1 progress received=3 durable=2@1 round=7");
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "256, 2", "2048, 16"})
  void keepsCommittedEntriesLongerInALargerCache(long cacheMebibytes, long ageSeconds) {
    tailCacheBytes = cacheMebibytes << 20;
    restartReplica(storage.getDurableImage());
    receiveEntries(2, 1, createPosition(3, 1), createEntries(1, 1, 1).subList(2, 3));
    completeAllFlushes();
    var target = new ReadTarget(ReadTarget.Key.INDEX, 3);

    advanceTime(Duration.ofSeconds(ageSeconds));
    assertThat(raft.isCached(target)).isTrue();
    advanceTime(Duration.ofMillis(1));
    assertThat(raft.isCached(target)).isFalse();
  }

  @Test
  void storesAndTruncatesNothingForARepeatedMessage() {
    assertThat(receiveEntries(2, 1, NO_COMMIT, createEntries(1)))
        .containsExactly("to 2: term=1 progress received=2 durable=2@1");
  }

  @Test
  void rejectsEntriesAfterAGap() {
    assertThat(receiveEntries(2, 1, NO_COMMIT, createEntries(1, 1, 1, 1).subList(3, 4)))
        .containsExactly("to 2: term=1 rejected 3 hint=2@1");
  }

  @Test
  void rejectsEntriesAfterOneOfAnotherTerm() {
    assertThat(receiveEntries(3, 2, NO_COMMIT, createEntries(1, 2, 2).subList(2, 3)))
        .containsExactly("save term=2", "to 3: term=2 rejected 2 hint=2@1", "flush",
            "to 3: term=2 progress received=0 durable=0@0");
  }

  @Test
  void lowersItsMarkerBeforeItReplacesAConflictingSuffix() {
    assertThat(receiveEntries(3, 2, NO_COMMIT, createEntries(1, 2)))
        .containsExactly("save term=2", "mark 1@1", "truncate after 1", "append 2@2 DATA", "flush",
            "to 3: term=2 progress received=2 durable=0@0");
    assertThat(completeFlush()).containsExactly("mark 2@2", "to 3: term=2 progress received=2 durable=2@2");
  }

  @Test
  void doesNotCountAnEarlierFlushForReplacedEntries() {
    receiveEntries(2, 1, NO_COMMIT, createEntries(1, 1, 1));
    receiveEntries(3, 2, NO_COMMIT, createEntries(1, 1, 2));

    assertThat(completeFlush()).isEmpty();
    assertThat(completeFlush()).containsExactly("mark 3@2", "to 3: term=2 progress received=3 durable=3@2");
  }

  @Test
  void appliesNoEntryThatTheNewLeaderHasNotMatched() {
    assertThat(receiveMessage(3, 2, createHeartbeat(createPosition(2, 2), 1)))
        .containsExactly("save term=2", "flush", "to 3: term=2 progress received=0 durable=0@0 round=1");
  }

  @Test
  void reportsNothingAsDurableUntilTheNewTermIs() {
    assertThat(receiveMessage(3, 2, new ConsensusMessage.AppendEntries(createPosition(2, 1), NO_COMMIT)))
        .containsExactly("save term=2", "flush", "to 3: term=2 progress received=2 durable=0@0");
    assertThat(completeFlush()).containsExactly("to 3: term=2 progress received=2 durable=2@1");
  }

  @Test
  void ignoresTheEntriesOfADeposedLeaderAndTellsItTheTerm() {
    receiveMessage(3, 2, createHeartbeat(NO_COMMIT, 1));

    assertThat(receiveEntries(2, 1, createPosition(3, 1), createEntries(1, 1, 1))).isEmpty();
    assertThat(receiveMessage(2, 1, createHeartbeat(createPosition(2, 1), 1)))
        .containsExactly("to 2: term=2 StaleTerm");
  }

  @Test
  void reportsAnInstalledSnapshotAsDurableOnlyAfterTheFlush() {
    assertThat(receiveMessage(2, 1, createInstall(createPosition(9, 1))))
        .containsExactly("install 9@1", "flush", "to 2: term=1 progress received=9 durable=0@0");
    assertThat(completeFlush()).containsExactly("mark 9@1", "to 2: term=1 progress received=9 durable=9@1");
  }

  @Test
  void keepsItsEntriesIfTheyIncludeTheSnapshot() {
    assertThat(receiveMessage(2, 1, createInstall(createPosition(1, 1))))
        .containsExactly("to 2: term=1 progress received=2 durable=2@1");
  }

  @Test
  void passesReadBarrierOnceItHasAppliedTheReadIndexOfALaterRequest() {
    raft.addReadBarrier(hasPassed -> host.recordEffect("first barrier " + hasPassed));
    assertThat(drainReplica()).containsExactly("to 2: term=1 read-index? id=1");
    raft.addReadBarrier(hasPassed -> host.recordEffect("second barrier " + hasPassed));
    assertThat(drainReplica()).containsExactly("to 2: term=1 read-index? id=2");

    assertThat(receiveMessage(2, 1, new ConsensusMessage.ReadIndexReply(nonce - 1, 2, 0))).isEmpty();
    assertThat(receiveMessage(2, 1, new ConsensusMessage.ReadIndexReply(nonce, 1, 1))).isEmpty();
    assertThat(receiveMessage(2, 1, new ConsensusMessage.Heartbeat(createPosition(1, 1), 0, false, Map.of())))
        .containsExactly("apply 1", "first barrier true");
  }

  @Test
  void campaignsAlthoughARelayDeliversEntriesOfTheDeadLeader() {
    raft.onPeerDisconnected(2);

    assertThat(receiveRoutedEntry(3, 1, createEntries(1, 1, 1).getLast()))
        .contains("append 3@1 DATA", "to 2,3,4,5: term=1 pre-vote? last=3@1");
  }

  @Test
  void holdsRoutedEntriesAfterAGapWithoutRejectingOrReportingThem() {
    List<Entry> entries = createEntries(1, 1, 1, 1);

    assertThat(receiveRoutedEntry(4, 2, entries.get(3))).containsExactly("to 2: term=1 receipt {4=2} missing=3..3");
    assertThat(receiveMessage(2, 1, createHeartbeat(NO_COMMIT, 1)))
        .containsExactly("to 2: term=1 progress received=2 durable=2@1 round=1");
    assertThat(receiveRoutedEntry(3, 1, entries.get(2)))
        .containsExactly("append 3@1 DATA", "append 4@1 DATA", "flush", "to 2: term=1 receipt {3=1}");
  }

  @Test
  void dropsHeldEntriesWhenTheTermEnds() {
    Entry early = createEntries(1, 1, 1, 1).getLast();
    receiveRoutedEntry(4, 2, early);

    assertThat(receiveEntries(3, 2, NO_COMMIT, createEntries(1, 1, 1)))
        .containsExactly("save term=2", "append 3@1 DATA", "flush", "to 3: term=2 progress received=3 durable=0@0");
    assertThat(early.frame().refCnt()).isOne();
  }

  @Test
  void forwardsItsOwnEntriesAsAMessageOfTheLeader() {
    assertThat(receiveMessage(2, 1, createForwardRequest(2)))
        .containsExactly("to 4,5 as 2: term=1 routed sequence=7 entries=[1, 2]");
  }

  @Test
  void forwardsNoEntryThatMayDifferFromTheLeaders() {
    assertThat(receiveMessage(3, 2, createForwardRequest(2))).noneMatch(effect -> effect.contains("routed"));
  }

  private static ConsensusMessage createForwardRequest(long lastIndex) {
    var append = new ConsensusMessage.AppendEntries(LogPosition.START, NO_COMMIT);
    return new ConsensusMessage.ForwardEntries(new ConsensusMessage.RoutedEntries(append, 1, 7), lastIndex,
        List.of(4, 5));
  }

  private List<String> receiveRoutedEntry(int relayId, long sequence, Entry entry) {
    var append = new ConsensusMessage.AppendEntries(entry.header().getTailBefore().position(), NO_COMMIT);
    return receiveEnvelope(2, createActiveEnvelope(2, 1, new ConsensusMessage.RoutedEntries(append, relayId, sequence)),
        List.of(entry));
  }

  private static ConsensusMessage createInstall(LogPosition position) {
    var checkpoint = new RaftSnapshot(new LogTail(position, position.index() * EntryHeader.BYTES, 0), new byte[0]);
    return new ConsensusMessage.InstallSnapshot(RaftSnapshot.CODEC.encode(checkpoint), Map.of());
  }
}
