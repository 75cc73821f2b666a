package io.tidemark.core.consensus;

/** The totals of the entries that all replicas of a node hold in memory. */
public interface ReplicationMemory {
  /** Returns the limit for the cached entries, and for those of them that are not flushed. */
  long getLimitBytes();

  long getCachedBytes();

  long getUnflushedBytes();

  /** Changes the totals by amounts that may be negative. */
  void addBytes(long cachedDeltaBytes, long unflushedDeltaBytes);

  /** Returns the budget for the sessions, consumers and answers of all replicas. */
  StateBudget getStateBudget();

  /** Returns the heap of the node's tables for key conditions. */
  default KeyMemory getKeyMemory() {
    return new KeyMemory(Long.MAX_VALUE);
  }
}
