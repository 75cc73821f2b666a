package io.tidemark.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.LogMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which reports may wait for a later division. */
class TrackedLogTest {
  private static final long BUDGET_BYTES = 1_000_000_000;

  private final LogMetadata entry =
      LogMetadata.of(new LogDescriptor(1, "orders", List.of(1, 2, 3), LogSettings.DEFAULTS, BUDGET_BYTES));
  private final TrackedLog log = new TrackedLog(entry, true, 0);

  @Test
  void sharingLogIsRoutineOnlyWhileItsBudgetCoversItsDemand() {
    assertThat(log.isRoutineReport(createUsage(0, 300_000_000, 10_000_000, 0))).isTrue();
    assertThat(log.isRoutineReport(createUsage(0, 300_000_001, 10_000_000, 0))).isFalse();
    assertThat(log.isRoutineReport(createUsage(0, 0, 41_000_000, 0))).isFalse();
  }

  @Test
  void fixedLogIsRoutineAtAnyUseWithinItsBudget() {
    RetentionResponse.Usage full = createUsage(BUDGET_BYTES, BUDGET_BYTES, 0, 0);
    assertThat(log.isRoutineReport(full)).as("a new max-bytes").isFalse();
    log.recordUsage(full, true, 0);

    assertThat(log.isRoutineReport(full)).isTrue();
    assertThat(log.isRoutineReport(createUsage(BUDGET_BYTES, BUDGET_BYTES + 1, 0, 0))).isFalse();
    assertThat(log.isRoutineReport(createUsage(BUDGET_BYTES, 0, 0, 2 * BUDGET_BYTES))).isFalse();
  }

  @Test
  void firstReportToANewControllerIsNotRoutine() {
    assertThat(new TrackedLog(entry, false, 0).isRoutineReport(createUsage(0, 0, 0, 0))).isFalse();
  }

  private static RetentionResponse.Usage createUsage(long maxBytes, long usedBytes, long bytesPerSecond,
      long requestedBytes) {
    return new RetentionResponse.Usage(BUDGET_BYTES, maxBytes, usedBytes, usedBytes, bytesPerSecond, 0, false, false, 0,
        requestedBytes);
  }
}
