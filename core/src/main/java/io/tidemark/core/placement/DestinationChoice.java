package io.tidemark.core.placement;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Chooses the node that takes a replica. It prefers a low load, and nodes that are already peers of the voters. */
final class DestinationChoice {
  /** A new peer costs as much as this fraction of the mean load, so the logs of one copyset move together. */
  private static final double NEW_PEER_COST = 0.05;
  private static final double EXCESS_PEER_COST = 1;
  private static final double LAST_RESORT_COST = 1e6;

  private final ClusterLayout layout;
  private final double meanLoad;

  DestinationChoice(ClusterLayout layout) {
    this.layout = layout;
    meanLoad = Math.max(Double.MIN_NORMAL, layout.computeMeanLoad());
  }

  /** Returns the best node to vote with {@code otherVoters}, from a rack that has fewer than {@code rackLimit}. */
  Optional<NodeLoad> chooseVoter(PlacedLog log, List<Integer> otherVoters, int rackLimit) {
    Set<String> fullRacks = otherVoters.stream().map(nodeId -> layout.getNode(nodeId).getNode().rack())
        .filter(rack -> layout.countInRack(otherVoters, rack) >= rackLimit).collect(Collectors.toSet());
    return findCheapestNode(log,
        node -> !fullRacks.contains(node.getNode().rack()) && !otherVoters.contains(node.getNodeId()),
        node -> layout.computeLoad(node) / meanLoad + computePeerCost(node, otherVoters));
  }

  /** Returns the best node for a read replica. Its readers are in {@code rack}, so a node there comes first. */
  Optional<NodeLoad> chooseReadReplica(PlacedLog log, String rack) {
    return findCheapestNode(log, node -> node.getNode().rack().equals(rack), layout::computeLoad)
        .or(() -> findCheapestNode(log, _ -> true, layout::computeLoad));
  }

  double getMeanLoad() {
    return meanLoad;
  }

  /** Returns the cost, in mean loads, of the pairs of peers that arise if {@code node} joins {@code otherVoters}. */
  double computePeerCost(NodeLoad node, List<Integer> otherVoters) {
    double cost = 0;
    int peerCount = node.getPeerCount();
    for (int voter : otherVoters) {
      if (!node.isPeerOf(voter)) {
        peerCount++;
        boolean isExcess = Math.max(peerCount,
            layout.getNode(voter).getPeerCount() + 1) > CopysetPlacement.MAX_PEER_COUNT;
        cost += isExcess ? EXCESS_PEER_COST : NEW_PEER_COST;
      }
    }
    return cost;
  }

  static boolean exceedsPeerLimit(double peerCost) {
    return peerCost >= EXCESS_PEER_COST;
  }

  static boolean canHost(NodeLoad node, PlacedLog log) {
    return node.getNode().acceptsRepairs() && node.hasCapacityForMove(log)
        && !log.voters().contains(node.getNodeId()) && !log.readReplicas().contains(node.getNodeId());
  }

  private Optional<NodeLoad> findCheapestNode(PlacedLog log, Predicate<NodeLoad> filter,
      ToDoubleFunction<NodeLoad> computeCost) {
    NodeLoad cheapest = null;
    double lowestCost = Double.POSITIVE_INFINITY;
    for (NodeLoad node : layout.getNodes()) {
      double cost = filter.test(node) && canHost(node, log) ? computeCost.applyAsDouble(node) : lowestCost;
      if (cost < lowestCost && node.isLastResortFor(log)) {
        cost += LAST_RESORT_COST;
      }
      if (cost < lowestCost) {
        cheapest = node;
        lowestCost = cost;
      }
    }
    return Optional.ofNullable(cheapest);
  }
}
