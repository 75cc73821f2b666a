package io.tidemark.core.placement;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.space.SpaceDivision;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** A node with the totals of the replicas that it hosts. {@link ClusterLayout} keeps them current. */
public final class NodeLoad {
  private final Set<Long> logIds = new TreeSet<>();
  /** By node id, the number of logs of which both nodes are voters. */
  private final Map<Integer, Integer> sharedLogCounts = new HashMap<>();
  private PlacedNode node;
  private long fixedBytes;
  private long requiredBytes;
  private long budgetBytes;
  private int incomingCount;
  private boolean avoided;

  NodeLoad(PlacedNode node) {
    this.node = node;
  }

  public PlacedNode getNode() {
    return node;
  }

  public int getNodeId() {
    return node.nodeId();
  }

  /** Returns the logs that have or will have a replica here, ascending. */
  public Set<Long> getLogIds() {
    return Collections.unmodifiableSet(logIds);
  }

  /** Returns the number of nodes that vote in a log in which this one does. */
  public int getPeerCount() {
    return sharedLogCounts.size();
  }

  /** Returns the number of replicas that the node is copying. */
  public int getIncomingCount() {
    return incomingCount;
  }

  /** Returns whether the node's free budget covers the required bytes and the overhead of one more log. */
  public boolean hasCapacityFor(long logRequiredBytes) {
    return logRequiredBytes <= computeFreeBytes(1);
  }

  /** Returns whether a replica of {@code log} can move here. */
  public boolean hasCapacityForMove(PlacedLog log) {
    return log.requiredBytes() <= computeFreeBytes(1) + node.getMoveToleranceBytes();
  }

  /** Returns whether the logs here, incoming ones included, require more than the node has. */
  public boolean isOvercommitted() {
    return getShortageBytes() > node.getMoveToleranceBytes();
  }

  /** Returns by how much the required bytes of the logs here exceed the node's capacity, or 0. */
  public long getShortageBytes() {
    return Math.max(0, -computeFreeBytes(0));
  }

  /** Marks a node that could not store a copy, so that it is chosen only if no other node can take a replica. */
  public void setAvoided(boolean isAvoided) {
    avoided = isAvoided;
  }

  /** Returns whether a replica of {@code log} is likely to fail here, now or once the log has grown. */
  boolean isLastResortFor(PlacedLog log) {
    boolean mayOutgrow =
        node.isTooSmallFor(log.referenceBytes()) && (log.fixedBytes() == 0 || !hasCapacityForBudget(log));
    return avoided || node.isVacating() || node.isTooSmallFor(log.budgetBytes()) || mayOutgrow
        || !hasCapacityFor(log.requiredBytes());
  }

  /** Returns whether a replica of {@code log} can move here while every log keeps its budget. */
  boolean hasCapacityForBudget(PlacedLog log) {
    return log.budgetBytes() <= computeFreeBytes(1) + requiredBytes - budgetBytes + node.getMoveToleranceBytes();
  }

  long getFixedBytes() {
    return fixedBytes;
  }

  boolean isPeerOf(int nodeId) {
    return sharedLogCounts.containsKey(nodeId);
  }

  void setNode(PlacedNode newNode) {
    node = newNode;
  }

  /** Adds the log to the totals if {@code sign} is 1, and removes it if it is -1. */
  void countLog(PlacedLog log, int sign) {
    if (sign > 0) {
      logIds.add(log.logId());
    } else {
      logIds.remove(log.logId());
    }
    fixedBytes += sign * log.fixedBytes();
    requiredBytes += sign * log.requiredBytes();
    budgetBytes += sign * log.budgetBytes();
    incomingCount += log.incomingNodeIds().contains(node.nodeId()) ? sign : 0;
    if (log.voters().contains(node.nodeId())) {
      for (int voter : log.voters()) {
        if (voter != node.nodeId() && sharedLogCounts.merge(voter, sign, Integer::sum) == 0) {
          sharedLogCounts.remove(voter);
        }
      }
    }
  }

  /** The metadata log has no budget, and the capacity already excludes its space. */
  private long computeFreeBytes(int additionalCount) {
    int logCount = logIds.size() - (logIds.contains(LogDescriptor.METADATA_LOG_ID) ? 1 : 0) + additionalCount;
    return node.capacityBytes() - requiredBytes - Math.max(0, logCount - 1) * SpaceDivision.LOG_OVERHEAD_BYTES;
  }
}
