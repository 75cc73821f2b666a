package io.tidemark.core.placement;

/**
 * A member of the cluster as the planners see it.
 *
 * @param capacityBytes the disk space that budgets may take
 * @param up whether the node answers
 */
public record PlacedNode(int nodeId, String rack, long capacityBytes, boolean up, Role role) {

  /** What the planners do with a node. */
  public enum Role {
    SERVING,
    /** Keeps its replicas, and gets a new one only if no other node can take it. */
    DRAINED,
    /** Has been down for so long that its replicas are replaced. */
    FAILED,
    /** Is being decommissioned: its replicas are replaced, and it gets no new one. */
    LEAVING,
    /** Has failed by being too small for its budgets, but still takes a replica that no other node can. */
    UNDERSIZED
  }

  /** Returns whether the node has failed to hold {@code budgetBytes}. Budgets follow a smaller loss of capacity. */
  public boolean isTooSmallFor(long budgetBytes) {
    return budgetBytes > capacityBytes + capacityBytes / 16;
  }

  /** Returns how much more than its capacity moves may put on the node, since equal disks differ a little. */
  public long getMoveToleranceBytes() {
    return capacityBytes / 64;
  }

  /** Returns whether replicas and leaders may move to the node. */
  public boolean isAvailable() {
    return up && role == Role.SERVING;
  }

  /** Returns whether a repair may move a replica to the node. */
  public boolean acceptsRepairs() {
    return isAvailable() || up && role == Role.UNDERSIZED;
  }

  /** Returns whether the node's replicas are to be replaced. */
  public boolean isVacating() {
    return role == Role.FAILED || role == Role.LEAVING || role == Role.UNDERSIZED;
  }
}
