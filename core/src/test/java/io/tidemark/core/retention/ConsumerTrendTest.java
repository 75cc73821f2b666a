package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.RetentionExplanation.Trend;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConsumerTrendTest {
  private static final String NAME = "reader";
  private static final int RECORDS_PER_SECOND = 4;

  private final RetentionFixture log = RetentionFixture.createWithPositionPolicy();
  private long endOffset;

  @BeforeEach
  void registerConsumer() {
    log.registerConsumer(NAME, 0, true, "");
  }

  @Test
  void consumerThatReachesTheEndEvery30SecondsIsCurrentInBetween() {
    assertThat(runLog(29, 30, end -> end)).containsOnly(Trend.UNKNOWN);
    assertThat(runLog(1, 1, end -> end - 1)).containsOnly(Trend.CURRENT);
    assertThat(runLog(120, 30, end -> end - 1)).containsOnly(Trend.CURRENT);
  }

  @Test
  void consumerThatGainsEvery30SecondsIsCatchingUpInBetween() {
    appendRecords(800);
    log.timeMillis += 60_000;
    LongUnaryOperator getCheckpoint = end -> (end - 800) * 3 / 2;
    runLog(60, 30, getCheckpoint);
    assertThat(runLog(90, 30, getCheckpoint)).containsOnly(Trend.CATCHING_UP);
  }

  @Test
  void consumerThatLosesEvery30SecondsIsFallingBehind() {
    runLog(60, 30, end -> end / 2);
    assertThat(runLog(90, 30, end -> end / 2)).containsOnly(Trend.FALLING_BEHIND);
  }

  @Test
  void consumerIsStalledOnceItsCheckpointIsOverdue() {
    runLog(60, 30, end -> end);
    assertThat(runLog(44, Integer.MAX_VALUE, end -> end)).containsOnly(Trend.CURRENT);
    assertThat(runLog(8, Integer.MAX_VALUE, end -> end)).endsWith(Trend.STALLED);
  }

  @Test
  void consumerWithoutAnyCheckpointIsStalledAfter75Seconds() {
    assertThat(runLog(60, Integer.MAX_VALUE, end -> end)).containsOnly(Trend.UNKNOWN);
    assertThat(runLog(15, Integer.MAX_VALUE, end -> end)).endsWith(Trend.STALLED);
  }

  @Test
  void firstRecordAfterAnIdleHourStallsNoConsumer() {
    runLog(20, 1, end -> end);
    log.timeMillis += 3_600_000;
    assertThat(runLog(5, Integer.MAX_VALUE, end -> end)).containsOnly(Trend.CURRENT);
  }

  @Test
  void forecastsAnEvictionThatComesBeforeTheNextCheckpoint() {
    runLog(60, 30, end -> end);
    runLog(1, 30, end -> end);
    assertThat(log.createExplainer(RetentionFixture.BUDGET_BYTES / 10).explainRetention().millisUntilEviction())
        .hasValueSatisfying(millis -> assertThat(millis).isBetween(8_000L, 10_000L));
    assertThat(log.createExplainer(RetentionFixture.BUDGET_BYTES / 100).explainRetention().millisUntilEviction())
        .isEmpty();
  }

  /** Returns the trend after each second. {@code getCheckpoint} maps the end of the log to the consumer's position. */
  private List<Trend> runLog(int durationSeconds, int intervalSeconds, LongUnaryOperator getCheckpoint) {
    List<Trend> trends = new ArrayList<>();
    for (int second = 1; second <= durationSeconds; second++) {
      log.timeMillis += 1000;
      appendRecords(RECORDS_PER_SECOND);
      if (second % intervalSeconds == 0) {
        log.moveCheckpoint(NAME, getCheckpoint.applyAsLong(endOffset));
      }
      trends.add(log.createExplainer(0).explainRetention().holders().getFirst().trend());
    }
    return trends;
  }

  private void appendRecords(int recordCount) {
    assertThat(log.appendRecords(recordCount)).isEmpty();
    endOffset += recordCount;
  }
}
