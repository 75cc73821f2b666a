package io.tidemark.transport.netty;

import java.util.concurrent.TimeUnit;

/** Measures the fraction of the time in which an event loop works. Waiting and polling do not count. */
final class LoadMeter {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private long windowStartNanos;
  private volatile double utilization;
  private long busyNanos;
  private long workStartNanos;
  private boolean working;

  LoadMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Has no effect if work has already started. */
  void startWork(long nowNanos) {
    if (!working) {
      working = true;
      workStartNanos = nowNanos;
    }
  }

  /** Ends an iteration of the loop, with or without work. */
  void finishIteration(long nowNanos) {
    busyNanos += working ? nowNanos - workStartNanos : 0;
    working = false;
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      utilization = (double) busyNanos / elapsedNanos;
      windowStartNanos = nowNanos;
      busyNanos = 0;
    }
  }

  /** Returns the value of the last complete window. May be called from any thread. */
  double getUtilization() {
    return utilization;
  }
}
