package io.tidemark.core.consensus;

/** The estimated heap of the replicated state of all replicas of a node. */
public interface StateBudget {
  long getLimitBytes();

  long getUsedBytes();

  /** Returns what each replica may use, whatever the others do. */
  long getShareBytes();

  /** Returns whether the copies of states that wait for the disk take more than their half of the budget. */
  boolean hasTooManyCopies();

  void addCopyBytes(long deltaBytes);

  /** Changes the totals by amounts that may be negative. */
  void addUsage(long deltaBytes, int deltaReplicaCount);
}
