package io.tidemark.kafka.group;

import static io.tidemark.kafka.group.LateCommitGuard.MIN_RETRY_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LateCommitGuardTest {
  private final LateCommitGuard guard = new LateCommitGuard();

  @Test
  void countsNeitherAPipelinedRequestNorAnEarlierRetry() {
    assertThat(guard.admitRetry(1, "indexer", 0)).isFalse();
    assertThat(guard.admitRetry(1, "indexer", MIN_RETRY_DELAY_NANOS - 1)).isFalse();
    assertThat(guard.admitRetry(1, "indexer", MIN_RETRY_DELAY_NANOS)).isTrue();

    guard.recordCommit(1, "indexer", 5);
    assertThat(guard.admitRetry(1, "indexer", 2 * MIN_RETRY_DELAY_NANOS)).isFalse();
  }
}
