package io.tidemark.core.placement;

import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MoveReason;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Plans the moves that a log needs: off nodes that have failed or are leaving, up to five voters, and over more racks.
 * No move makes a rack-safe log unsafe.
 */
public final class RepairPlanner {
  private static final int SMALL_VOTER_COUNT = 3;

  private final ClusterLayout layout;
  private final DestinationChoice destinations;
  private final int[] rackLimitsByVoterCount = new int[Membership.MAX_VOTER_COUNT + 1];

  /** The planner is valid until {@code layout} changes. */
  public RepairPlanner(ClusterLayout layout) {
    this.layout = layout;
    destinations = new DestinationChoice(layout);
    Arrays.setAll(rackLimitsByVoterCount, layout::computeRackLimit);
  }

  /** Returns the logs that have a replica on a vacating node, those with the fewest answering voters first. */
  public static List<Long> listAffectedLogs(ClusterLayout layout) {
    return layout.getNodes().stream().filter(node -> node.getNode().isVacating()).flatMap(layout::streamLogs).distinct()
        .sorted(Comparator.comparingLong(log -> countAnsweringVoters(layout, log))).map(PlacedLog::logId).toList();
  }

  /** Returns whether the log has fewer voters, or more in one rack, than the cluster's nodes allow. */
  public boolean isImprovable(PlacedLog log) {
    return log.voters().size() < computeVoterTarget()
        || layout.countLargestRack(log.voters()) > rackLimitsByVoterCount[log.voters().size()];
  }

  /** Returns the log's next move, if it needs one, can commit one, and there is a node to take the replica. */
  public Optional<PlannedMove> planMove(PlacedLog log) {
    if (log.moving() || countAnsweringVoters(layout, log) <= log.voters().size() / 2) {
      return Optional.empty();
    }
    return log.listHosts().stream().map(nodeId -> layout.getNode(nodeId).getNode()).filter(PlacedNode::isVacating)
        .sorted(Comparator.comparing(PlacedNode::up)).flatMap(node -> planReplacement(log, node).stream()).findFirst()
        .or(() -> planGrowth(log)).or(() -> planSpread(log));
  }

  /** Returns the move that takes the log off {@code source}, if any node can take the replica. */
  public Optional<PlannedMove> planReplacement(PlacedLog log, PlacedNode source) {
    MoveReason reason = source.role() == PlacedNode.Role.LEAVING ? MoveReason.DECOMMISSION : MoveReason.REPAIR;
    // A node that is too small still serves, so another one like it would be no gain.
    boolean isUndersized = source.up() && reason == MoveReason.REPAIR;
    if (!log.voters().contains(source.nodeId())) {
      List<Integer> readReplicas = copyWithout(log.readReplicas(), source.nodeId());
      Optional<NodeLoad> replacement = destinations.chooseReadReplica(log, source.rack())
          .filter(node -> !isUndersized || !node.isLastResortFor(log));
      replacement.ifPresent(node -> readReplicas.add(node.getNodeId()));
      // A read replica holds nothing that the voters lack, so it does not keep a node from leaving.
      return replacement.isPresent() || reason == MoveReason.DECOMMISSION
          ? Optional.of(new PlannedMove(log.logId(), log.voters(), readReplicas, reason))
          : Optional.empty();
    }
    int rackLimit = rackLimitsByVoterCount[log.voters().size()];
    int currentCount = layout.countLargestRack(log.voters());
    int weakestLimit = Math.max(currentCount, (log.voters().size() - 1) / 2);
    return Stream.of(Math.min(rackLimit, currentCount), weakestLimit)
        .flatMap(limit -> replaceVoter(log, source.nodeId(), limit, reason).stream())
        .filter(move -> isSuitable(log, move)).findFirst()
        .or(() -> isUndersized ? Optional.empty() : replaceVoter(log, source.nodeId(), weakestLimit, reason))
        .or(() -> promoteReadReplica(log, source.nodeId(), weakestLimit, reason));
  }

  /** Returns whether moves can take the log off every node that is leaving. */
  public boolean canLeaveAllNodes(PlacedLog log) {
    PlacedLog moved = log;
    for (int nodeId : log.voters()) {
      PlacedNode node = layout.getNode(nodeId).getNode();
      if (node.role() == PlacedNode.Role.LEAVING) {
        Optional<PlannedMove> move = planReplacement(moved, node);
        if (move.isEmpty()) {
          return false;
        }
        moved = moved.withMove(move.get());
      }
    }
    return true;
  }

  private boolean isSuitable(PlacedLog log, PlannedMove move) {
    return move.voters().stream()
        .allMatch(nodeId -> log.voters().contains(nodeId) || !layout.getNode(nodeId).isLastResortFor(log));
  }

  private Optional<PlannedMove> promoteReadReplica(PlacedLog log, int sourceId, int rackLimit, MoveReason reason) {
    List<Integer> voters = copyWithout(log.voters(), sourceId);
    return log.readReplicas().stream().map(nodeId -> layout.getNode(nodeId).getNode())
        .filter(node -> node.isAvailable() && layout.countInRack(voters, node.rack()) < rackLimit)
        .findFirst().map(node -> {
          voters.add(node.nodeId());
          return new PlannedMove(log.logId(), voters, copyWithout(log.readReplicas(), node.nodeId()), reason);
        });
  }

  private Optional<PlannedMove> planGrowth(PlacedLog log) {
    int voterCount = computeVoterTarget();
    if (log.voters().size() >= voterCount) {
      return Optional.empty();
    }
    List<Integer> voters = new ArrayList<>(log.voters());
    while (voters.size() < voterCount) {
      Optional<NodeLoad> added = destinations.chooseVoter(log, voters, rackLimitsByVoterCount[voterCount]);
      if (added.isEmpty()) {
        return Optional.empty();
      }
      voters.add(added.get().getNodeId());
    }
    return layout.isRackSafe(voters) || !layout.isRackSafe(log.voters())
        ? Optional.of(new PlannedMove(log.logId(), voters, log.readReplicas(), MoveReason.REDUNDANCY))
        : Optional.empty();
  }

  private Optional<PlannedMove> planSpread(PlacedLog log) {
    int rackLimit = rackLimitsByVoterCount[log.voters().size()];
    return log.voters().stream()
        .filter(nodeId -> layout.countInRack(log.voters(), layout.getNode(nodeId).getNode().rack()) > rackLimit)
        .max(Comparator.comparingDouble(nodeId -> layout.computeLoad(layout.getNode(nodeId))))
        .flatMap(nodeId -> replaceVoter(log, nodeId, rackLimit, MoveReason.REDUNDANCY))
        .filter(move -> isSuitable(log, move));
  }

  private Optional<PlannedMove> replaceVoter(PlacedLog log, int sourceId, int rackLimit, MoveReason reason) {
    List<Integer> voters = copyWithout(log.voters(), sourceId);
    return destinations.chooseVoter(log, voters, rackLimit).map(node -> {
      voters.add(node.getNodeId());
      return new PlannedMove(log.logId(), voters, log.readReplicas(), reason);
    });
  }

  /** An even number of voters tolerates no more failures than the odd number below it, so logs do not grow to one. */
  private int computeVoterTarget() {
    int memberCount = layout.getMemberCount();
    if (memberCount >= ClusterLayout.VOTER_COUNT) {
      return ClusterLayout.VOTER_COUNT;
    }
    return memberCount >= SMALL_VOTER_COUNT ? SMALL_VOTER_COUNT : 1;
  }

  private static long countAnsweringVoters(ClusterLayout layout, PlacedLog log) {
    return log.voters().stream().filter(nodeId -> layout.getNode(nodeId).getNode().up()).count();
  }

  static List<Integer> copyWithout(List<Integer> nodeIds, int removedId) {
    List<Integer> remaining = new ArrayList<>(nodeIds);
    remaining.remove(Integer.valueOf(removedId));
    return remaining;
  }
}
