package io.tidemark.core.placement;

import io.tidemark.core.retention.SpaceDivision;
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
  private int incomingCount;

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
  public boolean hasRoomFor(long logRequiredBytes) {
    return requiredBytes + logRequiredBytes + logIds.size() * SpaceDivision.LOG_OVERHEAD_BYTES <= node.capacityBytes();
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
    incomingCount += log.incomingNodeIds().contains(node.nodeId()) ? sign : 0;
    if (log.voters().contains(node.nodeId())) {
      for (int voter : log.voters()) {
        if (voter != node.nodeId() && sharedLogCounts.merge(voter, sign, Integer::sum) == 0) {
          sharedLogCounts.remove(voter);
        }
      }
    }
  }
}
