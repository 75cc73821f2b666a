package io.tidemark.client;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The partitions that may have records or a failure, in the order in which they are polled. Thread-safe. */
final class ReadyPartitions {
  private final Set<Integer> partitions = new LinkedHashSet<>();
  private @Nullable TidemarkException failure;

  synchronized void markReady(int partition) {
    if (partitions.add(partition)) {
      notifyAll();
    }
  }

  /** Removes and returns the first partition, or returns -1 after {@code timeoutNanos}. */
  synchronized int takePartition(long timeoutNanos) {
    long startNanos = System.nanoTime();
    try {
      while (failure == null && partitions.isEmpty()) {
        long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
        if (remainingNanos <= 0) {
          return -1;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
    if (failure != null) {
      throw BlockingClient.recreateOnThisThread(failure);
    }
    int partition = partitions.iterator().next();
    partitions.remove(partition);
    return partition;
  }

  /** Makes {@link #takePartition} throw {@code exception}, unless it has an earlier failure. */
  synchronized void fail(TidemarkException exception) {
    failure = failure == null ? exception : failure;
    notifyAll();
  }
}
