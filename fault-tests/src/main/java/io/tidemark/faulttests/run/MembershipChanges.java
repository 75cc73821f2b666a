package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Asks for moves, read replicas and decommissioning without waiting for them, so that the next fault hits them. */
final class MembershipChanges {
  private static final int VOTER_COUNT = 5;
  private static final int MAX_VOTERS_PER_RACK = 2;
  /** One node beyond the voters stays, so that logs can still move. */
  private static final int MIN_REMAINING_NODE_COUNT = VOTER_COUNT + 1;
  private static final int MAX_HEAD_START_MILLIS = 400;

  private final ClusterMonitor monitor;
  private final ClusterAdmin admin;
  private final FaultActions actions;
  private final List<NodeStatus> remainingNodes;

  MembershipChanges(ClusterMonitor monitor, FaultActions actions, List<NodeStatus> nodes) {
    this.monitor = monitor;
    this.actions = actions;
    admin = monitor.getClusterAdmin();
    remainingNodes = new ArrayList<>(nodes);
  }

  void startChanges(SplittableRandom random) throws IOException, InterruptedException {
    for (String logName : monitor.getLogNames()) {
      Collections.shuffle(remainingNodes, random);
      List<Integer> voters = selectVoters();
      List<Integer> nodeIds = List.of(remainingNodes.getLast().nodeId());
      switch (random.nextInt(8)) {
        case 0, 1, 2 -> requestChange("move " + logName + " to " + voters, () -> admin.moveLog(logName, voters));
        case 3, 4 -> requestChange("add read replica of " + logName, () -> addReadReplica(logName));
        case 5 -> requestChange("remove read replicas of " + logName,
            () -> admin.removeReadReplicas(logName, admin.locateLog(logName).readReplicaIds()));
        default -> {
          if (remainingNodes.size() > MIN_REMAINING_NODE_COUNT
              && random.nextInt(4 * monitor.getLogNames().size()) == 0) {
            requestChange("decommission " + nodeIds, this::decommissionLastNode);
          }
        }
      }
    }
    Thread.sleep(random.nextInt(MAX_HEAD_START_MILLIS));
  }

  private List<Integer> selectVoters() {
    Map<String, Integer> countByRack = new HashMap<>();
    return remainingNodes.stream()
        .filter(node -> countByRack.merge(node.rack(), 1, Integer::sum) <= MAX_VOTERS_PER_RACK)
        .map(NodeStatus::nodeId).limit(VOTER_COUNT).toList();
  }

  private void addReadReplica(String logName) {
    List<Integer> replicaIds = admin.locateLog(logName).replicas().stream().map(NodeInfo::nodeId).toList();
    remainingNodes.stream().map(NodeStatus::nodeId).filter(nodeId -> !replicaIds.contains(nodeId)).findFirst()
        .ifPresent(nodeId -> admin.addReadReplicas(logName, List.of(nodeId)));
  }

  /** The node is not chosen again even if the request fails, because it may still take effect. */
  private void decommissionLastNode() {
    admin.decommissionNode(remainingNodes.removeLast().nodeId());
  }

  /** The controller may be unavailable after the previous fault, or may refuse a change during another. */
  private void requestChange(String description, Runnable request) throws IOException, InterruptedException {
    String outcome = "";
    try {
      request.run();
    } catch (TidemarkException e) {
      outcome = " failed with " + e.getCode() + ": " + e.getMessage();
    }
    actions.recordFault(description + outcome, false, () -> {});
  }
}
