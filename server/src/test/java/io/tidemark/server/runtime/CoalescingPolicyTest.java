package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.CoalescingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoalescingPolicyTest {
  private long intervalNanos;
  private long nowNanos;
  private CoalescingPolicy policy = createPolicy(CoalescingMode.AUTO);

  @Test
  void addsNoDelayForFewHotLogs() {
    reportWindows(5, 5, 10_000);

    assertThat(policy.isActive()).isFalse();
    assertThat(policy.getTickNanos(nowNanos)).isZero();
    assertThat(intervalNanos).isZero();
  }

  @ParameterizedTest
  @CsvSource({"8, 1000, 2", "80, 1, 2", "32, 10, 3", "32, 1000, 3", "256, 10, 10", "5000, 10, 10"})
  void lengthensTheTickWithTheBusyLogsUpToItsLimit(int logCount, int entriesPerLog, long tickMillis) {
    reportWindows(2, logCount, entriesPerLog);

    assertThat(policy.getTickNanos(nowNanos)).isEqualTo(tickMillis * 1_000_000);
    assertThat(intervalNanos).isEqualTo(tickMillis * 200_000);
  }

  @Test
  void continuesAtLowerLoadAndThroughStallAndEndsWhenIdle() {
    reportWindows(2, 6, 10);
    reportWindows(100, 4, 10);
    assertThat(policy.isActive()).isTrue();

    reportWindows(2, 32, 10);
    reportWindows(10, 32, 0);
    assertThat(policy.isActive()).isTrue();

    reportWindows(12, 32, 0);
    assertThat(policy.isActive()).isFalse();
    assertThat(intervalNanos).isZero();
  }

  @ParameterizedTest
  @CsvSource({"0", "-9000000000000000000", "9223372036000000000"})
  void delaysNoRoundAfterAllReplicasHaveFallenAsleep(long startNanos) {
    nowNanos = startNanos;
    reportWindows(30, 256, 10);
    assertThat(policy.getTickNanos(nowNanos)).isPositive();

    nowNanos += 20 * CoalescingPolicy.WINDOW_NANOS;
    assertThat(policy.getTickNanos(nowNanos)).isZero();
    reportWindows(1, 1, 1);
    assertThat(policy.isActive()).isFalse();
  }

  @Test
  void staysInactiveWhenOff() {
    policy = createPolicy(CoalescingMode.OFF);

    reportWindows(5, 500, 10);

    assertThat(policy.isActive()).isFalse();
    assertThat(intervalNanos).isZero();
  }

  private CoalescingPolicy createPolicy(CoalescingMode mode) {
    return new CoalescingPolicy(mode, nanos -> intervalNanos = nanos);
  }

  private void reportWindows(int windowCount, int logCount, int entriesPerLog) {
    for (int window = 0; window < windowCount; window++) {
      nowNanos += CoalescingPolicy.WINDOW_NANOS;
      for (int log = 0; log < logCount; log++) {
        policy.recordEntries(entriesPerLog, nowNanos);
      }
    }
  }
}
