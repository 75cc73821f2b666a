package io.tidemark.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long BYTES_PER_MILLISECOND = 1_000;

  private final CatchUpBudget budget = new CatchUpBudget(1_000 * BYTES_PER_MILLISECOND, 0);

  @Test
  void limitsReadsOnlyWhileTheNodeStoresRecords() {
    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 0)).isZero();

    budget.recordAppend(0);

    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 0)).isEqualTo(5_000 * MILLISECOND);
    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 1_000 * MILLISECOND)).isZero();
  }

  @Test
  void callersShareOneRateAndSaveUpOnlyAShortBurst() {
    long nowNanos = 60_000 * MILLISECOND;
    budget.recordAppend(nowNanos);

    assertThat(budget.chargeRead(30 * BYTES_PER_MILLISECOND, nowNanos)).isEqualTo(20 * MILLISECOND);
    assertThat(budget.chargeRead(30 * BYTES_PER_MILLISECOND, nowNanos)).isEqualTo(50 * MILLISECOND);
  }

  @Test
  void aRateOfZeroIsNoLimit() {
    CatchUpBudget unlimited = new CatchUpBudget(0, 0);
    unlimited.recordAppend(0);

    assertThat(unlimited.chargeRead(1 << 30, 0)).isZero();
  }
}
