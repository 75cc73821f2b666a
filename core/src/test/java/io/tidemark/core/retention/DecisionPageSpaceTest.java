package io.tidemark.core.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.space.Budget;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.PolicyCommand;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DecisionPageSpaceTest {
  /** A known issue: no space is reserved ahead for these bytes, and logs with {@code max-bytes} release none. */
  @Test
  void expectedToFailUncountedPagesOfSmallLogFitInItsOverhead() {
    RetentionFixture log = new RetentionFixture(Map.of());
    log.applyCommand(new PolicyCommand.SetBudget(Budget.MIN_BYTES, 1, false));
    RetentionData data = log.state.getData();
    for (int index = 0; index < 3000; index++) {
      log.registerConsumer("audit", 0, false, "");
      log.applyCommand(new ConsumerCommand.EvictConsumer("audit", "x".repeat(1000)));
      log.runPlanner();
    }
    long uncountedBytes = data.decisions.getPageBytes() - data.getBlobBytes();

    assertThatThrownBy(() -> assertThat(uncountedBytes).isLessThanOrEqualTo(SpaceDivision.LOG_OVERHEAD_BYTES))
        .isInstanceOf(AssertionError.class);
  }
}
