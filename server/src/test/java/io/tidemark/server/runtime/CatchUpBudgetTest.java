package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;

/** Rates are in MB/s, which is also kB per millisecond. The configured limit is 500. */
class CatchUpBudgetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int READ_BYTES = 1_000_000;
  private static final DoubleUnaryOperator FAST_DISK = _ -> 0.5;
  private static final DoubleUnaryOperator SATURATED_DISK = _ -> 5;

  private final BackgroundReadLimiter limiter = new BackgroundReadLimiter(500_000_000, 0);
  private final CatchUpBudget budget = new CatchUpBudget(limiter, 0);
  private long nowNanos;

  @Test
  void limitsReadsOnlyWhileTheNodeStoresRecords() {
    assertThat(budget.chargeRead(2_500_000_000L, 0)).isZero();

    budget.recordAppend(1, 0);
    assertThat(budget.chargeRead(2_500_000_000L, 0)).isEqualTo(5_000 * MILLISECOND);
    assertThat(budget.chargeRead(2_500_000_000L, 1_000 * MILLISECOND)).isZero();
  }

  @Test
  void replicasShareOneRateAndSaveUpOnlyAShortBurst() {
    nowNanos = 60_000 * MILLISECOND;
    budget.recordAppend(1, nowNanos);

    assertThat(budget.chargeRead(15_000_000, nowNanos)).isEqualTo(20 * MILLISECOND);
    assertThat(new CatchUpBudget(limiter, 0).chargeRead(15_000_000, nowNanos)).isEqualTo(50 * MILLISECOND);
  }

  @Test
  void allowsOverThreeTimesTheAppendRateFromTheFirstRead() {
    nowNanos = 600_000 * MILLISECOND;
    runDisk(3_000, 400, 0, FAST_DISK);

    assertThat(runDisk(1_000, 400, 1, FAST_DISK)).isCloseTo(1_400, withinPercentage(3));
  }

  @Test
  void findsTheRateAtWhichFlushesStayFast() {
    DoubleUnaryOperator disk = readRate -> readRate > 300 ? 5 : 0.5;
    runDisk(3_000, 10, 0, disk);

    assertThat(runDisk(10_000, 10, 1, disk)).isBetween(200.0, 300.0);
    assertThat(limiter.isYielding(nowNanos)).isTrue();
  }

  @Test
  void everyBacklogShrinksOnASaturatedDisk() {
    runDisk(40_000, 100, 0, FAST_DISK);
    runDisk(1_000, 100, 2, SATURATED_DISK);

    assertThat(runDisk(5_000, 100, 2, SATURATED_DISK) / 2).isCloseTo(200, withinPercentage(5));
  }

  @Test
  void aBacklogShrinksWhileTheMeanAppendRateStillRises() {
    runDisk(18_000, 100, 0, FAST_DISK);
    runDisk(1_000, 100, 1, SATURATED_DISK);

    assertThat(runDisk(2_000, 100, 1, SATURATED_DISK)).isGreaterThan(190);
  }

  @Test
  void aSlowReadCountsTowardTheWaitOfItsCaller() {
    runDisk(40_000, 100, 0, FAST_DISK);
    runDisk(1_000, 100, 1, SATURATED_DISK);

    assertThat(budget.chargeRead(READ_BYTES, 7 * MILLISECOND, nowNanos)).isZero();
  }

  @Test
  void yieldsToABurstButNotToALastingRise() {
    runDisk(40_000, 100, 0, FAST_DISK);
    runDisk(500, 200, 1, SATURATED_DISK);

    assertThat(runDisk(2_000, 200, 1, SATURATED_DISK)).isLessThan(110);
    runDisk(30_000, 200, 1, SATURATED_DISK);
    assertThat(runDisk(2_000, 200, 1, SATURATED_DISK)).isGreaterThan(350);
  }

  @Test
  void stopsYieldingToADiskThatIsSlowWithoutReads() {
    runDisk(3_000, 10, 0, FAST_DISK);
    runDisk(500, 10, 0, SATURATED_DISK);
    assertThat(limiter.isYielding(nowNanos)).isTrue();

    runDisk(5_000, 10, 0, SATURATED_DISK);
    assertThat(limiter.isYielding(nowNanos)).isFalse();
  }

  @Test
  void aRateOfZeroIsNoLimit() {
    CatchUpBudget unlimited = new CatchUpBudget(0, 0);
    unlimited.recordAppend(1, 0);

    assertThat(unlimited.chargeRead(1 << 30, 0)).isZero();
  }

  /**
   * Appends and flushes once per millisecond, and returns the total rate of {@code readerCount} sequential readers.
   *
   * @param flushMillis the duration of a flush, by the read rate of about the last 20 ms
   */
  private double runDisk(int durationMillis, int appendRate, int readerCount, DoubleUnaryOperator flushMillis) {
    long[] nextReadNanos = new long[readerCount];
    Arrays.fill(nextReadNanos, nowNanos);
    long readCount = 0;
    double recentReadRate = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += MILLISECOND;
      budget.recordAppend(appendRate * 1_000L, nowNanos);
      limiter.recordFlush((long) (flushMillis.applyAsDouble(recentReadRate) * MILLISECOND), nowNanos);
      long previousReadCount = readCount;
      for (int index = 0; index < readerCount; index++) {
        for (; nextReadNanos[index] <= nowNanos; readCount++) {
          nextReadNanos[index] += budget.chargeRead(READ_BYTES, nextReadNanos[index]);
        }
      }
      recentReadRate += ((readCount - previousReadCount) * 1_000 - recentReadRate) / 20;
    }
    return readCount * 1_000.0 / durationMillis;
  }
}
