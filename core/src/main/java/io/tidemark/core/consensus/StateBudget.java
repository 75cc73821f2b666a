package io.tidemark.core.consensus;

/** The estimated heap of the replicated state of all replicas of a node. */
public interface StateBudget {
  /** A leader whose state of {@code usedBytes} has parts that can expire. Any thread may run {@code onShortage}. */
  record Subscriber(long logId, long usedBytes, Runnable onShortage) {}

  long getLimitBytes();

  long getUsedBytes();

  /** Returns what each replica may use, whatever the others do. */
  long getShareBytes();

  /** Returns whether the copies of states that wait for the disk take more than their half of the budget. */
  boolean hasTooManyCopies();

  void addCopyBytes(long deltaBytes);

  /**
   * Returns whether a replica with {@code replicaBytes} should expire sessions. That begins below twice the budget,
   * where growth is refused, and concerns only the replicas above the mean use at that point.
   */
  default boolean isShortage(long replicaBytes) {
    return getUsedBytes() > getLimitBytes() / 4 * 7 && replicaBytes > getShareBytes() / 4 * 7;
  }

  /** Notifies and removes {@code subscriber} once {@link #isShortage} holds for it, since an idle log has no turns. */
  default void addSubscriber(Subscriber subscriber) {}

  default void removeSubscriber(Subscriber subscriber) {}

  /** Changes the totals by amounts that may be negative. */
  void addUsage(long deltaBytes, int deltaReplicaCount);
}
