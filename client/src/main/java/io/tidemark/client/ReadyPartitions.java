package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The partitions that may have records or a failure, in the order in which they are polled. Thread-safe. */
final class ReadyPartitions {
  private final Set<Integer> partitions = new LinkedHashSet<>();
  private boolean closed;

  synchronized void markReady(int partition) {
    if (partitions.add(partition)) {
      notifyAll();
    }
  }

  /** Removes and returns the first partition, or returns -1 after {@code timeoutNanos}. */
  synchronized int takePartition(long timeoutNanos) {
    long startNanos = System.nanoTime();
    try {
      while (!closed && partitions.isEmpty()) {
        long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
        if (remainingNanos <= 0) {
          return -1;
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
    if (closed) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the reader is closed");
    }
    int partition = partitions.iterator().next();
    partitions.remove(partition);
    return partition;
  }

  /** Makes {@link #takePartition} fail with the code CLOSED. */
  synchronized void close() {
    closed = true;
    notifyAll();
  }
}
