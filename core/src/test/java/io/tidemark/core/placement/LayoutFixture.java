package io.tidemark.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;

/** A layout on which plans are carried out at once. */
final class LayoutFixture {
  static final long CAPACITY_BYTES = 1L << 40;
  static final long SMALL_LOG_BYTES = 1 << 20;

  final ClusterLayout layout = new ClusterLayout();
  private int lastNodeId;
  private long lastLogId;

  /** Adds nodes to the racks in turn. */
  LayoutFixture addNodes(int nodeCount, int rackCount) {
    for (int index = 0; index < nodeCount; index++) {
      addNode("rack-" + lastNodeId % rackCount, CAPACITY_BYTES);
    }
    return this;
  }

  int addNode(String rack, long capacityBytes) {
    layout.putNode(new PlacedNode(++lastNodeId, rack, capacityBytes, true, PlacedNode.Role.SERVING));
    return lastNodeId;
  }

  LayoutFixture addLogs(int logCount) {
    for (int index = 0; index < logCount; index++) {
      addLog(0, SMALL_LOG_BYTES);
    }
    return this;
  }

  List<Integer> addLog(long fixedBytes, long requiredBytes) {
    List<Integer> voters = CopysetPlacement.chooseVoters(layout, requiredBytes, ++lastLogId);
    layout.putLog(new PlacedLog(lastLogId, voters, fixedBytes, requiredBytes));
    return voters;
  }

  void changeNode(int nodeId, boolean up, PlacedNode.Role role) {
    PlacedNode node = layout.getNode(nodeId).getNode();
    layout.putNode(new PlacedNode(nodeId, node.rack(), node.capacityBytes(), up, role));
  }

  /** Repairs until the planner has nothing left, and returns the number of moves. */
  int repairLogs() {
    int moveCount = 0;
    for (long logId : layout.getLogs().stream().map(PlacedLog::logId).toList()) {
      for (Optional<PlannedMove> move; (move = new RepairPlanner(layout).planMove(getLog(logId))).isPresent();) {
        applyMove(move.get(), true);
        assertThat(++moveCount).isLessThan(10 * layout.getLogs().size());
      }
    }
    return moveCount;
  }

  /** Rebalances until the planner has nothing left, and returns the number of moves. */
  int rebalanceLogs() {
    int moveCount = 0;
    for (Optional<PlannedMove> move; (move = new RebalancePlanner(layout).planMove(1)).isPresent();) {
      applyMove(move.get(), false);
      assertThat(++moveCount).isLessThan(10 * layout.getLogs().size());
    }
    return moveCount;
  }

  IntSummaryStatistics summarizeNodes(ToIntFunction<NodeLoad> getValue) {
    return layout.getNodes().stream().filter(node -> node.getNode().isAvailable()).mapToInt(getValue)
        .summaryStatistics();
  }

  IntSummaryStatistics summarizeReplicaCounts() {
    return summarizeNodes(node -> node.getLogIds().size());
  }

  private PlacedLog getLog(long logId) {
    return layout.findLog(logId).orElseThrow();
  }

  private boolean hasAlternativeWithCapacity(PlacedLog log, int nodeId) {
    return layout.getNodes().stream().anyMatch(other -> other.getNode().isAvailable()
        && other.getNode().rack().equals(layout.getNode(nodeId).getNode().rack())
        && !log.listHosts().contains(other.getNodeId()) && other.hasCapacityFor(log.requiredBytes()));
  }

  /** Checks every move. Only a repair may exceed a node's space, by 1/64, and only if no node of the rack has room. */
  private void applyMove(PlannedMove move, boolean isRepair) {
    PlacedLog before = getLog(move.logId());
    PlacedLog after = before.withMove(move);
    assertThat(after.listHosts()).doesNotHaveDuplicates();
    assertThat(after.voters().size()).isGreaterThanOrEqualTo(before.voters().size());
    assertThat(layout.isRackSafe(after.voters()) || !layout.isRackSafe(before.voters())).as("rack safety").isTrue();
    for (int nodeId : after.incomingNodeIds()) {
      assertThat(layout.getNode(nodeId).getNode().isAvailable()).isTrue();
      long toleranceBytes = isRepair && !hasAlternativeWithCapacity(after, nodeId)
          ? layout.getNode(nodeId).getNode().capacityBytes() / 64 : 0;
      assertThat(layout.getNode(nodeId).hasCapacityFor(before.requiredBytes() - toleranceBytes)).isTrue();
    }
    layout.putLog(new PlacedLog(move.logId(), move.voters(), move.readReplicas(), false, List.of(), before.fixedBytes(),
        before.requiredBytes(), before.budgetBytes(), before.referenceBytes()));
  }
}
