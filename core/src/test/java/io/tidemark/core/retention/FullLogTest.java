package io.tidemark.core.retention;

import static io.tidemark.core.retention.RetentionFixture.BUDGET_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** The consumers and publishers of a log can bring it back from every state that it admits. */
@ParameterizedClass
@ValueSource(ints = {FormatVersion.V2, FormatVersion.CURRENT})
class FullLogTest {
  private static final int BUDGET_RECORD_COUNT = (int) (BUDGET_BYTES / RetentionFixture.RECORD_BYTES);

  private final int formatVersion;
  private final RetentionFixture log;

  FullLogTest(int formatVersion) {
    this.formatVersion = formatVersion;
    log = createLog();
  }

  @Test
  void holderCanStartAfterTheReserveIsUsed() {
    log.appendRecords(500);
    log.registerConsumer("indexer", 500, false, "index");
    log.appendRecords(BUDGET_RECORD_COUNT);

    assertThat(checkCommand(200 << 10, new SessionCommand.OpenSession(""))).isPresent();
    assertThat(checkCommand(200 << 10, new ConsumerCommand.RegisterConsumer("new", 0, false, "", ""))).isEmpty();
    assertThat(List.of(new ConsumerCommand.RegisterConsumer("indexer", 0, false, "index", ""),
        new ConsumerCommand.OpenConsumer("indexer"), new ConsumerCommand.RewindConsumer("indexer", 0)))
        .allMatch(command -> checkCommand(300 << 10, command).isEmpty());
  }

  @Test
  void logThatIsFullOfSessionNamesAcceptsTheDeletionThatItsErrorNames() {
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(FormatVersion.V3));
    log.segments.measureCheckpoints(_ -> BUDGET_BYTES);

    assertThat(log.appendBatch(1).orElseThrow().message()).contains("every session name", "tidemark session delete");
    assertThat(checkCommand(300 << 10, new SessionCommand.OpenSession("next"))).isPresent();
    assertThat(checkCommand(300 << 10, new SessionCommand.DeleteSession("finished", "test", 0))).isEmpty();
  }

  @Test
  void refusedAppendNamesMaxBytesOnlyIfItLimitsTheBudget() {
    log.registerConsumer("audit", 0, false, "");
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT).orElseThrow().message()).contains("free disk space on")
        .doesNotContain("max-bytes");

    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-bytes", "4MiB")));
    assertThat(log.appendBatch(8).orElseThrow().message()).contains("raise max-bytes");
  }

  @Test
  void projectionConfirmsItsHistoryOnceAfterTheReserveIsUsed() {
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(BUDGET_RECORD_COUNT);
    long offset = log.tail.getEndOffset();
    var registered = (ConsumerResponse.ConsumerResult) log.registerConsumer("ledger", offset, false, "");
    log.state.applyPossibleRestore(log.appendEntry(EntryType.TERM_START, 0, 40), 1);
    var confirmation = new ConsumerCommand.Checkpoint("ledger", registered.consumer().epoch(), offset, 0, 1);

    assertThat(checkCommand(300 << 10, confirmation)).isEmpty();
    log.applyCommand(confirmation);
    assertThat(checkCommand(300 << 10, confirmation)).isPresent();
  }

  @Test
  void recordsAfterAnOversizedOneDoNotUseTheReserve() {
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(BUDGET_RECORD_COUNT * 80 / 100);
    assertThat(log.appendBatch(BUDGET_RECORD_COUNT * 20 / 100)).isPresent();
    log.appendUnplanned(BUDGET_RECORD_COUNT * 14 / 100);

    assertThat(checkCommand(64 << 10, new ConsumerCommand.RegisterConsumer("new", 0, false, "", ""))).isEmpty();
  }

  @Test
  void everyAcceptedSetOfSnapshotsCanBeReplacedSoThatAppendsResume() {
    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      RetentionFixture randomLog = createLog();
      List<Integer> sizes = random.ints(5, 1, (int) (BUDGET_BYTES / 4)).boxed().toList();
      List<Integer> acceptedIndexes = IntStream.range(0, sizes.size()).boxed()
          .filter(index -> !(randomLog.publishStored(0, "kind-" + index, sizes.get(index)) instanceof Failure))
          .toList();
      acceptedIndexes.forEach(index -> randomLog.registerConsumer("consumer-" + index, 0, false, "kind-" + index));
      for (int round = 0; round < 3; round++) {
        assertThat(randomLog.appendBatch(1)).as("seed %s", seed).isEmpty();
        randomLog.appendRecords(BUDGET_RECORD_COUNT);
        long endOffset = randomLog.tail.getEndOffset();
        for (int index : acceptedIndexes) {
          for (int copyCount = 1 + random.nextInt(6); copyCount > 0; copyCount--) {
            assertThat(randomLog.state.checkCommand(randomLog.segments, randomLog.tail.bytePosition(),
                new SnapshotCommand.BeginSnapshot(endOffset, "kind-" + index, sizes.get(index)))).as("seed %s", seed)
                .isEmpty();
            assertThat(randomLog.publishStored(endOffset, "kind-" + index, sizes.get(index))).as("seed %s", seed)
                .isInstanceOf(SnapshotResponse.SnapshotPublished.class);
            randomLog.moveCheckpoint("consumer-" + index, endOffset);
          }
        }
        randomLog.runPlanner();
      }
    }
  }

  @Test
  void replacedSnapshotsLeaveRoomForTheOtherKindsOfAFullLog() {
    long sizeBytes = BUDGET_BYTES / 100;
    for (int index = 0; index < 10; index++) {
      log.registerConsumer("consumer-" + index, 0, false, "kind-" + index);
      log.publishStored(0, "kind-" + index, sizeBytes);
    }
    log.appendRecords(BUDGET_RECORD_COUNT);
    long endOffset = log.tail.getEndOffset();

    for (int index = 0; index < 10; index++) {
      assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "kind-" + index, sizeBytes))).isEmpty();
      log.publishStored(endOffset, "kind-" + index, sizeBytes);
      log.moveCheckpoint("consumer-" + index, endOffset);
      log.runPlanner();
    }

    assertThat(log.appendBatch(8)).isEmpty();
  }

  @Test
  void declaredKindIsPublishedBeyondTheLimitOnKinds() {
    IntStream.range(0, SnapshotCommands.MAX_KIND_COUNT).forEach(index -> log.publishExternal(0, "old-" + index));
    log.registerConsumer("indexer", 0, false, "index");

    assertThat(log.publishExternal(0, "undeclared")).isInstanceOf(Failure.class);
    assertThat(log.publishExternal(0, "index")).isInstanceOf(SnapshotResponse.SnapshotPublished.class);
  }

  @Test
  void evictsAConsumerWhoseSnapshotHoldsTheFloor() {
    log.appendRecords(1000);
    log.registerConsumer("indexer", 1000, true, "index");
    log.publishExternal(500, "index");

    assertThat(log.appendRecords(2 * BUDGET_RECORD_COUNT)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.EVICTION)).hasSize(1);
  }

  @Test
  void forecastsTheEvictionOfAConsumerWhoseSnapshotHoldsTheFloor() {
    log.appendRecords(1000);
    log.registerConsumer("indexer", 1000, true, "index");
    log.publishExternal(0, "index");

    RetentionExplanation explanation = log.createExplainer(1024).explainRetention();

    assertThat(explanation.millisUntilEviction()).isPresent();
    assertThat(explanation.millisUntilRefusal()).isEmpty();
  }

  @Test
  void uploadBelowTheFloorNamesASnapshotOfItsOwnKind() {
    log.appendRecords(200);
    log.publishExternal(200, "ledger");
    log.trimLog();

    Failure failure = (Failure) log.publishStored(100, "ledger", 1);

    assertThat(failure.missingRange().orElseThrow().snapshot().orElseThrow().kind()).isEqualTo("ledger");
  }

  @Test
  void snapshotIsReplacedAfterTheBudgetHasShrunk() {
    log.publishStored(0, "ledger", BUDGET_BYTES / 5);
    log.applyCommand(new PolicyCommand.SetBudget(BUDGET_BYTES * 6 / 10));

    assertThat(log.publishStored(0, "ledger", BUDGET_BYTES / 5)).isInstanceOf(SnapshotResponse.SnapshotPublished.class);
  }

  @Test
  void fullLogAcceptsAFirstSnapshotOfItsConfiguredQuota() {
    setQuota(BUDGET_BYTES / 4);
    log.registerConsumer("indexer", 0, false, "index");
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT)).isPresent();
    long endOffset = log.tail.getEndOffset();

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "index", BUDGET_BYTES / 4))).isEmpty();
    log.publishStored(endOffset, "index", BUDGET_BYTES / 4);
    log.moveCheckpoint("indexer", endOffset);

    assertThat(log.appendBatch(8)).isEmpty();
  }

  @Test
  void defaultQuotaDoesNotKeepAnEmptyLogFromShrinking() {
    log.registerConsumer("indexer", 0, false, "index");

    assertThat(log.createExplainer(0).describeUsage().pinnedBytes()).isLessThan(1024);
    assertThat(checkCommand(0, new PolicyCommand.SetBudget(BUDGET_BYTES / 4))).isEmpty();
  }

  /** A known issue: on full disks, a first snapshot must fit into the quota plus 4% of the budget. */
  @Test
  void expectedToFailFullLogAcceptsAFirstSnapshotOfAnUndeclaredKind() {
    long sizeBytes = BUDGET_BYTES / 10;
    log.registerConsumer("indexer", 0, false, "");
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(0, "index", sizeBytes))).isEmpty();
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT)).isPresent();

    Optional<Failure> failure =
        checkCommand(0, new SnapshotCommand.BeginSnapshot(log.tail.getEndOffset(), "index", sizeBytes));

    assertThatThrownBy(() -> assertThat(failure).isEmpty()).isInstanceOf(AssertionError.class);
  }

  @Test
  void fullLogAcceptsAFirstSnapshotWithinTheDefaultQuota() {
    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("snapshot-kinds", "index")));
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT)).isPresent();
    long endOffset = log.tail.getEndOffset();

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "index", BUDGET_BYTES * 79 / 1000)))
        .isEmpty();
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "index", BUDGET_BYTES / 10)))
        .map(Failure::code).contains(ErrorCode.DISK_FULL);
  }

  @Test
  void refusedFirstSnapshotNamesTheRemediesThatNeedNoDiskSpace() {
    log.registerConsumer("indexer", 0, false, "index");
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT)).isPresent();
    long endOffset = log.tail.getEndOffset();

    String message =
        checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "index", BUDGET_BYTES / 10)).orElseThrow()
            .message();

    assertThat(message).contains("--uri", "free disk space");
    assertThat(message.contains("archive-uri")).isEqualTo(formatVersion >= FormatVersion.V3);
    // An archive frees records, and does not raise the limit on one snapshot.
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "index", BUDGET_BYTES / 3)).orElseThrow()
        .message()).contains("--uri").doesNotContain("archive-uri");
  }

  @Test
  void refusedSnapshotNamesMaxBytesOnlyIfItLimitsTheBudget() {
    var begin = new SnapshotCommand.BeginSnapshot(0, "index", BUDGET_BYTES / 3);
    Map.of("auto", false, "4MiB", true, "8MiB", false).forEach((maxBytes, isLimit) -> {
      log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-bytes", maxBytes)));
      assertThat(checkCommand(0, begin).orElseThrow().message().contains("raise max-bytes"))
          .as("max-bytes=%s", maxBytes).isEqualTo(isLimit);
    });
  }

  @Test
  void fullLogKeepsOlderSnapshotsThatLeaveRoomForTheUpload() {
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(8);
    log.publishStored(8, "ledger", BUDGET_BYTES / 100);
    log.appendRecords(BUDGET_RECORD_COUNT);

    log.publishStored(16, "ledger", BUDGET_BYTES / 100);

    assertThat(log.state.getSnapshots().listSnapshots()).hasSize(2);
  }

  @Test
  void snapshotThatHoldsTheFloorIsReplacedAfterMaxBytesWasLoweredBelowTheUse() {
    log.registerConsumer("indexer", 0, false, "index");
    log.publishStored(0, "index", 50_000);
    log.appendRecords(BUDGET_RECORD_COUNT * 60 / 100);
    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-bytes", "2MiB")));

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(log.tail.getEndOffset(), "index", 50_000))).isEmpty();
  }

  @Test
  void snapshotThatWouldPinTooMuchToBeReplacedIsAcceptedOnlyAtALaterOffset() {
    long sizeBytes = BUDGET_BYTES * 23 / 100;
    log.registerConsumer("indexer", 0, false, "index");
    log.appendRecords(BUDGET_RECORD_COUNT * 60 / 100);

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(0, "index", sizeBytes))).isPresent();
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(BUDGET_RECORD_COUNT / 10, "index", sizeBytes)))
        .isEmpty();
  }

  @Test
  void firstSnapshotOfASecondKindWaitsForTheReplacementThatNeedsItsRoom() {
    long sizeBytes = BUDGET_BYTES * 22 / 100;
    log.registerConsumer("ledger", 0, false, "ledger");
    log.publishStored(0, "ledger", sizeBytes);
    log.appendRecords(BUDGET_RECORD_COUNT * 45 / 100);
    log.registerConsumer("search", 0, false, "search");
    long endOffset = log.tail.getEndOffset();

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "search", sizeBytes))).isPresent();

    log.publishStored(endOffset, "ledger", sizeBytes);
    log.moveCheckpoint("ledger", endOffset);
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "search", sizeBytes))).isEmpty();
  }

  @Test
  void uploadThatCanNeverFitDoesNotWaitForAnOpenOne() {
    log.applyCommand(new SnapshotCommand.BeginSnapshot(0, "ledger", BUDGET_BYTES / 8));

    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(0, "ledger", BUDGET_BYTES / 4))).map(Failure::code)
        .contains(ErrorCode.OVERLOADED);
    assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(0, "ledger", BUDGET_BYTES / 3))).map(Failure::code)
        .contains(ErrorCode.DISK_FULL);
  }

  @Test
  void snapshotAtTheCheckpointOfAConsumerOfAnotherKindIsKept() {
    log.appendRecords(80);
    log.registerConsumer("indexer", 8, false, "index");

    IntStream.rangeClosed(1, 10).forEach(step -> log.publishStored(8L * step, "ledger", BUDGET_BYTES / 13));

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset).containsExactly(8L, 80L);
  }

  @Test
  void snapshotAtTheCheckpointOfAConsumerOfAnotherKindIsKeptBeyondAQuarterOfTheBudget() {
    publishAroundCheckpointOfAnotherKind();
    log.appendRecords(BUDGET_RECORD_COUNT / 4);

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset).containsExactly(8L, 16L);
  }

  @Test
  void fullLogKeepsTheSnapshotAtTheCheckpointOfAConsumerOfAnotherKind() {
    publishAroundCheckpointOfAnotherKind();
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT)).isPresent();

    for (long offset : List.of(24L, 32L)) {
      assertThat(checkCommand(0, new SnapshotCommand.BeginSnapshot(offset, "ledger", BUDGET_BYTES / 5))).isEmpty();
      log.publishStored(offset, "ledger", BUDGET_BYTES / 5);
    }

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset).containsExactly(8L, 32L);
  }

  @Test
  void uploadWithinTheQuotaKeepsTheSnapshotAtTheCheckpointOfAConsumerOfAnotherKind() {
    setQuota(BUDGET_BYTES / 2);
    publishAroundCheckpointOfAnotherKind();
    log.appendRecords(BUDGET_RECORD_COUNT);
    log.publishStored(log.tail.getEndOffset(), "index", BUDGET_BYTES / 10);

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset).contains(8L, 16L).hasSize(3);
  }

  @Test
  void uploadBeyondTheQuotaDisplacesOnlyAnOlderSnapshot() {
    publishAroundCheckpointOfAnotherKind();
    log.appendRecords(BUDGET_RECORD_COUNT);
    log.publishStored(log.tail.getEndOffset(), "index", BUDGET_BYTES / 4);

    assertThat(log.state.getSnapshots().listSnapshots()).extracting(SnapshotInfo::offset).containsExactly(16L,
        log.tail.getEndOffset());
  }

  @Test
  void logWithoutItsFirstSnapshotTakesRecordsUpToTheQuota() {
    log.registerConsumer("indexer", 0, false, "index");

    assertThat(log.appendRecords(BUDGET_RECORD_COUNT * 90 / 100)).isEmpty();
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT * 2 / 100)).isPresent();
  }

  /** Six hours of 150 MB/s are 84% of the budget of a 4 TB disk. */
  @Test
  void unusedDefaultQuotaCausesNoEvictionAndNoRefusalBeforeOne() {
    log.registerConsumer("indexer", 0, true, "index");

    assertThat(log.appendRecords(BUDGET_RECORD_COUNT * 89 / 100)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.EVICTION)).isEmpty();
    assertThat(log.appendRecords(BUDGET_RECORD_COUNT / 10)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.EVICTION)).hasSize(1);
    assertThat(log.listDecisions(Decision.Type.REFUSAL_START)).isEmpty();
  }

  @Test
  void checkpointsOfAHolderBeyondTheBudgetMustHalveTheRestOfItsSegment() {
    log.registerConsumer("indexer", 0, false, "");
    log.appendRecords(BUDGET_RECORD_COUNT);
    long segmentEndOffset = log.segments.getStarts().get(1).getEndOffset();
    long minOffset = Math.ceilDiv(segmentEndOffset, 2);

    assertThat(checkCommand(0, new ConsumerCommand.Checkpoint("indexer", 1, 1))).isEmpty();
    assertThat(checkCommand(BUDGET_BYTES / 5, new ConsumerCommand.Checkpoint("indexer", 1, 1))).hasValueSatisfying(
        failure -> assertThat(failure.message()).contains("at offset " + minOffset + " or above"));
    assertThat(checkCommand(BUDGET_BYTES / 5, new ConsumerCommand.Checkpoint("indexer", 1, minOffset))).isEmpty();
  }

  /** A known issue: any limit on these commands would keep the holder from freeing the log. */
  @Test
  void expectedToFailCommandsOfAHolderStayWithinTheBudget() {
    log.registerConsumer("indexer", 0, false, "");
    log.appendRecords(BUDGET_RECORD_COUNT);

    Optional<Failure> failure = checkCommand(BUDGET_BYTES / 5, new ConsumerCommand.OpenConsumer("indexer"));
    assertThatThrownBy(() -> assertThat(failure).isPresent()).isInstanceOf(AssertionError.class);
  }

  @Test
  void replacementInAFullLogWaitsUntilThePreviousOneHasReleasedItsRoom() {
    long sizeBytes = BUDGET_BYTES * 22 / 100;
    for (String kind : List.of("ledger", "search")) {
      log.registerConsumer(kind, 0, false, kind);
      log.publishStored(0, kind, sizeBytes);
    }
    log.appendRecords(BUDGET_RECORD_COUNT);
    long endOffset = log.tail.getEndOffset();
    log.publishStored(endOffset, "ledger", sizeBytes);

    var replacement = new SnapshotCommand.BeginSnapshot(endOffset, "search", sizeBytes);
    assertThat(checkCommand(0, replacement)).map(Failure::code).contains(ErrorCode.OVERLOADED);
    assertThat(log.createExplainer(0).describeUsage().pinnedBytes()).isLessThanOrEqualTo(BUDGET_BYTES);
    log.moveCheckpoint("ledger", endOffset);
    assertThat(checkCommand(0, replacement)).isEmpty();
  }

  @Test
  void roomThatNoUploadMayTakeIsNotReportedBeyondTheBudget() {
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(BUDGET_RECORD_COUNT * 70 / 100);
    log.publishStored(log.tail.getEndOffset(), "ledger", BUDGET_BYTES / 4);

    RetentionResponse.Usage usage = log.createExplainer(0).describeUsage();
    assertThat(List.of(usage.usedBytes(), usage.pinnedBytes())).containsOnly(BUDGET_BYTES);
  }

  @Test
  void fullLogAcceptsTheFirstSnapshotsOfTwoKindsWithinItsQuota() {
    setQuota(BUDGET_BYTES / 3);
    List.of("ledger", "search").forEach(kind -> log.registerConsumer(kind, 0, false, kind));
    log.appendRecords(BUDGET_RECORD_COUNT);
    long endOffset = log.tail.getEndOffset();
    log.publishStored(endOffset, "ledger", BUDGET_BYTES / 6);

    Optional<Failure> failure =
        checkCommand(0, new SnapshotCommand.BeginSnapshot(endOffset, "search", BUDGET_BYTES / 6));
    assertThat(failure).isEmpty();
  }

  private void setQuota(long sizeBytes) {
    assumeTrue(formatVersion >= FormatVersion.V3, "snapshot-bytes needs format 3");
    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("snapshot-bytes", Long.toString(sizeBytes))));
  }

  private void publishAroundCheckpointOfAnotherKind() {
    log.appendRecords(16);
    log.registerConsumer("indexer", 8, false, "index");
    log.publishStored(8, "ledger", BUDGET_BYTES / 5);
    log.publishStored(16, "ledger", BUDGET_BYTES / 5);
  }

  private Optional<Failure> checkCommand(long laterBytes, Command command) {
    return log.state.checkCommand(log.segments, log.tail.bytePosition() + laterBytes, command);
  }

  private RetentionFixture createLog() {
    RetentionFixture created = RetentionFixture.createWithPositionPolicy();
    created.applyLeaderCommand(new LeaderCommand.RaiseFormat(formatVersion));
    return created;
  }
}
