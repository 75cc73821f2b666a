package io.tidemark.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * Decides when an event loop polls for a reply instead of sleeping, which saves the wakeup of an idle processor. Where
 * replies take longer than {@link #MAX_POLL_NANOS}, exponentially fewer of them are polled for. See
 * journal/decisions/131-run-to-completion.md.
 */
final class BusyPolling {
  static final long MAX_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final int MAX_SKIP_COUNT = 64;

  private boolean polling;
  private long deadlineNanos;
  private int nextSkipCount;
  private int remainingSkipCount;

  void setReplyDue(boolean isDue, long nowNanos) {
    if (polling) {
      nextSkipCount /= 2;
    }
    polling = isDue && remainingSkipCount == 0;
    deadlineNanos = nowNanos + MAX_POLL_NANOS;
    if (isDue && !polling) {
      remainingSkipCount--;
    }
  }

  boolean shouldPoll(long nowNanos) {
    if (polling && nowNanos - deadlineNanos >= 0) {
      polling = false;
      remainingSkipCount = nextSkipCount;
      nextSkipCount = Math.min(2 * nextSkipCount + 1, MAX_SKIP_COUNT);
    }
    return polling;
  }
}
