package io.tidemark.core.consensus;

/** Whether a replica is awake or asleep, and the clock of its timeouts, which runs only while it is awake. */
final class ConsensusClock {
  private final ReplicaHost host;
  private boolean asleep;
  private long sleepStartNanos;
  private long totalSleepNanos;

  ConsensusClock(ReplicaHost host) {
    this.host = host;
  }

  /** Returns the host's monotonic clock without the time spent asleep. */
  long getNanoTime() {
    return (asleep ? sleepStartNanos : host.getNanoTime()) - totalSleepNanos;
  }

  /** Converts a time of this clock to the host's, provided that the replica does not sleep until then. */
  long toHostNanos(long nanoTime) {
    return nanoTime + totalSleepNanos;
  }

  boolean isAsleep() {
    return asleep;
  }

  void setAsleep(boolean value) {
    if (value && !asleep) {
      sleepStartNanos = host.getNanoTime();
    } else if (asleep && !value) {
      totalSleepNanos += host.getNanoTime() - sleepStartNanos;
    }
    asleep = value;
  }
}
