package io.tidemark.server.controller;

import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.model.Membership;
import io.tidemark.server.catalog.LogMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The input of one {@link SpaceDivision}. It leaves out the nodes that must not limit a budget: a minority of a log's
 * voters that is too small for the log or for the budgets that it was given, and the destination of a move that cannot
 * get room.
 */
final class SpaceClaims {
  private final ClusterLayout layout;
  private final TrackedLogs logs;
  private final Set<Integer> undersizedNodeIds = new TreeSet<>();
  /** For each log that has any, the hosts that are too small for it. */
  private final Map<TrackedLog, List<Integer>> smallHostsByLog = new HashMap<>();

  SpaceClaims(ClusterLayout layout, TrackedLogs logs) {
    this.layout = layout;
    this.logs = logs;
    Map<Integer, Long> budgetsByNodeId = new HashMap<>();
    for (TrackedLog log : logs.getAll()) {
      if (log.getExcessBytes() > 0 && log.getEntry().listHosts().stream().map(nodeId -> logs.computeSpace(nodeId, 0))
          .allMatch(space -> space.occupiedBytes() <= space.capacityBytes())) {
        log.clearExcess();
      }
      long referenceBytes = logs.computeReferenceBytes(log.getEntry());
      List<Integer> members = listMembers(log.getEntry());
      for (int nodeId : log.getEntry().listHosts()) {
        boolean isSmall = layout.getNode(nodeId).getNode().isTooSmallFor(referenceBytes);
        if (isSmall) {
          smallHostsByLog.computeIfAbsent(log, _ -> new ArrayList<>()).add(nodeId);
        }
        if (isSmall || members.contains(nodeId)) {
          // An excess is no fault of the node, and the division takes it back.
          budgetsByNodeId.merge(nodeId, log.getBudgetBytes() - (isSmall ? 0 : log.getExcessBytes()),
              (sum, bytes) -> Math.min(Long.MAX_VALUE / 2, sum + bytes + SpaceDivision.LOG_OVERHEAD_BYTES));
        }
      }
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

  /**
   * Divides the space. The allocations of {@code tracked} come first and those of {@code requests} last.
   *
   * @param omittedNodeIds the nodes that limit no new log of whose voters they are a minority
   */
  List<SpaceDivision.Allocation> divideSpace(List<TrackedLog> tracked, List<SpaceReservations.Request> requests,
      Set<Integer> omittedNodeIds, boolean expectsCreations, long nanoTime) {
    List<SpaceDivision.Claim> claims = new ArrayList<>();
    List<SpaceDivision.Claim> smallHostClaims = new ArrayList<>();
    for (TrackedLog log : tracked) {
      List<Integer> hosts = listLimitingHosts(log);
      long shortageBytes = log.getExcessBytes() == 0
          ? 0
          : hosts.stream().mapToLong(nodeId -> layout.getNode(nodeId).getShortageBytes()).max().orElse(0);
      claims.add(log.toClaim(hosts, shortageBytes, nanoTime));
      // The logs that a small host does limit must not grow into the space of this one.
      List<Integer> smallHosts = getSmallHosts(log).stream()
          .filter(nodeId -> !hosts.contains(nodeId) && !undersizedNodeIds.contains(nodeId)).toList();
      if (!smallHosts.isEmpty() && log.getOccupiedBytes() > 0) {
        smallHostClaims.add(createFixedClaim(log.getEntry().getName(), smallHosts, log.getOccupiedBytes()));
      }
    }
    claims.addAll(smallHostClaims);
    // A grant cannot be changed until the log exists, so it counts as a fixed budget.
    logs.getGrants().forEach(grant -> claims.add(createFixedClaim(grant.name(),
        removeMinority(grant.voters(), grant.voters(), omittedNodeIds), grant.budgetBytes())));
    requests.forEach(request -> claims.add(new SpaceDivision.Claim(request.name(),
        removeMinority(request.voters(), request.voters(), omittedNodeIds), request.maxBytes(), 0, 0, 0, 0, 0)));
    Map<Integer, Long> capacities = layout.getNodes().stream()
        .collect(Collectors.toMap(NodeLoad::getNodeId, node -> logs.computeCapacityBytes(node.getNodeId())));
    return SpaceDivision.divideSpace(claims, capacities, expectsCreations);
  }

  private static SpaceDivision.Claim createFixedClaim(String name, List<Integer> nodeIds, long bytes) {
    return new SpaceDivision.Claim(name, nodeIds, bytes, bytes, bytes, 0, 0, 0);
  }

  private List<Integer> getSmallHosts(TrackedLog log) {
    return smallHostsByLog.getOrDefault(log, List.of());
  }

  private List<Integer> listLimitingHosts(TrackedLog log) {
    LogMetadata entry = log.getEntry();
    List<Integer> members = listMembers(entry);
    List<Integer> hosts = entry.move().isEmpty()
        ? members
        : entry.listHosts().stream().filter(nodeId -> members.contains(nodeId) || canFreeCapacity(log, nodeId))
            .toList();
    List<Integer> smallHosts = getSmallHosts(log);
    return removeMinority(smallHosts.isEmpty() ? hosts : hosts.stream().filter(id -> !smallHosts.contains(id)).toList(),
        entry.descriptor().voters(), undersizedNodeIds);
  }

  private boolean canFreeCapacity(TrackedLog log, int destinationId) {
    NodeLoad destination = layout.getNode(destinationId);
    if (!destination.getLogIds().contains(log.getEntry().getLogId()) || logs.isTooSmallFor(log, destinationId)) {
      return false;
    }
    TrackedLogs.NodeSpace space = logs.computeSpace(destinationId, 0);
    return space.occupiedBytes() <= space.capacityBytes() || !log.isUnavailable() && !destination.isOvercommitted();
  }

  private static List<Integer> removeMinority(List<Integer> hosts, List<Integer> voters, Set<Integer> nodeIds) {
    return nodeIds.isEmpty()
        || !Membership.isMajority(voters, nodeId -> hosts.contains(nodeId) && !nodeIds.contains(nodeId))
            ? hosts
            : hosts.stream().filter(nodeId -> !nodeIds.contains(nodeId)).toList();
  }

  private static List<Integer> listMembers(LogMetadata entry) {
    return entry.move().isEmpty() ? entry.listHosts() : entry.descriptor().membership().listMembers();
  }
}
