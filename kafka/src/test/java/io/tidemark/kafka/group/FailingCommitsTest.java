package io.tidemark.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FailingCommitsTest {
  private final FailingCommits commits = new FailingCommits();

  @Test
  void reportsACommitThatIsRepeatedForTenSecondsAndThenForThirty() {
    recordFailures(9, 1);
    assertThat(commits.blocksMember(toNanos(9))).isFalse();

    commits.recordFailure(toNanos(10), toNanos(10));

    assertThat(commits.blocksMember(toNanos(39))).isTrue();
    assertThat(commits.blocksMember(toNanos(40))).isFalse();
  }

  @Test
  void ignoresAutomaticCommits() {
    recordFailures(60, 5);

    assertThat(commits.blocksMember(toNanos(60))).isFalse();
  }

  private void recordFailures(int endSeconds, int intervalSeconds) {
    for (int seconds = 0; seconds <= endSeconds; seconds += intervalSeconds) {
      commits.recordFailure(toNanos(seconds), toNanos(seconds));
    }
  }

  private static long toNanos(int seconds) {
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}
