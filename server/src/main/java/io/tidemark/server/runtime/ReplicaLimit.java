package io.tidemark.server.runtime;

import io.tidemark.core.consensus.StateBudget;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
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
  /** By log id, the size of the state of each replica that has stopped for lack of heap. */
  private final Map<Long, Long> excludedBytesByLogId = new HashMap<>();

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

  /** Keeps a replica closed until {@link #tryReadmitReplica} finds room for its {@code stateBytes}. */
  public synchronized void excludeReplica(long logId, long stateBytes) {
    excludedBytesByLogId.put(logId, stateBytes);
  }

  /** Returns whether the replica is not excluded any more. The smallest returns first, so that not all load at once. */
  public synchronized boolean tryReadmitReplica(long logId, StateBudget budget) {
    Long stateBytes = excludedBytesByLogId.get(logId);
    // The margin keeps a replica from stopping again after a small growth.
    if (stateBytes != null && (budget.isOverflow(stateBytes, stateBytes + budget.getLimitBytes() / 2)
        || stateBytes > Collections.min(excludedBytesByLogId.values()))) {
      return false;
    }
    excludedBytesByLogId.remove(logId);
    return true;
  }

  /** Registers a replica that will call {@link #tryAdmitReplica}. */
  public synchronized void addReplica(long logId) {
    waitingIds.add(logId);
  }

  public synchronized void removeReplica(long logId) {
    waitingIds.remove(logId);
    admittedIds.remove(logId);
    excludedBytesByLogId.remove(logId);
  }
}
