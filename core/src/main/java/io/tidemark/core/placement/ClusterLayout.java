package io.tidemark.core.placement;

import io.tidemark.core.log.LogDescriptor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** The input of the planners: which node hosts which log. A change of one log takes constant time. */
public final class ClusterLayout {
  /** The number of voters of a log, unless the cluster has fewer nodes. */
  public static final int VOTER_COUNT = 5;

  /** Whatever its size, a replica weighs this fraction of a mean disk, so that replica counts even out too. */
  private static final double REPLICA_WEIGHT = 1.0 / 256;

  private final Map<Integer, NodeLoad> nodesById = new HashMap<>();
  private final List<NodeLoad> nodes = new ArrayList<>();
  private final Map<Long, PlacedLog> logsById = new LinkedHashMap<>();
  private final Map<String, Integer> memberCountsByRack = new HashMap<>();
  private double totalCapacityBytes;
  private int memberCount;
  private int moveCount;

  /** Adds or replaces a node. */
  public void putNode(PlacedNode node) {
    NodeLoad load = nodesById.get(node.nodeId());
    if (load == null) {
      load = new NodeLoad(node);
      nodesById.put(node.nodeId(), load);
      nodes.add(load);
    } else {
      countNode(load.getNode(), -1);
      load.setNode(node);
    }
    countNode(node, 1);
  }

  /** Removes a node, which must host no log. Does nothing if it is unknown. */
  public void removeNode(int nodeId) {
    NodeLoad load = nodesById.get(nodeId);
    if (load != null) {
      if (!load.getLogIds().isEmpty()) {
        throw new IllegalStateException("node " + nodeId + " still hosts the logs " + load.getLogIds());
      }
      nodesById.remove(nodeId);
      nodes.remove(load);
      countNode(load.getNode(), -1);
    }
  }

  /** Adds or replaces a log, whose hosts must be known. */
  public void putLog(PlacedLog log) {
    PlacedLog previous = logsById.put(log.logId(), log);
    if (previous != null) {
      countLog(previous, -1);
    }
    countLog(log, 1);
  }

  /** Does nothing if the log is unknown. */
  public void removeLog(long logId) {
    PlacedLog previous = logsById.remove(logId);
    if (previous != null) {
      countLog(previous, -1);
    }
  }

  public Optional<PlacedLog> findLog(long logId) {
    return Optional.ofNullable(logsById.get(logId));
  }

  public Optional<NodeLoad> findNode(int nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  /** Returns a node that is known to be in the layout. */
  public NodeLoad getNode(int nodeId) {
    return Objects.requireNonNull(nodesById.get(nodeId), () -> "node " + nodeId + " is not in the layout");
  }

  public List<NodeLoad> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public Collection<PlacedLog> getLogs() {
    return Collections.unmodifiableCollection(logsById.values());
  }

  /** Returns the logs that have or will have a replica on the node. */
  public Stream<PlacedLog> streamLogs(NodeLoad node) {
    return node.getLogIds().stream().map(logId -> Objects.requireNonNull(logsById.get(logId)));
  }

  /** Returns the number of logs that are moving. */
  public int getMoveCount() {
    return moveCount;
  }

  /** Returns the number of nodes that are not leaving. */
  public int getMemberCount() {
    return memberCount;
  }

  /** Returns how many nodes must not leave, so that new logs get as many voters as the metadata log has, up to five. */
  public int computeMinMemberCount() {
    return findLog(LogDescriptor.METADATA_LOG_ID).map(log -> Math.min(VOTER_COUNT, log.voters().size())).orElse(0);
  }

  /**
   * Returns the weight of the node's replicas relative to its disk. It ignores the use of logs that share space, which
   * changes all the time and would keep replicas moving.
   */
  public double computeLoad(NodeLoad node) {
    return (node.getLogIds().size() * getReplicaWeightBytes() + node.getFixedBytes()) / getCapacityBytes(node);
  }

  /** Returns the load with one more replica, which is high for a small disk even while it is empty. */
  double computeLoadWithReplica(NodeLoad node) {
    return computeLoad(node) + getReplicaWeightBytes() / getCapacityBytes(node);
  }

  /** Returns what a replica of {@code log} adds to the load of {@code node}. */
  double computeLoadOf(PlacedLog log, NodeLoad node) {
    return (getReplicaWeightBytes() + log.fixedBytes()) / getCapacityBytes(node);
  }

  /** Returns the load that the available nodes would have if it were spread perfectly. */
  double computeMeanLoad() {
    double weightBytes = 0;
    double capacityBytes = 0;
    for (NodeLoad node : nodes) {
      if (node.getNode().isAvailable()) {
        weightBytes += computeLoad(node) * getCapacityBytes(node);
        capacityBytes += getCapacityBytes(node);
      }
    }
    return weightBytes / Math.max(1, capacityBytes);
  }

  int getRackCount() {
    return memberCountsByRack.size();
  }

  /** Returns how many of a log's voters one rack may have: a minority, unless the racks do not allow that. */
  public int computeRackLimit(int voterCount) {
    int limit = Math.max(1, (voterCount - 1) / 2);
    while (limit < voterCount && countSeats(limit) < voterCount) {
      limit++;
    }
    return limit;
  }

  /** Returns the number of {@code nodeIds} in the rack. */
  int countInRack(List<Integer> nodeIds, String rack) {
    int count = 0;
    for (int nodeId : nodeIds) {
      count += getNode(nodeId).getNode().rack().equals(rack) ? 1 : 0;
    }
    return count;
  }

  /** Returns the highest number of {@code nodeIds} that share a rack. */
  public int countLargestRack(List<Integer> nodeIds) {
    int largest = 0;
    for (int nodeId : nodeIds) {
      largest = Math.max(largest, countInRack(nodeIds, getNode(nodeId).getNode().rack()));
    }
    return largest;
  }

  /** Returns whether a majority of {@code voters} outlives the loss of any rack. */
  public boolean isRackSafe(List<Integer> voters) {
    return voters.size() - countLargestRack(voters) > voters.size() / 2;
  }

  private int countSeats(int limit) {
    return memberCountsByRack.values().stream().mapToInt(count -> Math.min(count, limit)).sum();
  }

  private double getReplicaWeightBytes() {
    return Math.max(1, REPLICA_WEIGHT * totalCapacityBytes / nodes.size());
  }

  private static double getCapacityBytes(NodeLoad node) {
    return Math.max(1, node.getNode().capacityBytes());
  }

  private void countNode(PlacedNode node, int sign) {
    totalCapacityBytes += sign * (double) node.capacityBytes();
    if (node.role() != PlacedNode.Role.LEAVING) {
      memberCount += sign;
      if (memberCountsByRack.merge(node.rack(), sign, Integer::sum) == 0) {
        memberCountsByRack.remove(node.rack());
      }
    }
  }

  private void countLog(PlacedLog log, int sign) {
    moveCount += log.moving() ? sign : 0;
    log.listHosts().forEach(nodeId -> getNode(nodeId).countLog(log, sign));
  }
}
