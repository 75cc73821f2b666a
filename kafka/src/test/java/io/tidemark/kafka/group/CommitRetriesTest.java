package io.tidemark.kafka.group;

import static io.tidemark.kafka.group.CommitRetries.MAX_RETRY_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.group.CommitRetries.RetryPeriod;
import org.junit.jupiter.api.Test;

class CommitRetriesTest {
  @Test
  void endsTheRetryPeriodOneIntervalAfterTheFirstJoinHoweverOftenTheMemberJoins() {
    long joinNanos = 2 * MAX_RETRY_INTERVAL_NANOS;
    long endNanos = joinNanos + MAX_RETRY_INTERVAL_NANOS;
    assertThat(RetryPeriod.BEFORE_JOIN.hasEnded(joinNanos)).isFalse();

    RetryPeriod period = RetryPeriod.BEFORE_JOIN.withJoin(joinNanos).withJoin(endNanos);

    assertThat(period.hasEnded(endNanos)).isFalse();
    assertThat(period.hasEnded(endNanos + 1)).isTrue();
  }
}
