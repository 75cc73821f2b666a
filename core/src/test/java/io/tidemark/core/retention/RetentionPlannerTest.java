package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.protocol.model.RetentionExplanation.Holder;
import io.tidemark.protocol.model.RetentionExplanation.Trend;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionPlannerTest {
  private static final long BUDGET_BYTES = RetentionFixture.BUDGET_BYTES;
  /** The number of records that take 1% of the budget, rounded up. */
  private static final int PERCENT = 41;

  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();

  @Test
  void cutsToRetainBytesAndNamesPositionSnapshotAtFloor() {
    assertThat(log.appendRecords(300 * PERCENT)).isEmpty();
    assertThat(log.getUsedBytes()).isBetween(BUDGET_BYTES * 56 / 100, BUDGET_BYTES * 65 / 100);
    SnapshotInfo snapshot = log.state.checkRead(0, "").orElseThrow().missingRange().orElseThrow().snapshot().get();
    assertThat(snapshot.offset()).isEqualTo(log.getFloorOffset());
  }

  @Test
  void evictableConsumerSurvivesLagBelowThreshold() {
    log.registerConsumer("indexer", 0, true, "");
    assertThat(log.appendRecords(88 * PERCENT)).isEmpty();
    assertThat(log.listDecisions()).isEmpty();
  }

  @Test
  void evictsOnlyTheConsumersThatReliefNeeds() {
    log.registerConsumer("dead", 0, true, "");
    log.appendRecords(5 * PERCENT);
    log.registerConsumer("slow", LogRequest.FROM_END, true, "");
    assertThat(log.appendRecords(87 * PERCENT)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.EVICTION)).extracting(Decision::subject).containsExactly("dead");
  }

  @Test
  void refusesNamingProtectedConsumerInsteadOfEvictionThatFreesNothing() {
    log.registerConsumer("audit", 0, false, "");
    log.registerConsumer("indexer", 0, true, "");
    Failure failure = log.appendRecords(100 * PERCENT).orElseThrow();
    assertThat(failure.code()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(failure.message()).contains("'audit'", "team-audit", "tidemark consumer evict orders audit");
    assertThat(log.listDecisions()).extracting(Decision::type).containsExactly(Decision.Type.REFUSAL_START);

    log.applyCommand(new ConsumerCommand.EvictConsumer("audit", "retired"));
    assertThat(log.appendRecords(100 * PERCENT)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.REFUSAL_END)).hasSize(1);
  }

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void plansNoEvictionOnReplicaThatHasLostSegmentsAboveTheLimit() {
    log.registerConsumer("audit", 0, false, "");
    log.appendUnplanned(99 * PERCENT);
    log.segments.removeFirst(1);
    assertThat(log.planNextCommand(0).orElseThrow()).isInstanceOf(LeaderCommand.StartRefusal.class);
  }

  @Test
  void doesNotEvictWhenNoSnapshotWouldAllowCut() {
    RetentionFixture strict = new RetentionFixture(Map.of());
    strict.registerConsumer("indexer", 0, true, "");
    assertThat(strict.appendRecords(100 * PERCENT).orElseThrow().message()).contains("absence of a snapshot");
    assertThat(strict.listDecisions(Decision.Type.EVICTION)).isEmpty();
  }

  @Test
  void cancelsEvictionWhenEntryOrderedBeforeItMakesItUnnecessaryOrUseless() {
    List<Command.RetentionCommand> races = List.of(new ConsumerCommand.Checkpoint("indexer", -1, 50 * PERCENT),
        new ConsumerCommand.RegisterConsumer("audit", 0, false, "", ""), new PolicyCommand.SetBudget(2 * BUDGET_BYTES));
    for (Command.RetentionCommand race : races) {
      RetentionFixture raced = RetentionFixture.createWithPositionPolicy();
      raced.registerConsumer("indexer", 0, true, "");
      raced.appendUnplanned(92 * PERCENT);
      LeaderCommand planned = raced.planNextCommand(0).orElseThrow();
      assertThat(planned).isInstanceOf(LeaderCommand.EvictForSpace.class);
      raced.applyCommand(race);
      raced.applyLeaderCommand(planned);
      assertThat(raced.listDecisions()).as(race.toString()).isEmpty();
    }
  }

  @Test
  void keepsSnapshotOfEvictedConsumerUntilItsSpaceIsNeeded() {
    log.registerConsumer("indexer", 0, true, "search");
    log.appendRecords(20 * PERCENT);
    log.publishExternal(20 * PERCENT, "search");
    log.appendRecords(80 * PERCENT);
    assertThat(log.state.checkRead(0, "indexer").orElseThrow().missingRange().orElseThrow().kindMatches()).isTrue();
    assertThat(log.appendRecords(20 * PERCENT)).isEmpty();
    assertThat(log.getFloorOffset()).isGreaterThan(20 * PERCENT);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "30, true"})
  void evictionPreviewNamesSnapshotOnlyIfItOutlastsTheNextCut(int snapshotPercent, boolean isRetained) {
    log.registerConsumer("indexer", 0, false, "search");
    log.appendRecords(snapshotPercent * PERCENT);
    log.publishExternal((long) snapshotPercent * PERCENT, "search");
    assertThat(log.appendRecords(100 * PERCENT).orElseThrow().code()).isEqualTo(ErrorCode.DISK_FULL);

    var preview = (Response.Eviction) log.createExplainer(0).previewEviction("indexer");
    var eviction = (Response.Eviction) log.applyCommand(new ConsumerCommand.EvictConsumer("indexer", "test"));
    log.runPlanner();

    assertThat(log.getFloorOffset()).isPositive();
    assertThat(log.state.getSnapshots().findNewest("search").isPresent()).isEqualTo(isRetained);
    assertThat(preview.snapshot()).isEqualTo(log.state.getSnapshots().findNewest("search"))
        .isEqualTo(eviction.snapshot());
  }

  @Test
  void refusalNamesTheProtectedConsumerThatShieldsAnEvictableOne() {
    log.appendRecords(8);
    log.registerConsumer("indexer", 0, true, "");
    log.registerConsumer("audit", 5, false, "");

    assertThat(log.appendRecords(100 * PERCENT).orElseThrow().message())
        .contains("team-audit", "consumer evict orders audit").doesNotContain("indexer");
    assertThat(log.listDecisions(Decision.Type.REFUSAL_START)).extracting(Decision::subject).containsExactly("audit");
    RetentionExplanation explanation = log.createExplainer(1024).explainRetention();
    assertThat(explanation.nextAction()).contains("'audit'");
    assertThat(explanation.millisUntilEviction()).isEmpty();
  }

  @Test
  void sharingLogWaitsForBudgetButNotForever() {
    log.applyCommand(new PolicyCommand.SetBudget(BUDGET_BYTES, 1, true));
    log.registerConsumer("indexer", 0, true, "");
    assertThat(log.appendRecords(100 * PERCENT).orElseThrow().code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(log.listDecisions()).isEmpty();
    log.mayAwaitBudget = false;
    assertThat(log.appendRecords(PERCENT)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.EVICTION)).hasSize(1);
  }

  @Test
  void makesRoomForLargeBatchAndRefusesOneThatCannotFit() {
    log.appendRecords(60 * PERCENT);
    assertThat(log.appendBatch(50 * PERCENT)).isEmpty();
    assertThat(log.appendBatch(99 * PERCENT).orElseThrow().code()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(log.appendRecords(10 * PERCENT)).isEmpty();
    assertThat(log.listDecisions(Decision.Type.REFUSAL_END)).hasSize(1);
  }

  @Test
  void exhaustedReserveAdmitsOnlyCommandsThatCanFreeSpace() {
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(100 * PERCENT);
    log.registerConsumer("current", LogRequest.FROM_END, false, "");
    Command idle = new ConsumerCommand.OpenConsumer("current");
    assertThat(log.state.checkCommand(log.segments, log.tail.bytePosition(), idle)).isEmpty();
    long laterPosition = log.tail.bytePosition() + (300 << 10);
    assertThat(log.state.checkCommand(log.segments, laterPosition, idle)).isPresent();
    assertThat(log.state.checkCommand(log.segments, laterPosition, new ConsumerCommand.Checkpoint("audit", -1, 9)))
        .isEmpty();
    assertThat(log.state.checkCommand(log.segments, laterPosition, new ConsumerCommand.EvictConsumer("audit", "x")))
        .isEmpty();
  }

  @Test
  @Tag("long")
  void decisionsNeitherGrowTheStateNorFillTheBudget() {
    for (int round = 0; round < 400; round++) {
      assertThat(log.appendRecords(100 * PERCENT)).isEmpty();
      log.segments.removeFirst(log.segments.findSegment(log.getFloorOffset()));
      assertThat(log.state.captureState().get()).hasSizeLessThan(20_000);
    }
    assertThat(log.listDecisions(Decision.Type.DECISION_EXPIRY)).isNotEmpty();
    assertThat(DecisionChain.findDefect(log.listDecisions())).isEmpty();
    assertThat(log.state.isBlobObsolete(BlobNames.formatPageName(0), 0)).isTrue();
  }

  @Test
  void forecastsTheEvictionOfAConsumerBeforeItsFirstCheckpointIsOverdue() {
    log.registerConsumer("silent", 0, true, "");
    log.appendRecords(1000);
    log.timeMillis += 30_000;
    log.appendRecords(480);
    RetentionExplanation explanation = log.createExplainer(16 * 1024).explainRetention();
    assertThat(explanation.holders()).extracting(Holder::trend).containsExactly(Trend.UNKNOWN);
    assertThat(explanation.millisUntilEviction().orElseThrow())
        .isCloseTo((long) ((4096 * 0.9 - 1480) / 16 * 1000), withinPercentage(2));
  }

  @Test
  void explainsTrendsAndTimeUntilEviction() {
    List.of("stalled", "slow", "fast").forEach(name -> log.registerConsumer(name, 0, true, ""));
    log.appendRecords(1000);
    log.moveCheckpoint("stalled", 1);
    for (int second = 1; second <= 30; second++) {
      log.timeMillis += 1000;
      log.appendRecords(16);
      log.moveCheckpoint("slow", 8L * second);
      log.moveCheckpoint("fast", 32L * second);
    }
    RetentionExplanation explanation = log.createExplainer(16 * 1024).explainRetention();
    assertThat(explanation.holders()).extracting(Holder::trend)
        .containsExactly(Trend.STALLED, Trend.FALLING_BEHIND, Trend.CATCHING_UP);
    assertThat(explanation.holders().getFirst().pinnedBytes()).isCloseTo(1480 * 1024, withinPercentage(2));
    assertThat(explanation.millisUntilEviction().orElseThrow())
        .isCloseTo((long) ((4096 * 0.9 - 1480) / 16 * 1000), withinPercentage(2));
    assertThat(explanation.millisUntilRefusal()).isEmpty();
    assertThat(explanation.nextAction()).contains("'stalled'", "evicted");
  }
}
