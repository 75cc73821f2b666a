package io.tidemark.server.controller;

import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.model.Membership;
import io.tidemark.server.metadata.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The input of one {@link SpaceDivision}. It leaves out the nodes that must not limit a budget: a minority of a log's
 * voters that is too small for the budgets that it was given, and the destination of a move that cannot get room.
 */
final class SpaceClaims {
  private final ClusterLayout layout;
  private final TrackedLogs logs;
  private final Set<Integer> undersizedNodeIds = new TreeSet<>();

  SpaceClaims(ClusterLayout layout, TrackedLogs logs) {
    this.layout = layout;
    this.logs = logs;
    Map<Integer, Long> budgetsByNodeId = new HashMap<>();
    for (TrackedLog log : logs.getAll()) {
      listMembers(log.getEntry()).forEach(nodeId -> budgetsByNodeId.merge(nodeId, log.getBudgetBytes(),
          (sum, bytes) -> Math.min(Long.MAX_VALUE / 2, sum + bytes + SpaceDivision.LOG_OVERHEAD_BYTES)));
    }
    budgetsByNodeId.forEach((nodeId, bytes) -> {
      if (layout.getNode(nodeId).getNode().isTooSmallFor(bytes)) {
        undersizedNodeIds.add(nodeId);
      }
    });
  }

  /** Returns the nodes whose capacity is well below the budgets of the logs of which they are members. */
  Set<Integer> getUndersizedNodeIds() {
    return undersizedNodeIds;
  }

  /** Divides the space. The allocations of {@code tracked} come first and those of {@code requests} last. */
  List<SpaceDivision.Allocation> divideSpace(List<TrackedLog> tracked, List<SpaceReservations.Request> requests,
      boolean expectsCreations, long nanoTime) {
    List<SpaceDivision.Claim> claims = new ArrayList<>();
    tracked.forEach(log -> claims.add(log.toClaim(listLimitingHosts(log), nanoTime)));
    // A grant cannot be changed until the log exists, so it counts as a fixed budget.
    logs.getGrants().forEach(grant -> claims.add(new SpaceDivision.Claim(grant.name(), grant.voters(),
        grant.budgetBytes(), grant.budgetBytes(), grant.budgetBytes(), 0, 0, 0)));
    requests.forEach(request -> claims.add(new SpaceDivision.Claim(request.name(),
        removeUndersizedMinority(request.voters(), request.voters()), request.maxBytes(), 0, 0, 0, 0, 0)));
    Map<Integer, Long> capacities = layout.getNodes().stream()
        .collect(Collectors.toMap(NodeLoad::getNodeId, node -> node.getNode().capacityBytes()));
    return SpaceDivision.divideSpace(claims, capacities, expectsCreations);
  }

  private List<Integer> listLimitingHosts(TrackedLog log) {
    LogEntry entry = log.getEntry();
    List<Integer> members = listMembers(entry);
    List<Integer> hosts = entry.move().isEmpty()
        ? members
        : entry.listHosts().stream().filter(nodeId -> members.contains(nodeId) || canMakeRoom(log, nodeId)).toList();
    return removeUndersizedMinority(hosts, entry.descriptor().voters());
  }

  private boolean canMakeRoom(TrackedLog log, int destinationId) {
    NodeLoad destination = layout.getNode(destinationId);
    if (!destination.getLogIds().contains(log.getEntry().getLogId())
        || destination.getNode().isTooSmallFor(log.getBudgetBytes())) {
      return false;
    }
    TrackedLogs.NodeSpace space = logs.computeSpace(destinationId, 0);
    return space.occupiedBytes() <= space.capacityBytes() || !log.isUnavailable() && !destination.isOvercommitted();
  }

  private List<Integer> removeUndersizedMinority(List<Integer> hosts, List<Integer> voters) {
    return undersizedNodeIds.isEmpty() || !Membership.isMajority(voters, nodeId -> !undersizedNodeIds.contains(nodeId))
        ? hosts
        : hosts.stream().filter(nodeId -> !undersizedNodeIds.contains(nodeId)).toList();
  }

  private static List<Integer> listMembers(LogEntry entry) {
    return entry.move().isEmpty() ? entry.listHosts() : entry.descriptor().membership().listMembers();
  }
}
