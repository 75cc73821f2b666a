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
  void dropsAHigherOffsetOfAClosedConnectionUnlessItFollowsItsOwnCommit() {
    var closedGuard = new LateCommitGuard(false, () -> true);
    var key = new LateCommitGuard.Key(1, "indexer");
    var attempt = new LateCommitGuard.Attempt(key, 900, 0, false);
    assertThat(closedGuard.checkReaderCommit(attempt, 100)).isEqualTo(LateCommitGuard.REFUSE);

    closedGuard.recordCommit(new LateCommitGuard.Attempt(key, 500, 0, false));
    assertThat(closedGuard.checkReaderCommit(attempt, 100)).isEqualTo(LateCommitGuard.REFUSE);
    assertThat(closedGuard.checkReaderCommit(attempt, 500)).isNull();
  }

  @Test
  void defersAMembersHigherOffsetOnlyAfterARewindOnAnotherConnection() {
    var openGuard = new LateCommitGuard(true, () -> false);
    var key = new LateCommitGuard.Key(1, "indexer");
    var attempt = new LateCommitGuard.Attempt(key, 900, 0, false);
    openGuard.recordCommit(new LateCommitGuard.Attempt(key, 500, 0, false));

    assertThat(openGuard.checkCommit(attempt, 100, true)).isEqualTo(LateCommitGuard.DEFER);
    assertThat(openGuard.checkCommit(new LateCommitGuard.Attempt(key, 900, 0, true), 100, true)).isNull();
    assertThat(openGuard.checkCommit(attempt, 500, true)).isNull();
    assertThat(openGuard.checkCommit(attempt, 600, false)).isNull();
  }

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
