package io.tidemark.core.consensus;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The estimated heap of the replicated state of all replicas of a node. Thread-safe. */
public final class StateBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong copyBytes = new AtomicLong();
  private final AtomicInteger replicaCount = new AtomicInteger();

  public StateBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns what each replica may use, whatever the others do. */
  public long getShareBytes() {
    return limitBytes / Math.max(1, replicaCount.get());
  }

  /** Returns whether the copies of states that wait for the disk take more than their half of the budget. */
  boolean hasTooManyCopies() {
    return copyBytes.get() > limitBytes / 2;
  }

  void addCopyBytes(long deltaBytes) {
    copyBytes.addAndGet(deltaBytes);
  }

  /** Changes the totals by amounts that may be negative. */
  public void addUsage(long deltaBytes, int deltaReplicaCount) {
    usedBytes.addAndGet(deltaBytes);
    replicaCount.addAndGet(deltaReplicaCount);
  }
}
