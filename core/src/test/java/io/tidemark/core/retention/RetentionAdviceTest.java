package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.RetentionExplanation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionAdviceTest {
  private static final int BUDGET_RECORD_COUNT = (int) (RetentionFixture.BUDGET_BYTES / RetentionFixture.RECORD_BYTES);

  @ParameterizedTest
  @CsvSource({"1, audit", "2, indexer"})
  void refusalNamesTheConsumerThatHoldsTheFloorFromFormatTwoOn(int formatVersion, String expectedSubject) {
    RetentionFixture log = RetentionFixture.createWithPositionPolicy();
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(formatVersion));
    log.registerConsumer("indexer", 0, true, "");
    log.appendRecords(BUDGET_RECORD_COUNT / 2);
    log.registerConsumer("audit", LogRequest.FROM_END, false, "");

    assertThat(log.appendBatch(BUDGET_RECORD_COUNT).orElseThrow().message()).contains("indexer")
        .doesNotContain("audit");
    assertThat(log.listDecisions(Decision.Type.REFUSAL_START)).extracting(Decision::subject)
        .containsExactly(expectedSubject);
  }

  @Test
  void refusalOfAnOversizedAppendBlamesNoCurrentConsumer() {
    RetentionFixture log = RetentionFixture.createWithPositionPolicy();
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(FormatVersion.V2));
    log.appendRecords(BUDGET_RECORD_COUNT / 2);
    log.registerConsumer("audit", log.tail.getEndOffset() - 1, false, "");

    assertThat(log.appendBatch(BUDGET_RECORD_COUNT).orElseThrow().message()).contains("smaller batches")
        .doesNotContain("audit");
    assertThat(log.listDecisions(Decision.Type.REFUSAL_START)).extracting(Decision::subject).containsExactly("orders");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advisesASnapshotBeforeAnEvictionThatWouldFreeNothing(boolean hasEarlySnapshot) {
    RetentionFixture log = new RetentionFixture(Map.of());
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(8);
    if (hasEarlySnapshot) {
      log.publishExternal(5, "state");
    }

    assertThat(log.appendRecords(BUDGET_RECORD_COUNT).orElseThrow().message())
        .contains("tidemark snapshot publish", "'audit'").doesNotContain("consumer evict");
    RetentionExplanation explanation = log.createExplainer(0).explainRetention();
    assertThat(explanation.nextAction()).contains("snapshot", "'audit'");
    assertThat(explanation.holders().getFirst().type()).isEqualTo(
        hasEarlySnapshot ? RetentionExplanation.Type.PROTECTED_CONSUMER : RetentionExplanation.Type.SNAPSHOT);
  }

  @Test
  void advisesNoCutOfALogThatKeepsEveryRecord() {
    RetentionFixture log = new RetentionFixture(Map.of("snapshot-policy", "none"));
    log.appendRecords(8);
    RetentionExplanation explanation = log.createExplainer(0).explainRetention();
    assertThat(explanation.nextAction()).contains("snapshot-policy=none");
    assertThat(explanation.holders()).singleElement().satisfies(holder -> assertThat(holder.commands()).isEmpty());

    log.registerConsumer("audit", 0, false, "");
    String refusal = log.appendRecords(BUDGET_RECORD_COUNT).orElseThrow().message();
    assertThat(List.of(refusal, log.createExplainer(0).explainRetention().nextAction())).allSatisfy(
        text -> assertThat(text).contains("snapshot-policy=none", "archive-uri").doesNotContain("position", "publish",
            "evict"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void evictionOffersNoSnapshotOfAnotherKind(int formatVersion) {
    RetentionFixture log = new RetentionFixture(Map.of());
    log.applyLeaderCommand(new LeaderCommand.RaiseFormat(formatVersion));
    log.registerConsumer("indexer", 0, false, "search");
    log.appendRecords(80);
    log.publishExternal(80, "ledger");

    assertThat(((Response.Eviction) log.createExplainer(0).previewEviction("indexer")).snapshot()).isEmpty();
    assertThat(((Response.Eviction) log.applyCommand(new ConsumerCommand.EvictConsumer("indexer", "test"))).snapshot()
        .isPresent()).as("format 1 applies the command as before").isEqualTo(formatVersion == FormatVersion.V1);
  }

  @Test
  void lagOfAStoppedConsumerGrowsWhileTheLogIsIdle() {
    RetentionFixture log = RetentionFixture.createWithPositionPolicy();
    log.registerConsumer("audit", 0, false, "");
    log.appendRecords(8);
    log.registerConsumer("current", LogRequest.FROM_END, false, "");
    log.timeMillis += 3_600_000;

    assertThat(log.createExplainer(0).listConsumers()).extracting(consumer -> consumer.lagMillis())
        .containsExactly(3_600_000L, 0L);
    assertThat(log.createExplainer(0).explainRetention().holders().getFirst().lagMillis()).isEqualTo(3_600_000);
  }

  @Test
  void lagIsTheAgeOfTheRecordWhateverTheAppendRate() {
    RetentionFixture log = RetentionFixture.createWithPositionPolicy();
    log.appendBatch(40);
    log.registerConsumer("after-burst", LogRequest.FROM_END, false, "");
    for (int index = 0; index < 10; index++) {
      log.appendBatch(1);
      log.timeMillis += 60_000;
    }
    log.timeMillis += 86_400_000;
    log.registerConsumer("after-pause", LogRequest.FROM_END, false, "");
    log.appendBatch(8);

    assertThat(log.createExplainer(0).listConsumers()).extracting(consumer -> consumer.lagMillis())
        .containsExactly(87_000_000L, 0L);
  }
}
