package io.tidemark.server.runtime;

import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Divides the validation and the scans of compressed batches on one event loop into time slices, between which the loop
 * reads its sockets and runs its timers. One read can deliver hundreds of batches that each expand to 16 MiB. Used on
 * that loop.
 */
public final class DecompressionScheduler {
  public static final long TIME_SLICE_NANOS = 10_000_000;
  /** A timer runs in a later iteration of the loop, which a plain task may not. */
  private static final long YIELD_NANOS = 1_000;

  private final EventLoop loop;
  private final Deque<Runnable> waitingTasks = new ArrayDeque<>();
  private long usedNanos;
  private boolean isSliceScheduled;

  DecompressionScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} now, or in a later slice. */
  public void submitTask(Runnable task) {
    if (hasTimeLeft()) {
      runTask(task);
    } else {
      enqueueTask(task);
    }
  }

  /** Returns whether {@link #runTask} may be called now. */
  public boolean hasTimeLeft() {
    return usedNanos < TIME_SLICE_NANOS && waitingTasks.isEmpty();
  }

  /** Runs {@code task}, and counts its duration. */
  public void runTask(Runnable task) {
    long startNanos = loop.getNanoTime();
    try {
      task.run();
    } finally {
      usedNanos += loop.getNanoTime() - startNanos;
      if (usedNanos >= TIME_SLICE_NANOS) {
        scheduleSlice();
      }
    }
  }

  /** Runs {@code task} after those that wait already. */
  public void enqueueTask(Runnable task) {
    waitingTasks.add(task);
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      loop.schedule(YIELD_NANOS, this::runSlice);
    }
  }

  private void runSlice() {
    usedNanos = 0;
    try {
      while (usedNanos < TIME_SLICE_NANOS && !waitingTasks.isEmpty()) {
        runTask(waitingTasks.removeFirst());
      }
    } finally {
      isSliceScheduled = false;
      if (usedNanos >= TIME_SLICE_NANOS || !waitingTasks.isEmpty()) {
        scheduleSlice();
      }
    }
  }
}
