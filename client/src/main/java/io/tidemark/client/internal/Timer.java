package io.tidemark.client.internal;

import io.tidemark.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** A timer with at most one pending run. Confined to its event loop. */
final class Timer {
  private final EventLoop loop;
  private final Runnable task;
  private EventLoop.@Nullable Timer timer;

  Timer(EventLoop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  boolean isScheduled() {
    return timer != null;
  }

  /** Schedules the task, unless it is scheduled already. */
  void scheduleIfIdle(long delayNanos) {
    if (timer == null) {
      timer = loop.schedule(Math.max(delayNanos, 0), () -> {
        timer = null;
        task.run();
      });
    }
  }

  void reschedule(long delayNanos) {
    cancel();
    scheduleIfIdle(delayNanos);
  }

  void cancel() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
