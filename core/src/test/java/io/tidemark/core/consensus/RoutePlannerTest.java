package io.tidemark.core.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.message.ConsensusMessage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The replica leads term 2, and every follower has its three entries. The first resend timeout is 7.5 ms. */
class RoutePlannerTest extends ReplicaFixture {
  private static final List<Integer> FOLLOWER_IDS = List.of(2, 3, 4, 5);

  @Test
  void sendsEachRunThroughTheRelayWithTheLeastBacklog() {
    startLeader(RelayMode.ROTATE);

    assertThat(appendEntry(900)).endsWith("to 2 for [3, 4, 5]: term=2 routed sequence=5 entries=[4]");
    assertThat(appendEntry(100)).endsWith("to 3 for [2, 4, 5]: term=2 routed sequence=6 entries=[5]");
    assertThat(appendEntry(900)).endsWith("to 4 for [2, 3, 5]: term=2 routed sequence=7 entries=[6]");
    assertThat(appendEntry(900)).endsWith("to 5 for [2, 3, 4]: term=2 routed sequence=8 entries=[7]");
    assertThat(appendEntry(900)).endsWith("to 3 for [2, 4, 5]: term=2 routed sequence=9 entries=[8]");
  }

  @Test
  void resendsAnOverdueRunOnceByAnotherRouteToTheFollowerThatLacksIt() {
    startLeader(RelayMode.ROTATE);
    appendEntry(0);
    List.of(2, 3, 4).forEach(id -> receiveMessage(id, 2, new ConsensusMessage.RelayReceipt(Map.of(2, 5L), 4, 0)));

    assertThat(advanceTime(Duration.ofMillis(7))).isEmpty();
    assertThat(advanceTime(Duration.ofMillis(1))).containsExactly("to 3: term=2 forward 4..4 to [5]");
    assertThat(advanceTime(Duration.ofMillis(1))).isEmpty();
  }

  @Test
  void learnsTheDelayOfAQueueFromLargeEntries() {
    startLeader(RelayMode.ROTATE);
    for (long index = 4; index < 16; index++) {
      appendEntry(100_000);
      advanceTime(Duration.ofMillis(20));
      confirmEntry(FOLLOWER_IDS, index);
    }
    appendEntry(0);
    confirmEntry(List.of(2, 3, 4), 16);

    assertThat(advanceTime(Duration.ofMillis(20))).noneMatch(message -> message.contains("16..16"))
        .noneMatch(message -> message.contains("entries=[16]"));
  }

  @Test
  void sendsTheFirstRunDirectlyBecauseNoFollowerHasReported() {
    host.setRelayMode(RelayMode.ROTATE);
    followWithEntries(1, 1);
    becomeLeader();

    assertThat(appendEntry(0)).endsWith("to 2: term=2 routed sequence=5 entries=[4]",
        "to 3: term=2 routed sequence=6 entries=[4]", "to 4: term=2 routed sequence=7 entries=[4]",
        "to 5: term=2 routed sequence=8 entries=[4]");
  }

  @Test
  void resendsDirectlyIfNoOtherFollowerCanRelay() {
    startLeader(RelayMode.ROTATE);
    FOLLOWER_IDS.forEach(_ -> appendEntry(0));
    receiveMessage(2, 2, new ConsensusMessage.RelayReceipt(Map.of(2, 5L), 4, 0));

    assertThat(advanceTime(Duration.ofMillis(7))).isEmpty();
    assertThat(advanceTime(Duration.ofMillis(1))).containsExactly("to 2: term=2 routed sequence=9 entries=[5]",
        "to 2: term=2 routed sequence=10 entries=[6]", "to 2: term=2 routed sequence=11 entries=[7]");
  }

  @Test
  void resendsOnlyTheEntriesThatARouteHasLost() {
    startLeader(RelayMode.ROTATE);
    for (int count = 0; count < 5; count++) {
      appendEntry(0);
    }

    assertThat(receiveMessage(3, 2, new ConsensusMessage.RelayReceipt(Map.of(3, 6L), 3, 4))).isEmpty();
    assertThat(receiveMessage(3, 2, new ConsensusMessage.RelayReceipt(Map.of(2, 9L), 3, 4)))
        .containsExactly("to 3: term=2 routed sequence=10 entries=[4]");
  }

  @Test
  void sendsAllQueuedRunsToARestartedStreamThatHasEveryCommittedEntry() {
    maxUnflushedBytes = 8 << 20;
    tailCacheBytes = 8 << 20;
    restartReplica(storage.getDurableImage());
    startLeader(RelayMode.ROTATE);
    for (int count = 0; count < 20; count++) {
      appendEntry(100_000);
    }
    receiveMessage(5, 2, new ConsensusMessage.AppendRejected(23, 3, 2, 3));

    assertThat(receiveMessage(5, 2, createProgress(3, createPosition(3, 2), 1)))
        .anyMatch(message -> message.contains("entries=[22]"));
  }

  @Test
  void relaysOnlyForTheFollowerWhoseQueueDoesNotDrain() {
    startLeader(RelayMode.AUTO);
    delayEntryToLastFollower(Duration.ofMillis(20));

    assertThat(appendEntry(0)).endsWith("to 2 for [5]: term=2 routed sequence=1 entries=[5]",
        "to 3,4: term=2 append previous=4@2 commit=4 entries=[5]");
  }

  @Test
  void sendsDirectlyDuringABurst() {
    startLeader(RelayMode.AUTO);
    delayEntryToLastFollower(Duration.ofMillis(19));

    assertThat(appendEntry(0)).endsWith("to 2,3,4,5: term=2 append previous=4@2 commit=4 entries=[5]");
  }

  @Test
  void sendsDirectlyIfRelaysAreOff() {
    startLeader(RelayMode.OFF);
    delayEntryToLastFollower(Duration.ofMillis(20));

    assertThat(appendEntry(0)).endsWith("to 2,3,4,5: term=2 append previous=4@2 commit=4 entries=[5]");
  }

  private void delayEntryToLastFollower(Duration backlogDuration) {
    appendEntry(40_000);
    List.of(2, 3, 4).forEach(nodeId -> reportDurable(nodeId, 4));
    advanceTime(Duration.ofMillis(5));
    reportDurable(5, 3);
    advanceTime(backlogDuration);
    reportDurable(5, 3);
  }

  private void startLeader(RelayMode mode) {
    host.setRelayMode(mode);
    followWithEntries(1, 1);
    becomeLeader();
    FOLLOWER_IDS.forEach(nodeId -> reportDurable(nodeId, 3));
    FOLLOWER_IDS.forEach(id -> receiveMessage(id, 2, new ConsensusMessage.RelayReceipt(Map.of(id, 4L), 3, 0)));
  }

  /** Confirms the entry on every route. Its sequence number is one above {@code index} if nothing was resent. */
  private void confirmEntry(List<Integer> nodeIds, long index) {
    Map<Integer, Long> sequences = Map.of(2, index + 1, 3, index + 1, 4, index + 1, 5, index + 1);
    for (int nodeId : nodeIds) {
      receiveMessage(nodeId, 2, new ConsensusMessage.RelayReceipt(sequences, index, 0));
      reportDurable(nodeId, index);
    }
  }

  private void reportDurable(int nodeId, long index) {
    receiveMessage(nodeId, 2, createProgress(index, createPosition(index, 2), 1));
  }

  private List<String> appendEntry(int payloadBytes) {
    Leader leader = raft.getLeader();
    leader.appendEntry(EntryType.DATA, false, 0, leader.allocateFrame(payloadBytes).writeZero(payloadBytes));
    return drainReplica();
  }
}
