package io.tidemark.server.runtime;

import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * The number of replicas that a node's descriptors and heap allow. Each open replica keeps one descriptor. Thread-safe.
 */
public final class ReplicaLimit {
  /** An idle replica takes about a third of this, which leaves the rest of the heap to the other budgets. */
  private static final int HEAP_BYTES_PER_REPLICA = 96 << 10;

  private final ResourceLimits limits;
  private final Set<Long> admittedIds = new HashSet<>();
  private final NavigableSet<Long> waitingIds = new TreeSet<>();

  ReplicaLimit(ResourceLimits limits) {
    this.limits = limits;
  }

  /** Returns the number of replicas beyond which no new log is placed on this node. */
  public long getMaxPlacedCount() {
    return Math.max(1, Math.min(limits.descriptorCount() / 4, limits.heapBytes() / HEAP_BYTES_PER_REPLICA));
  }

  /** Returns how many replicas may be open. Repairs and earlier releases can place more than a creation may. */
  public long getMaxOpenCount() {
    return limits.descriptorCount() / 8 * 5;
  }

  /** Returns the descriptors for clients: half of all, less what the replicas take beyond their quarter. */
  synchronized long getMaxClientCount() {
    return limits.descriptorCount() / 2 - Math.max(0, admittedIds.size() - limits.descriptorCount() / 4);
  }

  /** Returns whether the replica may open its files. It keeps that right until {@link #removeReplica}. */
  public synchronized boolean tryAdmitReplica(long logId) {
    if (admittedIds.contains(logId)) {
      return true;
    }
    waitingIds.add(logId);
    // Log ids increase, so the logs that existed before an excessive creation come first.
    long freeCount = getMaxOpenCount() - admittedIds.size();
    if (waitingIds.size() > freeCount && waitingIds.headSet(logId).stream().limit(freeCount).count() >= freeCount) {
      return false;
    }
    waitingIds.remove(logId);
    return admittedIds.add(logId);
  }

  /** Registers a replica that will call {@link #tryAdmitReplica}. */
  public synchronized void addReplica(long logId) {
    waitingIds.add(logId);
  }

  public synchronized void removeReplica(long logId) {
    waitingIds.remove(logId);
    admittedIds.remove(logId);
  }
}
