package io.tidemark.bench.load;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** Nanoseconds since the start of a run, and waits that end early when its load stops. Thread-safe. */
public final class RunClock {
  private final CountDownLatch stopped = new CountDownLatch(1);
  private volatile long startNanos = System.nanoTime();
  private volatile long stopTimeNanos = Long.MAX_VALUE;

  /** Makes the time 0 after {@code delay}. Call it before any thread waits. */
  void startAfter(Duration delay) {
    startNanos = System.nanoTime() + delay.toNanos();
  }

  /** Ends all present and future waits. */
  void stop() {
    stopTimeNanos = Math.min(stopTimeNanos, getNanos());
    stopped.countDown();
  }

  /** Returns when the load stopped, or {@link Long#MAX_VALUE}. */
  long getStopTimeNanos() {
    return stopTimeNanos;
  }

  boolean isStopped() {
    return stopped.getCount() == 0;
  }

  public long getNanos() {
    return System.nanoTime() - startNanos;
  }

  /** Waits until {@code timeNanos} and returns true, or returns false as soon as the load has stopped. */
  public boolean waitUntil(long timeNanos) throws InterruptedException {
    return !stopped.await(timeNanos - getNanos(), TimeUnit.NANOSECONDS);
  }
}
