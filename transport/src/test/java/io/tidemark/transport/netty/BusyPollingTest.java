package io.tidemark.transport.netty;

import static io.tidemark.transport.netty.BusyPolling.MAX_POLL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class BusyPollingTest {
  private final BusyPolling polling = new BusyPolling();
  private long nowNanos;

  @Test
  void pollsOnlyWhileAReplyIsDue() {
    assertThat(polling.shouldPoll(0)).isFalse();
    polling.setReplyDue(true, 0);
    assertThat(polling.shouldPoll(1)).isTrue();
    polling.setReplyDue(false, 2);
    assertThat(polling.shouldPoll(3)).isFalse();
  }

  @Test
  void stopsIfTheReplyNeverArrives() {
    polling.setReplyDue(true, 0);
    assertThat(polling.shouldPoll(MAX_POLL_NANOS - 1)).isTrue();
    assertThat(polling.shouldPoll(MAX_POLL_NANOS)).isFalse();
  }

  @Test
  void backsOffWhileRepliesAreSlowAndResumesAfterwards() {
    assertThat(countPolledReplies(1000, 3 * MAX_POLL_NANOS)).isBetween(10, 30);
    assertThat(countPolledReplies(1000, MAX_POLL_NANOS / 2)).isGreaterThanOrEqualTo(1000 - BusyPolling.MAX_SKIP_COUNT);
  }

  private int countPolledReplies(int replyCount, long replyNanos) {
    int polledCount = 0;
    for (int index = 0; index < replyCount; index++) {
      polling.setReplyDue(true, nowNanos);
      polledCount += polling.shouldPoll(nowNanos) ? 1 : 0;
      nowNanos += replyNanos;
      polling.shouldPoll(nowNanos);
      polling.setReplyDue(false, nowNanos);
    }
    return polledCount;
  }
}
