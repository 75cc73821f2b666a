package io.tidemark.server.retention;

import java.util.concurrent.TimeUnit;

/**
 * Delays a cut until the controller has had time to raise a shared budget. A log that is cut regularly does not wait
 * again unless its budget has grown, since the controller already knows its use and its rate.
 */
final class TrimDelay {
  /** Covers several reports of the use, which are 250 ms apart, and the commands that shrink other logs. */
  private static final long DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** After this time without a due cut, the next one waits again. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The highest budget at a due cut since the log was last idle, or 0 before the first. */
  private long highestBudgetBytes;
  private long startNanos;
  private long lastDueNanos;

  /** Records that a cut is due under {@code budgetBytes}, and returns whether it must still wait. */
  boolean deferTrim(long budgetBytes, long nanoTime) {
    if (budgetBytes > highestBudgetBytes || nanoTime - lastDueNanos > IDLE_NANOS) {
      highestBudgetBytes = budgetBytes;
      startNanos = nanoTime;
    }
    lastDueNanos = nanoTime;
    return nanoTime - startNanos < DELAY_NANOS;
  }

  /** Returns whether the planner must keep running to make a deferred cut, although the log may be idle. */
  boolean isPending(long nanoTime) {
    return highestBudgetBytes > 0 && lastDueNanos - startNanos < DELAY_NANOS && nanoTime - lastDueNanos < IDLE_NANOS;
  }
}
