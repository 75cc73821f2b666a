package io.tidemark.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.CoalescingMode;
import org.junit.jupiter.api.Test;

class CoalescingPolicyTest {
  private long intervalNanos;
  private long nowNanos;
  private CoalescingPolicy policy = createPolicy(CoalescingMode.AUTO);

  @Test
  void addsNoDelayForFewHotLogs() {
    reportWindows(5, 4, 10_000);

    assertThat(policy.isActive()).isFalse();
    assertThat(intervalNanos).isZero();
  }

  @Test
  void raisesIntervalWithLoadUpToItsLimit() {
    reportWindows(2, 150, 1);
    assertThat(intervalNanos).isEqualTo(500_000);

    reportWindows(2, 5000, 1);
    assertThat(intervalNanos).isEqualTo(1_000_000);
  }

  @Test
  void continuesAtLowerLoadAndThroughStallAndEndsWhenIdle() {
    reportWindows(2, 100, 1);
    reportWindows(100, 50, 1);
    reportWindows(10, 50, 0);
    assertThat(policy.isActive()).isTrue();
    assertThat(intervalNanos).isZero();

    reportWindows(12, 50, 0);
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
