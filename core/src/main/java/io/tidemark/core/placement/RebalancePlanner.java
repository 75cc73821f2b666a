package io.tidemark.core.placement;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.MoveReason;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Plans moves onto nodes whose load is well below the mean, such as new ones. The destination stays at or below the
 * source's remaining load, so no move is ever reversed and rebalancing ends. No move shrinks a budget.
 */
public final class RebalancePlanner {
  /** A node below this fraction of the mean load takes replicas. */
  private static final double UNDERLOAD_FRACTION = 0.9;

  /** Bounds the time of a call in a cluster with many nodes that racks or space keep from taking replicas. */
  private static final int MAX_EXAMINED_NODE_COUNT = 8;

  /** Keeps rounding errors from deciding between equal loads. */
  private static final double TOLERANCE = 1e-9;

  private final ClusterLayout layout;
  private final DestinationChoice destinations;

  /** The planner is valid until {@code layout} changes. */
  public RebalancePlanner(ClusterLayout layout) {
    this.layout = layout;
    destinations = new DestinationChoice(layout);
  }

  /** Returns the next move to a node that is copying fewer than {@code maxIncomingCount} replicas. */
  public Optional<PlannedMove> planMove(int maxIncomingCount) {
    // Nodes of one rack tend to be blocked for the same reason, so the racks take turns.
    Map<String, Integer> examinedCountsByRack = new HashMap<>();
    Map<NodeLoad, Integer> turns = new LinkedHashMap<>();
    streamUnderloadedNodes().filter(node -> node.getIncomingCount() < maxIncomingCount)
        .sorted(Comparator.comparingDouble(layout::computeLoad))
        .forEachOrdered(node -> turns.put(node, examinedCountsByRack.merge(node.getNode().rack(), 1, Integer::sum)));
    return turns.entrySet().stream().sorted(Map.Entry.comparingByValue()).limit(MAX_EXAMINED_NODE_COUNT)
        .flatMap(turn -> planMoveTo(turn.getKey()).stream()).findFirst();
  }

  /** Returns about how many more logs will move to the underloaded nodes. */
  public long estimateRemainingMoves() {
    List<PlacedLog> logs = layout.getLogs().stream()
        .filter(log -> log.logId() > LogDescriptor.METADATA_LOG_ID && !log.moving()).toList();
    long meanFixedBytes = (long) logs.stream().mapToLong(PlacedLog::fixedBytes).average().orElse(0);
    PlacedLog typicalLog = new PlacedLog(0, List.of(), meanFixedBytes, 0);
    return Math.min(logs.size(), streamUnderloadedNodes().mapToLong(node -> (long) Math
        .ceil((getUnderloadThreshold() - layout.computeLoad(node)) / layout.computeLoadOf(typicalLog, node))).sum());
  }

  private Stream<NodeLoad> streamUnderloadedNodes() {
    return layout.getNodes().stream()
        .filter(node -> node.getNode().isAvailable() && layout.computeLoad(node) < getUnderloadThreshold());
  }

  private double getUnderloadThreshold() {
    return UNDERLOAD_FRACTION * destinations.getMeanLoad();
  }

  private Optional<PlannedMove> planMoveTo(NodeLoad destination) {
    PlannedMove best = null;
    double lowestCost = Double.POSITIVE_INFINITY;
    for (PlacedLog log : layout.getLogs()) {
      if (log.logId() <= LogDescriptor.METADATA_LOG_ID || log.moving()
          || !DestinationChoice.canHost(destination, log) || destination.isLastResortFor(log)
          || !destination.hasCapacityForBudget(log)) {
        continue;
      }
      for (int sourceId : log.voters()) {
        NodeLoad source = layout.getNode(sourceId);
        double gain = layout.computeLoad(source) / destinations.getMeanLoad();
        if (-gain >= lowestCost || !isImprovement(log, source, destination)) {
          continue;
        }
        List<Integer> voters = RepairPlanner.copyWithout(log.voters(), sourceId);
        double peerCost = destinations.computePeerCost(destination, voters);
        voters.add(destination.getNodeId());
        if (peerCost - gain < lowestCost && !DestinationChoice.exceedsPeerLimit(peerCost) && isSafe(log, voters)) {
          lowestCost = peerCost - gain;
          best = new PlannedMove(log.logId(), voters, log.readReplicas(), MoveReason.REBALANCE);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private boolean isImprovement(PlacedLog log, NodeLoad source, NodeLoad destination) {
    double remainingLoad = layout.computeLoad(source) - layout.computeLoadOf(log, source);
    return remainingLoad + TOLERANCE >= layout.computeLoad(destination) + layout.computeLoadOf(log, destination);
  }

  /** A log with a voter that is down or under maintenance is not disturbed. */
  private boolean isSafe(PlacedLog log, List<Integer> newVoters) {
    return log.voters().stream().allMatch(nodeId -> layout.getNode(nodeId).getNode().isAvailable())
        && layout.countLargestRack(newVoters) <= layout.countLargestRack(log.voters());
  }
}
