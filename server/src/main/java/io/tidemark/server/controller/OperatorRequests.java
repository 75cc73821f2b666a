package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.placement.PlacedLog;
import io.tidemark.core.placement.PlacedNode;
import io.tidemark.core.placement.PlannedMove;
import io.tidemark.core.placement.RepairPlanner;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.catalog.NodeSummaries;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks and answers what operators ask of the controller. */
final class OperatorRequests {
  private static final Logger LOGGER = LoggerFactory.getLogger(OperatorRequests.class);

  private final ControllerContext context;
  private final ClusterLayout layout;
  private final NodeRegistry nodes;
  private final TrackedLogs logs;
  private final MoveScheduler moves;

  OperatorRequests(ControllerContext context, NodeRegistry nodes, TrackedLogs logs, MoveScheduler moves) {
    this.context = context;
    this.nodes = nodes;
    this.logs = logs;
    this.moves = moves;
    layout = context.layout;
  }

  Response.NodeList listNodes() {
    return new Response.NodeList(context.config.nodeId(), context.catalog.getNodes().stream().map(entry -> {
      Set<TrackedLog> hosted = logs.getLogsOn(entry.getNodeId());
      List<TrackedLog> led = hosted.stream().filter(log -> log.getLeaderId() == entry.getNodeId()).toList();
      return NodeSummaries.summarizeNode(context.catalog, entry,
          entry.isUp() ? 0 : nodes.getFailureMillis(entry.getNodeId()),
          hosted.stream().mapToLong(log -> log.getUsage().usedBytes()).sum(), led.size(),
          led.stream().mapToLong(log -> log.getUsage().appendBytesPerSecond()).sum());
    }).toList());
  }

  /** The record is written even if the state is unchanged, which proves that this controller is still current. */
  CompletableFuture<?> setNodeState(NodeRequest.SetNodeState request) {
    Names.requireValidText("actor", request.actor());
    NodeEntry entry = nodes.findEntry(request.nodeId()).orElseThrow(() -> createUnknownNodeError(request.nodeId()));
    if (request.state() == NodeState.REMOVED) {
      throw new IllegalArgumentException("a node is removed by decommissioning it; use 'tidemark node decommission'");
    }
    if (entry.state() == NodeState.REMOVED) {
      if (request.state() == NodeState.DECOMMISSIONING) {
        return CompletableFuture.completedFuture(null);
      }
      throw new IllegalArgumentException("node " + request.nodeId() + " was decommissioned; add a node with a new id");
    }
    boolean isLeaving = entry.state() == NodeState.DECOMMISSIONING;
    if (request.state() == NodeState.DECOMMISSIONING && !isLeaving) {
      checkReplaceable(layout.getNode(request.nodeId()));
    }
    // A node that is leaving is drained already, and a maintenance script must not cancel its decommissioning.
    NodeState state = isLeaving && request.state() == NodeState.DRAINED ? entry.state() : request.state();
    LOGGER.info("{} sets node {} to {}", Names.quote(request.actor()), request.nodeId(), state);
    return nodes.writeEntry(entry.withState(state), request.actor(), request.token());
  }

  CompletableFuture<LogMetadata> changeReplicas(NodeRequest.ChangeReplicas request) {
    Names.requireValidText("actor", request.actor());
    LogMetadata entry = getLog(request.logId());
    PlacedLog log = layout.findLog(request.logId()).orElseThrow();
    List<Integer> voters = request.voters().isEmpty() ? log.voters() : request.voters();
    Set<Integer> readReplicas = new TreeSet<>(log.readReplicas());
    readReplicas.removeAll(request.removedReadReplicas());
    readReplicas.removeAll(request.voters());
    readReplicas.addAll(request.addedReadReplicas());
    PlannedMove move = new PlannedMove(log.logId(), voters, List.copyOf(readReplicas), MoveReason.OPERATOR);
    checkMove(entry, log, move);
    if (move.voters().equals(entry.getTargetVoters()) && move.readReplicas().equals(entry.getTargetReadReplicas())
        && move.voters().equals(log.voters()) && move.readReplicas().equals(log.readReplicas())) {
      return CompletableFuture.completedFuture(entry);
    }
    return moves.startMove(move, request.actor(), request.token()).thenApply(_ -> getLog(request.logId()));
  }

  private void checkMove(LogMetadata entry, PlacedLog log, PlannedMove move) {
    for (int nodeId : log.withMove(move).listHosts()) {
      NodeLoad node = layout.findNode(nodeId).orElseThrow(() -> createUnknownNodeError(nodeId));
      if (move.voters().contains(nodeId) && move.readReplicas().contains(nodeId)) {
        throw new IllegalArgumentException("node " + nodeId + " is a voter of log '" + entry.getName()
            + "' and serves reads already; choose another node for the read replica");
      }
      if (!entry.listHosts().contains(nodeId) && (!node.getNode().up() || node.getNode().isVacating())) {
        throw new IllegalArgumentException("node " + nodeId + " is down or leaving; see 'tidemark node list'");
      }
      if (!entry.listHosts().contains(nodeId) && node.getNode().role() == PlacedNode.Role.DRAINED) {
        throw new IllegalArgumentException(
            "node " + nodeId + " is drained; choose another node, or run 'tidemark node undrain " + nodeId + "'");
      }
      if (!entry.listHosts().contains(nodeId) && !node.hasCapacityForMove(log)) {
        throw TidemarkException.of(ErrorCode.DISK_FULL, "node " + nodeId + " has no room for the "
            + Units.formatSize(log.requiredBytes()) + " that log '" + entry.getName() + "' needs; choose another node");
      }
    }
    if (!context.catalog.isValidPlacement(move.voters(), move.readReplicas())
        || move.voters().size() < Math.min(log.voters().size(), ClusterLayout.VOTER_COUNT)) {
      throw new IllegalArgumentException("log '" + entry.getName() + "' needs "
          + Math.min(log.voters().size(), ClusterLayout.VOTER_COUNT) + " to " + Membership.MAX_VOTER_COUNT
          + " distinct voters and at most " + Membership.MAX_READ_REPLICA_COUNT + " read replicas");
    }
    if (layout.isRackSafe(log.voters()) && !layout.isRackSafe(move.voters())) {
      throw new IllegalArgumentException("with the voters " + move.voters() + ", log '" + entry.getName()
          + "' would lose its majority with one rack; see the racks in 'tidemark node list'");
    }
  }

  /** The node may also be the spare on which another decommissioning counts. */
  private void checkReplaceable(NodeLoad load) {
    PlacedNode node = load.getNode();
    Set<PlacedLog> stuckBefore = Set.copyOf(listStuckLogs());
    layout.putNode(
        new PlacedNode(node.nodeId(), node.rack(), node.capacityBytes(), node.up(), PlacedNode.Role.LEAVING));
    List<PlacedLog> stuck = listStuckLogs().stream()
        .filter(log -> !stuckBefore.contains(log) || log.voters().contains(node.nodeId())).toList();
    int remainingCount = layout.getMemberCount();
    layout.putNode(node);
    if (stuck.isEmpty() && remainingCount < layout.computeMinMemberCount()) {
      throw new IllegalArgumentException("without node " + node.nodeId() + " and those that are being decommissioned, "
          + remainingCount + " nodes are left for " + layout.computeMinMemberCount()
          + " voters; first add a node, or undrain one");
    }
    if (!stuck.isEmpty()) {
      String name = context.catalog.findById(stuck.getLast().logId()).map(LogMetadata::getName).orElse("a new log");
      throw new IllegalArgumentException("no other node can take " + stuck.size() + " of the replicas on node "
          + node.nodeId() + (stuck.stream().allMatch(log -> log.voters().contains(node.nodeId()))
              ? ""
              : " or on nodes that are being decommissioned")
          + ", such as that of '" + name + "', without weakening their logs; first add a node to rack "
          + node.rack() + ", or undrain or start one");
    }
  }

  private List<PlacedLog> listStuckLogs() {
    RepairPlanner planner = new RepairPlanner(layout);
    return layout.getNodes().stream().filter(node -> node.getNode().role() == PlacedNode.Role.LEAVING)
        .flatMap(layout::streamLogs).distinct().filter(log -> !planner.canLeaveAllNodes(log)).toList();
  }

  LogMetadata getLog(long logId) {
    return context.catalog.findById(logId)
        .orElseThrow(() -> TidemarkException.of(ErrorCode.UNKNOWN_LOG, "the log with id " + logId + " was deleted"));
  }

  private static IllegalArgumentException createUnknownNodeError(int nodeId) {
    return new IllegalArgumentException("node " + nodeId + " is not a member of the cluster; see 'tidemark node list'");
  }
}
