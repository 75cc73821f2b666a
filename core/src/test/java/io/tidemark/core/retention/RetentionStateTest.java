package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class RetentionStateTest {
  private final RetentionFixture log = new RetentionFixture(Map.of());

  @BeforeEach
  void appendRecords() {
    log.appendUnplanned(100);
  }

  @Test
  void neverCutsWithoutSnapshotAndSaysWhy() {
    Response.Trimmed trimmed = (Response.Trimmed) log.applyCommand(new PolicyCommand.Trim(50));
    assertThat(trimmed.floorOffset()).isZero();
    assertThat(trimmed.limitedBy()).contains("absence of a snapshot");
    assertThat(log.listDecisions()).isEmpty();
  }

  @Test
  void cutsToLowestOfCheckpointsAndDeclaredSnapshotKinds() {
    log.registerConsumer("balances", 40, false, "ledger");
    log.publishExternal(90, "search");
    assertThat(log.trimLog()).isZero();
    log.publishExternal(30, "ledger");
    assertThat(log.trimLog()).isEqualTo(30);
    log.publishExternal(95, "ledger");
    assertThat(log.trimLog()).isEqualTo(40);
    log.applyCommand(new ConsumerCommand.UnregisterConsumer("balances"));
    assertThat(log.trimLog()).isEqualTo(95);
  }

  @Test
  void registrationOrderedBeforePlannedCutWins() {
    log.publishExternal(90, "");
    LeaderCommand planned = new LeaderCommand.AdvanceFloor(90, "tester", "test",
        new LeaderCommand.TrimSummary(0, 90, 900, Map.of(4, 5L, 5, 50L)));
    log.registerConsumer("late", 10, true, "");
    log.applyLeaderCommand(planned);
    assertThat(log.getFloorOffset()).isEqualTo(10);
    assertThat(log.listDecisions()).singleElement().satisfies(decision -> {
      assertThat(decision.checkpoints()).isEqualTo(Map.of("late", 10L));
      assertThat(decision.snapshots()).extracting(SnapshotInfo::offset).containsExactly(90L);
      assertThat(decision.replicasLeftBehind()).containsExactly(4);
      assertThat(decision.freedBytes()).isEqualTo(100);
    });
  }

  @Test
  void fencesEarlierInstanceAlsoAfterNameIsReused() {
    long firstEpoch =
        ((ConsumerResponse.ConsumerResult) log.registerConsumer("indexer", 0, false, "")).consumer().epoch();
    log.applyCommand(new ConsumerCommand.UnregisterConsumer("indexer"));
    long secondEpoch =
        ((ConsumerResponse.ConsumerResult) log.registerConsumer("indexer", 0, false, "")).consumer().epoch();
    assertRefused(new ConsumerCommand.Checkpoint("indexer", firstEpoch, 10), ErrorCode.CONSUMER_FENCED);
    assertThat(log.applyCommand(new ConsumerCommand.Checkpoint("indexer", secondEpoch, 10))).isEqualTo(Response.DONE);
    log.applyCommand(new ConsumerCommand.RewindConsumer("indexer", 5));
    assertRefused(new ConsumerCommand.Checkpoint("indexer", secondEpoch, 20), ErrorCode.CONSUMER_FENCED);
  }

  @Test
  void refusesInvalidCommandsWithoutChangingState() {
    log.registerConsumer("indexer", 50, false, "");
    log.publishExternal(20, "");
    log.trimLog();
    assertRefused(new ConsumerCommand.RegisterConsumer("indexer", 60, false, "", ""), ErrorCode.CONSUMER_EXISTS);
    assertRefused(new ConsumerCommand.RegisterConsumer("new", 19, false, "", ""), ErrorCode.BELOW_FLOOR);
    assertRefused(new ConsumerCommand.RegisterConsumer("new", 101, false, "", ""), ErrorCode.OFFSET_OUT_OF_RANGE);
    assertRefused(new ConsumerCommand.RegisterConsumer("a/b", 20, false, "", ""), ErrorCode.INVALID_ARGUMENT);
    assertRefused(new ConsumerCommand.Checkpoint("indexer", -1, 49), ErrorCode.INVALID_ARGUMENT);
    assertRefused(new ConsumerCommand.Checkpoint("indexer", -1, 101), ErrorCode.OFFSET_OUT_OF_RANGE);
    assertRefused(new ConsumerCommand.RewindConsumer("indexer", 19), ErrorCode.BELOW_FLOOR);
    assertRefused(new ConsumerCommand.OpenConsumer("absent"), ErrorCode.UNKNOWN_CONSUMER);
    assertRefused(new ConsumerCommand.EvictConsumer("indexer", " "), ErrorCode.INVALID_ARGUMENT);
    assertRefused(new SnapshotCommand.BeginSnapshot(19, "", 1), ErrorCode.BELOW_FLOOR);
    assertRefused(new SnapshotCommand.BeginSnapshot(50, "", Long.MAX_VALUE), ErrorCode.DISK_FULL);
    assertRefused(new SnapshotCommand.PublishExternalSnapshot(50, "", "s3://x", 1, "abc"), ErrorCode.INVALID_ARGUMENT);
    assertRefused(new PolicyCommand.UpdateSettings(Map.of("max-bytes", "x")), ErrorCode.INVALID_ARGUMENT);
    assertRefused(new PolicyCommand.MarkDeleted(), ErrorCode.LOG_IN_USE);
  }

  @Test
  void evictedConsumerLearnsDecisionRangeAndSnapshotUntilItRegistersAgain() {
    log.registerConsumer("indexer", 10, false, "search");
    log.publishExternal(60, "search");
    log.publishExternal(80, "ledger");
    Response.Eviction eviction =
        (Response.Eviction) log.applyCommand(new ConsumerCommand.EvictConsumer("indexer", "gone"));
    log.applyCommand(new PolicyCommand.Trim(50));

    MissingRange range = log.state.checkRead(70, "indexer").orElseThrow().missingRange().orElseThrow();
    assertThat(List.of(range.fromOffset(), range.floorOffset(), range.decisionId()))
        .containsExactly(10L, 50L, eviction.decisionId());
    assertThat(range.snapshot().orElseThrow().kind()).isEqualTo("search");
    assertRefused(new ConsumerCommand.Checkpoint("indexer", -1, 70), ErrorCode.CONSUMER_EVICTED);

    log.trimLog();
    assertThat(log.state.checkRead(90, "indexer").orElseThrow().missingRange().orElseThrow().kindMatches()).isFalse();
    log.registerConsumer("indexer", 80, false, "");
    assertThat(log.state.checkRead(90, "indexer")).isEmpty();
  }

  @Test
  void keepsNewestSnapshotsAndTheOneBeingRestored() {
    log.publishStored(10, "", 100);
    log.registerConsumer("restoring", 10, false, "");
    IntStream.of(20, 30, 40, 50).forEach(offset -> log.publishStored(offset, "", 100));
    assertThat(listSnapshotOffsets()).containsExactly(10L, 30L, 40L, 50L);
    log.moveCheckpoint("restoring", 11);
    assertThat(listSnapshotOffsets()).containsExactly(30L, 40L, 50L);
    assertThat(log.state.getRequiredBlobNames()).hasSize(3);
  }

  @Test
  void alwaysHasRoomForAnotherUploadOfTheLargestSize() {
    for (int offset = 1; offset <= 10; offset++) {
      assertThat(log.publishStored(offset, "", RetentionFixture.BUDGET_BYTES / 4))
          .isInstanceOf(SnapshotResponse.SnapshotPublished.class);
    }
    assertThat(listSnapshotOffsets()).containsExactly(10L);
  }

  @Test
  void openUploadNeitherAllowsCutNorSurvivesBelowFloor() {
    long snapshotId =
        ((SnapshotResponse.UploadOpened) log.applyCommand(new SnapshotCommand.BeginSnapshot(30, "", 10))).snapshotId();
    String blobName = BlobNames.formatSnapshotName(snapshotId);
    assertThat(log.trimLog()).isZero();
    assertThat(log.state.isBlobObsolete(blobName, log.tail.getIndex())).isFalse();

    log.publishExternal(60, "");
    log.trimLog();
    assertThat(log.applyLeaderCommand(new LeaderCommand.CommitSnapshot(snapshotId, "0".repeat(64))))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.BELOW_FLOOR));
    assertThat(log.state.isBlobObsolete(blobName, log.tail.getIndex())).isTrue();
    assertThat(log.state.isBlobObsolete(blobName, snapshotId - 1)).isFalse();
  }

  @Test
  void limitsOpenUploadsAndConsumers() {
    for (int index = 0; index < SnapshotCommands.MAX_UPLOAD_COUNT; index++) {
      log.applyCommand(new SnapshotCommand.BeginSnapshot(0, "", 1));
    }
    assertRefused(new SnapshotCommand.BeginSnapshot(0, "", 1), ErrorCode.LIMIT_EXCEEDED);
    for (int index = 0; index < ConsumerCommands.MAX_CONSUMER_COUNT; index++) {
      log.registerConsumer("consumer-" + index, 0, false, "");
    }
    assertRefused(new ConsumerCommand.RegisterConsumer("extra", 0, false, "", ""), ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void raisedMaxBytesWaitsForControllerAndStaleControllerIsFenced() {
    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-bytes", "2MiB")));
    assertThat(log.state.getBudgetBytes()).isEqualTo(2 << 20);
    log.applyCommand(new PolicyCommand.UpdateSettings(Map.of("max-bytes", "8MiB")));
    assertThat(log.state.getBudgetBytes()).isEqualTo(2 << 20);
    log.applyCommand(new PolicyCommand.SetBudget(16 << 20, 7, false));
    assertThat(log.state.getBudgetBytes()).isEqualTo(8 << 20);
    assertRefused(new PolicyCommand.SetBudget(4 << 20, 6, false), ErrorCode.INVALID_ARGUMENT);
    assertThat(log.listDecisions(Decision.Type.POLICY_CHANGE)).hasSize(2);
  }

  @Test
  void chainRevealsAlteredAndRemovedDecisions() {
    log.publishExternal(90, "");
    IntStream.of(10, 20, 30).forEach(offset -> log.applyCommand(new PolicyCommand.Trim(offset)));
    List<Decision> chain = log.listDecisions();
    assertThat(DecisionChain.findDefect(chain)).isEmpty();
    assertThat(DecisionChain.findDefect(List.of(chain.get(0), chain.get(2)))).isPresent();

    Decision original = chain.get(1);
    Decision altered = new Decision(2, original.type(), original.timeMillis(), "intruder", original.subject(),
        original.reason(), 10, 20, original.freedBytes(), original.checkpoints(), original.snapshots(), List.of(),
        original.previousHash(), original.hash());
    assertThat(DecisionChain.findDefect(List.of(chain.get(0), altered))).get().asString().contains("decision 2");
    assertThat(DecisionChain.findDefect(List.of(chain.get(0), DecisionChain.addHash(altered), chain.get(2)))).get()
        .asString().contains("decision 3");
  }

  private List<Long> listSnapshotOffsets() {
    return log.state.getSnapshots().listSnapshots().stream().map(SnapshotInfo::offset).toList();
  }

  private void assertRefused(Command.RetentionCommand command, ErrorCode expectedCode) {
    byte[] before = log.state.captureState().get();
    assertThat(log.applyCommand(command))
        .isInstanceOfSatisfying(Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    assertThat(log.state.captureState().get()).isEqualTo(before);
  }

  @Test
  @Tag("long")
  void refusesManifestsThatWouldMakeStateCheckpointTooLargeToSend() {
    RetentionFixture fixture = new RetentionFixture(Map.of("snapshots-per-kind", "100"));
    fixture.applyLeaderCommand(new LeaderCommand.RaiseFormat(FormatVersion.V2));
    String uri = "\u20ac".repeat(Limits.MAX_TEXT_LENGTH);
    IntFunction<Response> publish =
        index -> fixture
            .applyCommand(new SnapshotCommand.PublishExternalSnapshot(0, "kind-" + index / 100, uri, 1, ""));

    assertThat(IntStream.range(0, 4000).mapToObj(publish).filter(Failure.class::isInstance).findFirst())
        .hasValueSatisfying(refusal -> assertThat(((Failure) refusal).code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));

    assertThat(fixture.state.captureState().get().length).isLessThan(Limits.MAX_FRAME_BYTES / 3);
    fixture.applyCommand(new PolicyCommand.UpdateSettings(Map.of("snapshots-per-kind", "2")));
    assertThat(publish.apply(0)).isInstanceOf(SnapshotResponse.SnapshotPublished.class);
  }
}
