package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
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
  private static final int FAULTS_PER_DECOMMISSION = 6;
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
    Collections.shuffle(remainingNodes, random);
    if (remainingNodes.size() > MIN_REMAINING_NODE_COUNT && random.nextInt(FAULTS_PER_DECOMMISSION) == 0) {
      requestChange("decommission " + remainingNodes.getLast().nodeId(), this::decommissionLastNode);
    }
    for (String logName : monitor.getLogNames()) {
      Collections.shuffle(remainingNodes, random);
      List<Integer> voters = selectVoters();
      int choice = random.nextInt(8);
      if (choice < 3 && voters.size() == VOTER_COUNT) {
        requestChange("move " + logName + " to " + voters, () -> admin.moveLog(logName, voters));
      } else if (choice == 3) {
        requestChange("add read replica of " + logName, () -> addReadReplica(logName));
      } else if (choice == 4) {
        requestChange("remove read replicas of " + logName,
            () -> admin.removeReadReplicas(logName, admin.locateLog(logName).readReplicaIds()));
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

  /** Unless the controller refuses, the node is not chosen again, because a failed request may still take effect. */
  private void decommissionLastNode() {
    NodeStatus node = remainingNodes.removeLast();
    try {
      admin.decommissionNode(node.nodeId());
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT) {
        remainingNodes.add(node);
      }
      throw e;
    }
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
