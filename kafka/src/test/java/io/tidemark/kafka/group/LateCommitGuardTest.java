package io.tidemark.kafka.group;

import static io.tidemark.kafka.group.LateCommitGuard.DEFER;
import static io.tidemark.kafka.group.LateCommitGuard.MAX_RETRY_DELAY_NANOS;
import static io.tidemark.kafka.group.LateCommitGuard.MIN_RETRY_DELAY_NANOS;
import static io.tidemark.kafka.group.LateCommitGuard.REFUSE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.group.LateCommitGuard.Attempt;
import org.junit.jupiter.api.Test;

class LateCommitGuardTest {
  private static final LateCommitGuard.Key KEY = new LateCommitGuard.Key(1, "indexer");

  private boolean isClosed;
  private final LateCommitGuard guard = new LateCommitGuard(true, () -> isClosed);

  @Test
  void countsNeitherAPipelinedRequestNorAnEarlierRetry() {
    assertThat(guard.checkToolCommit(createAttempt(0), true)).isEqualTo(REFUSE);
    assertThat(guard.checkToolCommit(createAttempt(MIN_RETRY_DELAY_NANOS - 1), true)).isEqualTo(REFUSE);
    assertThat(guard.checkToolCommit(createAttempt(MIN_RETRY_DELAY_NANOS), true)).isEqualTo(DEFER);

    guard.recordCommit(createAttempt(MIN_RETRY_DELAY_NANOS));
    assertThat(guard.checkToolCommit(createAttempt(2 * MIN_RETRY_DELAY_NANOS), true)).isEqualTo(REFUSE);
  }

  @Test
  void refusesALateRetryButAdmitsALongBackoff() {
    long backoffNanos = MAX_RETRY_DELAY_NANOS + 1;
    assertThat(guard.checkToolCommit(createAttempt(0), true)).isEqualTo(REFUSE);
    assertThat(guard.checkToolCommit(createAttempt(backoffNanos), true)).isEqualTo(REFUSE);
    assertThat(guard.checkToolCommit(createAttempt(2 * backoffNanos), true)).isEqualTo(DEFER);
  }

  @Test
  void admitsADeferredCommitOnlyOnAnOpenConnection() {
    var deferred = new Attempt(KEY, 5, LateCommitGuard.DEFERRAL_NANOS, true);
    assertThat(guard.checkReaderCommit(createAttempt(0), 8)).isEqualTo(DEFER);
    assertThat(guard.checkReaderCommit(deferred, 8)).isNull();

    isClosed = true;
    assertThat(guard.checkReaderCommit(deferred, 8)).isEqualTo(REFUSE);
    assertThat(guard.checkToolCommit(deferred, true)).isEqualTo(REFUSE);
  }

  private static Attempt createAttempt(long timeNanos) {
    return new Attempt(KEY, 5, timeNanos, false);
  }
}
