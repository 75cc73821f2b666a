package io.tidemark.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the voters of a new log. It starts from the least loaded node. While that node has few peers, the log gets a
 * new set of voters, a <em>copyset</em>; afterwards it reuses one of the node's copysets. A node therefore has tens of
 * peers however large the cluster is.
 */
public final class CopysetPlacement {
  /** A node starts no new copyset that could take it beyond this number of peers. */
  public static final int PREFERRED_PEER_COUNT = 24;

  /** Up to this number, a node still joins the copysets of new nodes, and takes replicas that move. */
  public static final int MAX_PEER_COUNT = 40;

  /** With this many racks per voter, each voter gets a rack of its own. */
  private static final int RACKS_PER_VOTER_FOR_FULL_SPREAD = 2;

  private final ClusterLayout layout;
  private final long requiredBytes;
  private final long salt;
  private final int voterCount;
  private final int rackLimit;

  private CopysetPlacement(ClusterLayout layout, long requiredBytes, long salt) {
    this.layout = layout;
    this.requiredBytes = requiredBytes;
    this.salt = salt;
    voterCount = Math.min(ClusterLayout.VOTER_COUNT, layout.getMemberCount());
    rackLimit = layout.computeRackLimit(voterCount);
  }

  /**
   * Returns five voters in ascending order, or every member if there are fewer. A node that is down, drained or full is
   * among them only if the racks leave no other choice.
   *
   * @param salt decides between equally suitable nodes
   */
  public static List<Integer> chooseVoters(ClusterLayout layout, long requiredBytes, long salt) {
    return new CopysetPlacement(layout, requiredBytes, salt).chooseCopyset().stream().sorted().toList();
  }

  private List<Integer> chooseCopyset() {
    NodeLoad first = findBestNode(_ -> true);
    if (first == null) {
      return List.of();
    }
    if (hasCapacityForPeers(first, PREFERRED_PEER_COUNT)) {
      int spreadLimit = layout.getRackCount() >= RACKS_PER_VOTER_FOR_FULL_SPREAD * voterCount ? 1 : rackLimit;
      for (int peerLimit : List.of(PREFERRED_PEER_COUNT, MAX_PEER_COUNT)) {
        List<Integer> voters = buildCopyset(first, spreadLimit,
            node -> computePenalty(node) == 0 && hasCapacityForPeers(node, peerLimit));
        if (voters.size() == voterCount) {
          return voters;
        }
      }
    }
    Optional<List<Integer>> existing = layout.streamLogs(first).map(PlacedLog::voters).distinct()
        .filter(this::isReusable)
        .min(Comparator.<List<Integer>>comparingInt(this::sumPenalties).thenComparingDouble(this::sumSquaredLoads));
    if (existing.isPresent() && sumPenalties(existing.get()) == 0) {
      return existing.get();
    }
    List<Integer> built = buildCopyset(first, rackLimit, _ -> true);
    return existing.filter(voters -> sumPenalties(voters) <= sumPenalties(built)).orElse(built);
  }

  /** Returns fewer than {@code voterCount} nodes if {@code filter} and {@code limit} leave no more. */
  private List<Integer> buildCopyset(NodeLoad first, int limit, Predicate<NodeLoad> filter) {
    List<Integer> voters = new ArrayList<>();
    Map<String, Integer> countsByRack = new HashMap<>();
    for (NodeLoad next = first; next != null;) {
      voters.add(next.getNodeId());
      countsByRack.merge(next.getNode().rack(), 1, Integer::sum);
      next = voters.size() == voterCount
          ? null
          : findBestNode(node -> filter.test(node) && countsByRack.getOrDefault(node.getNode().rack(), 0) < limit
              && !voters.contains(node.getNodeId()));
    }
    return voters;
  }

  private @Nullable NodeLoad findBestNode(Predicate<NodeLoad> filter) {
    NodeLoad best = null;
    for (NodeLoad node : layout.getNodes()) {
      if (node.getNode().role() != PlacedNode.Role.LEAVING && (best == null || compareNodes(node, best) < 0)
          && filter.test(node)) {
        best = node;
      }
    }
    return best;
  }

  private int compareNodes(NodeLoad left, NodeLoad right) {
    int order = Integer.compare(computePenalty(left), computePenalty(right));
    order =
        order != 0 ? order : Double.compare(layout.computeLoadWithReplica(left), layout.computeLoadWithReplica(right));
    return order != 0
        ? order
        : Long.compare(NodeRing.hashNode(left.getNodeId(), salt), NodeRing.hashNode(right.getNodeId(), salt));
  }

  private boolean isReusable(List<Integer> voters) {
    return voters.size() == voterCount && layout.countLargestRack(voters) <= rackLimit
        && voters.stream().noneMatch(nodeId -> layout.getNode(nodeId).getNode().role() == PlacedNode.Role.LEAVING);
  }

  private boolean hasCapacityForPeers(NodeLoad node, int peerLimit) {
    return node.getPeerCount() + voterCount - 1 <= peerLimit;
  }

  /** One full node refuses the log, so it outweighs any number of nodes that are down, as one of those does drained. */
  private int computePenalty(NodeLoad node) {
    int base = ClusterLayout.VOTER_COUNT + 1;
    return (node.hasCapacityFor(requiredBytes) ? 0 : base * base) + (node.getNode().up() ? 0 : base)
        + (node.getNode().role() == PlacedNode.Role.SERVING ? 0 : 1);
  }

  private int sumPenalties(List<Integer> voters) {
    return voters.stream().mapToInt(nodeId -> computePenalty(layout.getNode(nodeId))).sum();
  }

  private double sumSquaredLoads(List<Integer> voters) {
    return voters.stream().mapToDouble(nodeId -> Math.pow(layout.computeLoad(layout.getNode(nodeId)), 2)).sum();
  }
}
