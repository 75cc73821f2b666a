package io.tidemark.core.retention;

import static io.tidemark.protocol.message.ConsumerCommand.Checkpoint.ANY_EPOCH;
import static io.tidemark.protocol.message.ConsumerCommand.Checkpoint.UNKNOWN_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.EntryType;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnershipTest {
  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private long firstEpoch;

  @Test
  void operatorsCheckpointFencesTheOpenInstanceAndLeavesOneDecision() {
    startInFormat2();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));

    assertThat(log.moveCheckpoint("audit", 60)).isEqualTo(Response.DONE);
    assertThat(log.moveCheckpoint("audit", 70)).isEqualTo(Response.DONE);

    assertFenced(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).extracting(Decision::reason).singleElement().asString().contains("from 50 to 60");
  }

  @Test
  void readerFromBeforeARewindIsFencedWithOrWithoutItsEpoch() {
    startInFormat2();
    long replacedEpoch = getReadEpoch();
    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    long epoch = getReadEpoch();

    assertFenced(checkpointAsReader(100, replacedEpoch));
    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, epoch)).isEqualTo(Response.DONE);
    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(100, epoch)).isEqualTo(Response.DONE);

    log.appendUnplanned(1);
    assertThat(checkpointAsReader(101, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
    assertThat(log.listDecisions()).isEmpty();
  }

  @Test
  void readerThatStartedInFormat1IsFencedByARewindInFormat2() {
    startInFormat1();
    raiseFormat();

    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));

    assertFenced(checkpointAsReader(100, firstEpoch));
    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, getReadEpoch())).isEqualTo(Response.DONE);
  }

  @Test
  void recordedReadLetsASuccessorWithoutAnEpochCheckpointWhatItWasSent() {
    startInFormat2();
    long replacedEpoch = getReadEpoch();
    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    long epoch = getReadEpoch();
    assertThat(log.applyCommand(new ConsumerCommand.RecordRead("audit", replacedEpoch, 100)))
        .isInstanceOf(Failure.class);

    assertThat(log.applyCommand(new ConsumerCommand.RecordRead("audit", epoch, 10))).isEqualTo(Response.DONE);

    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
  }

  @Test
  void readerWithTheHigherEpochOfADeletedLogIsFenced() {
    startInFormat2();

    assertFenced(checkpointAsReader(100, firstEpoch + 50));
  }

  @Test
  void readerThatReplacesAnInstanceKeepsItsOwnEpochValid() {
    startInFormat2();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));
    long readEpoch = getReadEpoch();

    assertThat(checkpointAsReader(60, readEpoch)).isEqualTo(Response.DONE);
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    assertThat(checkpointAsReader(70, readEpoch)).isEqualTo(Response.DONE);
    assertFenced(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).hasSize(1);
  }

  @Test
  void reopeningUnderAnEarlierEpochNeitherMovesTheCheckpointNorFencesTheSuccessor() {
    startInFormat2();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));

    assertFenced(log.applyCommand(new ConsumerCommand.ReopenConsumer("audit", firstEpoch, 10, false)));

    assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 50))).isEqualTo(Response.DONE);
  }

  @Test
  void reopeningPastAnInstanceFencesItAndLeavesADecision() {
    startInFormat2();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));

    long sharedEpoch = getEpoch(log.applyCommand(new ConsumerCommand.ReopenConsumer("audit", epoch, 60, true)));
    getEpoch(log.applyCommand(new ConsumerCommand.ReopenConsumer("audit", sharedEpoch, 40, true)));

    assertFenced(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).extracting(Decision::reason).singleElement().asString().contains("from 50 to 60");
  }

  @Test
  void logOfFormat1AppliesTheNewFieldsAsRelease1Does() {
    startInFormat1();
    Response opened = log.applyCommand(
        new ConsumerCommand.OpenConsumer("audit",
            Optional.of(new ConsumerCommand.ConsumerOptions(true, "ledger", "", Optional.of(0L)))));

    assertThat(((ConsumerResponse.ConsumerResult) opened).consumer().evictable()).isFalse();
    assertThat(checkpointAsReader(60, firstEpoch)).isEqualTo(Response.DONE);
    assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("audit", getEpoch(opened), 70)))
        .isEqualTo(Response.DONE);
    assertThat(log.listDecisions()).isEmpty();
  }

  @Test
  void operatorsCheckpointFencesAnInstanceOpenedInFormat1() {
    startInFormat1();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));
    raiseFormat();

    assertThat(log.moveCheckpoint("audit", 60)).isEqualTo(Response.DONE);

    assertFenced(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 80)));
    assertThat(log.listDecisions()).hasSize(1);
  }

  @Test
  void operatorsCheckpointFencesAReaderWithAnEpoch() {
    startInFormat2();
    long epoch = getReadEpoch();
    assertThat(checkpointAsReader(55, epoch)).isEqualTo(Response.DONE);

    log.moveCheckpoint("audit", 60);

    assertFenced(checkpointAsReader(80, epoch));
    assertThat(checkpointAsReader(80, getReadEpoch())).isEqualTo(Response.DONE);
  }

  @Test
  void registeringANameAgainFencesItsReaderWithoutAnEpoch() {
    startInFormat2();
    log.applyCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    log.registerConsumer("audit", 0, false, "");

    assertFenced(checkpointAsReader(100, UNKNOWN_EPOCH));
    log.applyCommand(new ConsumerCommand.RecordRead("audit", getReadEpoch(), 10));
    assertThat(checkpointAsReader(10, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
  }

  @Test
  void instanceOfADiscardedHistoryIsFencedByASuccessorThatOpensAtItsEntryIndex() {
    startInFormat2();
    byte[] backup = log.state.captureState().get();
    LogTail backupTail = log.tail;
    log.appendEntry(EntryType.REJOIN, 0, 40);
    long discardedEpoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));
    for (long leaderEpochId = 1; leaderEpochId <= 2; leaderEpochId++) {
      log.state = RetentionState.decode(log.descriptor, backup);
      log.tail = backupTail;
      applyPossibleRestore(leaderEpochId);
      long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));

      assertFenced(log.applyCommand(new ConsumerCommand.Checkpoint("audit", discardedEpoch, 100)));
      assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 100))).isEqualTo(Response.DONE);
      discardedEpoch = epoch;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"register", "open", "rewind"})
  void keepsTheSnapshotThatWasNewestWhenTheEpochBegan(String commandName) {
    startInFormat2();
    log.applyCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    if (!commandName.equals("register")) {
      log.registerConsumer("audit", 50, false, "");
    }
    log.publishStored(50, "ledger", 1);
    log.publishStored(50, "ledger", 2);
    log.applyCommand(switch (commandName) {
      case "register" -> new ConsumerCommand.RegisterConsumer("audit", 50, false, "", "");
      case "open" -> new ConsumerCommand.OpenConsumer("audit");
      default -> new ConsumerCommand.RewindConsumer("audit", 50);
    });
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    for (int sizeBytes = 3; sizeBytes < 10; sizeBytes++) {
      log.publishStored(50, "ledger", sizeBytes);
    }

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::sizeBytes).contains(2L)
        .doesNotContain(1L, 3L);
  }

  @Test
  void readerOfADiscardedHistoryIsFencedAfterEachRestoreOfOneBackup() {
    startInFormat2();
    byte[] backup = log.state.captureState().get();
    for (long leaderEpochId = 1; leaderEpochId <= 2; leaderEpochId++) {
      long discardedEpoch = getReadEpoch();
      log.state = RetentionState.decode(log.descriptor, backup);
      long newEndOffset = log.appendEntry(EntryType.REJOIN, 0, 40).firstOffset() + 1;
      applyPossibleRestore(leaderEpochId);
      log.appendUnplanned(1);

      assertFenced(checkpointAsReader(100, discardedEpoch));
      assertFenced(checkpointAsReader(newEndOffset, discardedEpoch));
      assertFenced(checkpointAsReader(newEndOffset, UNKNOWN_EPOCH));
      assertThat(checkpointAsReader(60, getReadEpoch())).isEqualTo(Response.DONE);
      assertFenced(checkpointAsReader(newEndOffset, UNKNOWN_EPOCH));
    }
  }

  @Test
  void readerWithoutAnEpochCheckpointsOnlyTheRecordsThatAPowerLossHasKept() {
    startInFormat2();
    applyPossibleRestore(1);

    assertThat(checkpointAsReader(100, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);

    log.appendUnplanned(10);
    assertFenced(checkpointAsReader(101, UNKNOWN_EPOCH));
  }

  @Test
  void powerLossKeepsTheFenceOfARewindAndTheReadThatFollowedIt() {
    startInFormat2();
    log.applyCommand(new ConsumerCommand.RewindConsumer("audit", 0));
    log.applyCommand(new ConsumerCommand.RecordRead("audit", getReadEpoch(), 10));
    applyPossibleRestore(1);

    assertFenced(checkpointAsReader(11, UNKNOWN_EPOCH));
    assertThat(checkpointAsReader(10, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
    assertFenced(checkpointAsReader(11, UNKNOWN_EPOCH));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operatorsMoveKeepsTheFenceOfARestore(boolean isRewind) {
    startInFormat2();
    log.moveCheckpoint("audit", isRewind ? 100 : 50);
    applyPossibleRestore(1);

    log.applyCommand(
        isRewind ? new ConsumerCommand.RewindConsumer("audit", 100)
            : new ConsumerCommand.Checkpoint("audit", ANY_EPOCH, 100));
    log.appendUnplanned(10);

    assertFenced(checkpointAsReader(110, UNKNOWN_EPOCH));
    assertThat(findStart().restoredEndOffset()).contains(100L);
    log.applyCommand(new ConsumerCommand.RecordRead("audit", getReadEpoch(), 110));
    assertThat(checkpointAsReader(110, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
    assertThat(findStart().needsRecordedRead()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void registeringANameAgainKeepsTheFenceOfARestore(boolean isRemovedBeforeRestore) {
    startInFormat2();
    log.registerConsumer("evicted", 50, false, "");
    if (!isRemovedBeforeRestore) {
      applyPossibleRestore(1);
    }
    log.applyCommand(new ConsumerCommand.UnregisterConsumer("audit"));
    log.applyCommand(new ConsumerCommand.EvictConsumer("evicted", "test"));
    if (isRemovedBeforeRestore) {
      applyPossibleRestore(1);
    }
    log.state = RetentionState.decode(log.descriptor, log.state.captureState().get());

    log.registerConsumer("audit", 100, false, "");
    log.registerConsumer("evicted", 100, false, "");
    log.appendUnplanned(10);

    assertFenced(checkpointAsReader(110, UNKNOWN_EPOCH));
    assertThat(findStart("evicted").restoredEndOffset()).contains(100L);
    log.applyCommand(new ConsumerCommand.RecordRead("audit", getReadEpoch(), 110));
    assertThat(checkpointAsReader(110, UNKNOWN_EPOCH)).isEqualTo(Response.DONE);
    assertThat(findStart().needsRecordedRead()).isFalse();
    log.applyCommand(new ConsumerCommand.OpenConsumer("evicted"));
    assertThat(findStart("evicted").restoredEndOffset()).isEmpty();
  }

  @Test
  void readerNeedNotReadWhatAnOperatorHasSkippedAfterARestore() {
    startInFormat2();
    applyPossibleRestore(1);
    log.appendUnplanned(10);

    log.moveCheckpoint("audit", 105);

    assertThat(findStart().restoredEndOffset()).contains(100L);
    assertThat(findStart().keptEndOffset()).contains(105L);
  }

  @Test
  void raisingTheFormatRecordsARestoreForTheConsumersThatHaveNotContinued() {
    startInFormat1();
    log.registerConsumer("opened", 50, false, "");
    log.registerConsumer("advanced", 50, false, "");
    applyPossibleRestore(1);
    log.appendUnplanned(10);
    log.applyCommand(new ConsumerCommand.OpenConsumer("opened"));
    log.moveCheckpoint("advanced", 105);

    raiseFormat();

    assertFenced(checkpointAsReader(110, UNKNOWN_EPOCH));
    assertThat(findStart("audit").restoredEndOffset()).contains(100L);
    assertThat(findStart("opened").restoredEndOffset()).isEmpty();
    assertThat(findStart("advanced").restoredEndOffset()).isEmpty();
  }

  @Test
  void keepsTheEndOfTheFirstRestoreUntilAnInstanceConfirmsItsHistory() {
    startInFormat2();
    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.OpenConsumer("audit")));
    applyPossibleRestore(1);
    log.appendUnplanned(10);
    applyPossibleRestore(2);
    assertThat(findStart().restoredEndOffset()).contains(100L);

    assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 50, 0, 2))).isEqualTo(Response.DONE);

    assertThat(findStart().restoredEndOffset()).isEmpty();
  }

  @Test
  void keepsTheEndOfARestoreWhileAnInstanceCommitsKeptOffsets() {
    startInFormat2();
    applyPossibleRestore(1);
    log.appendUnplanned(10);

    long epoch = getEpoch(log.applyCommand(new ConsumerCommand.ReopenConsumer("audit", firstEpoch, 60, true)));
    assertThat(findStart().restoredEndOffset()).contains(100L);
    assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 100))).isEqualTo(Response.DONE);
    assertThat(findStart().restoredEndOffset()).contains(100L);

    log.applyCommand(new ConsumerCommand.Checkpoint("audit", epoch, 101));
    assertThat(findStart().restoredEndOffset()).isEmpty();
  }

  @Test
  void openingWithAKindThatCannotStartChangesNothing() {
    startInFormat2();
    log.trimLog();
    var before = findStart().consumer().orElseThrow();

    Response response = log.applyCommand(new ConsumerCommand.OpenConsumer("audit",
        Optional.of(new ConsumerCommand.ConsumerOptions(true, "ledger", "", Optional.of(0L)))));

    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.BELOW_FLOOR));
    assertThat(findStart().consumer().orElseThrow()).usingRecursiveComparison()
        .comparingOnlyFields("epoch", "evictable", "snapshotKind", "checkpointOffset").isEqualTo(before);
  }

  private void startInFormat1() {
    log.appendUnplanned(100);
    firstEpoch = getEpoch(log.registerConsumer("audit", 50, false, ""));
  }

  private void startInFormat2() {
    raiseFormat();
    startInFormat1();
  }

  private ConsumerResponse.StartPoint findStart() {
    return findStart("audit");
  }

  private ConsumerResponse.StartPoint findStart(String consumerName) {
    return (ConsumerResponse.StartPoint) log.state.findStart(consumerName,
        LogExtent.approximateAt(log.appendEntry(EntryType.REJOIN, 0, 40), 0, LostRanges.NONE));
  }

  private long getReadEpoch() {
    return findStart().readEpoch();
  }

  private void applyPossibleRestore(long leaderEpochId) {
    log.state.applyPossibleRestore(log.appendEntry(EntryType.TERM_START, 0, 40), leaderEpochId);
  }

  private void raiseFormat() {
    log.applyLeaderCommand(log.state.createFormatCommand(FormatVersion.V2));
  }

  private Response checkpointAsReader(long offset, long readEpoch) {
    return log.applyCommand(new ConsumerCommand.Checkpoint("audit", ANY_EPOCH, offset, readEpoch, 0));
  }

  private static long getEpoch(Response response) {
    return ((ConsumerResponse.ConsumerResult) response).consumer().epoch();
  }

  private static void assertFenced(Response response) {
    assertThat(response).isInstanceOfSatisfying(Failure.class,
        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CONSUMER_FENCED));
  }
}
