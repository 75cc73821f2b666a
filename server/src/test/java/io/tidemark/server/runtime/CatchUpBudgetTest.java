package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long BYTES_PER_MILLISECOND = 1_000;

  private final CatchUpBudget budget = new CatchUpBudget(1_000 * BYTES_PER_MILLISECOND, 0);

  @Test
  void limitsReadsOnlyWhileTheNodeStoresRecords() {
    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 0)).isZero();

    budget.recordAppend(1, 0, 0);

    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 0)).isEqualTo(5_000 * MILLISECOND);
    assertThat(budget.chargeRead(5_000 * BYTES_PER_MILLISECOND, 1_000 * MILLISECOND)).isZero();
  }

  @Test
  void callersShareOneRateAndSaveUpOnlyAShortBurst() {
    long nowNanos = 60_000 * MILLISECOND;
    budget.recordAppend(1, 0, nowNanos);

    assertThat(budget.chargeRead(30 * BYTES_PER_MILLISECOND, nowNanos)).isEqualTo(20 * MILLISECOND);
    assertThat(budget.chargeRead(30 * BYTES_PER_MILLISECOND, nowNanos)).isEqualTo(50 * MILLISECOND);
  }

  @Test
  void allowsThreeTimesTheAppendRateIfThatIsMore() {
    budget.recordAppend(10_000 * BYTES_PER_MILLISECOND, 0, 1_000 * MILLISECOND);

    assertThat(budget.chargeRead(3_000 * BYTES_PER_MILLISECOND, 1_000 * MILLISECOND)).isEqualTo(90 * MILLISECOND);
  }

  @Test
  void allowsAQuarterWhileNewRecordsQueueForTheDisk() {
    budget.recordAppend(1, 5 << 20, 0);

    assertThat(budget.chargeRead(100 * BYTES_PER_MILLISECOND, 0)).isEqualTo(400 * MILLISECOND);
    assertThat(budget.chargeRead(100 * BYTES_PER_MILLISECOND, 400 * MILLISECOND)).isEqualTo(100 * MILLISECOND);
  }

  @Test
  void aBacklogShrinksWhileNewRecordsQueueForTheDisk() {
    long appendedBytes = recordAppends(0, 2_000, 5 << 20);

    long delayNanos = budget.chargeRead(appendedBytes, 2_000 * MILLISECOND);

    assertThat(delayNanos).as("time to read the appends of 2 s").isBetween(900 * MILLISECOND, 1_000 * MILLISECOND);
  }

  @Test
  void theFirstReadAfterAnIdlePeriodIsPacedByTheCurrentAppendRate() {
    long appendedBytes = recordAppends(600_000, 603_000, 0);

    long delayNanos = budget.chargeRead(appendedBytes, 603_000 * MILLISECOND);

    assertThat(delayNanos).as("time to read the appends of 3 s").isBetween(900 * MILLISECOND, 1_000 * MILLISECOND);
  }

  @Test
  void aRateOfZeroIsNoLimit() {
    CatchUpBudget unlimited = new CatchUpBudget(0, 0);
    unlimited.recordAppend(1, 0, 0);

    assertThat(unlimited.chargeRead(1 << 30, 0)).isZero();
  }

  /** Appends at ten times the configured read rate, and returns the number of bytes. */
  private long recordAppends(long startMillis, long endMillis, long unflushedBytes) {
    long byteCount = 10 * BYTES_PER_MILLISECOND;
    for (long timeMillis = startMillis + 1; timeMillis <= endMillis; timeMillis++) {
      budget.recordAppend(byteCount, unflushedBytes, timeMillis * MILLISECOND);
    }
    return byteCount * (endMillis - startMillis);
  }
}
