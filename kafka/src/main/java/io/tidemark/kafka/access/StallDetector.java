package io.tidemark.kafka.access;

import io.tidemark.transport.EventLoop;
import java.time.Duration;

/** Measures for how long this process has not run, as during a pause of its host. Thread-safe. */
final class StallDetector {
  private static final long TICK_NANOS = Duration.ofMillis(250).toNanos();
  /** Within this time after a stall, each connection has read the first of the requests that have waited for it. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(1).toNanos();

  private long lastTickNanos;
  private long stallNanos;
  private long stallEndNanos;

  StallDetector(long nowNanos) {
    lastTickNanos = nowNanos;
  }

  /** Ticks until {@code eventLoop} stops. */
  void start(EventLoop eventLoop) {
    eventLoop.execute(() -> eventLoop.schedule(TICK_NANOS, () -> {
      recordTick(eventLoop.getNanoTime());
      start(eventLoop);
    }));
  }

  synchronized void recordTick(long nowNanos) {
    long delayNanos = nowNanos - lastTickNanos;
    if (delayNanos > stallNanos || nowNanos - stallEndNanos > RECOVERY_NANOS) {
      stallNanos = delayNanos;
      stallEndNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
  }

  /** Returns for how long a request that is read now may have waited for this process. */
  synchronized long getRecentStallNanos(long nowNanos) {
    return Math.max(nowNanos - lastTickNanos, nowNanos - stallEndNanos > RECOVERY_NANOS ? 0 : stallNanos);
  }
}
