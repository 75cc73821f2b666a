package io.tidemark.server.controller;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.PlacedLog;
import io.tidemark.core.placement.PlannedMove;
import io.tidemark.core.placement.ReferenceCapacity;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.RetentionResponse;
import io.tidemark.server.catalog.LogMetadata;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The logs that have budgets, by id and by node. Keeps the planners' layout in line with the catalog and reports. */
final class TrackedLogs {
  /** The space that is held for a log whose record is being written. */
  record Grant(String name, List<Integer> voters, long maxBytes, long budgetBytes) {}

  /** The budgets on one node. {@code capacityBytes} is what is left for them after the logs' overhead. */
  record NodeSpace(long capacityBytes, long occupiedBytes, long fixedBytes, int sharedCount, boolean fenced) {}

  private final ControllerContext context;
  private final Map<Long, TrackedLog> logsById = new LinkedHashMap<>();
  private final Map<Integer, Set<TrackedLog>> logsByNodeId = new HashMap<>();
  private final Map<String, Grant> grantsByName = new LinkedHashMap<>();
  private final Map<Integer, Set<Grant>> grantsByNodeId = new HashMap<>();

  TrackedLogs(ControllerContext context) {
    this.context = context;
  }

  Collection<TrackedLog> getAll() {
    return logsById.values();
  }

  Optional<TrackedLog> findLog(long logId) {
    return Optional.ofNullable(logsById.get(logId));
  }

  Set<TrackedLog> getLogsOn(int nodeId) {
    return logsByNodeId.getOrDefault(nodeId, Set.of());
  }

  Collection<Grant> getGrants() {
    return grantsByName.values();
  }

  /** Returns the size of a log as last reported, or 0. */
  long getUsedBytes(long logId) {
    return findLog(logId).map(log -> log.getUsage().usedBytes()).orElse(0L);
  }

  /** Returns where the log is, with its last known leader. */
  Response.LogLocation locateLog(LogMetadata entry) {
    return context.locateLog(entry, findLog(entry.getLogId()).map(TrackedLog::getLeaderId).orElse(0));
  }

  void addGrant(Grant grant) {
    grantsByName.put(grant.name(), grant);
    grant.voters().forEach(nodeId -> grantsByNodeId.computeIfAbsent(nodeId, _ -> new HashSet<>()).add(grant));
  }

  Optional<Grant> removeGrant(String name) {
    Optional<Grant> grant = Optional.ofNullable(grantsByName.remove(name));
    grant.ifPresent(removed -> removed.voters()
        .forEach(nodeId -> Objects.requireNonNull(grantsByNodeId.get(nodeId)).remove(removed)));
    return grant;
  }

  void putLog(LogMetadata entry) {
    if (entry.getLogId() != LogDescriptor.METADATA_LOG_ID) {
      TrackedLog log = logsById.computeIfAbsent(entry.getLogId(), _ -> new TrackedLog(entry,
          removeGrant(entry.getName()).isPresent(), context.eventLoop.getNanoTime()));
      unlinkLog(log);
      log.setEntry(entry);
      entry.listHosts().forEach(nodeId -> logsByNodeId.computeIfAbsent(nodeId, _ -> new LinkedHashSet<>()).add(log));
    }
    List<Integer> members = entry.descriptor().membership().listMembers();
    List<Integer> incoming = Stream.concat(entry.getTargetVoters().stream(), entry.getTargetReadReplicas().stream())
        .filter(nodeId -> !members.contains(nodeId)).toList();
    PlacedLog placed = new PlacedLog(entry.getLogId(), entry.getTargetVoters(), entry.getTargetReadReplicas(),
        entry.move().isPresent(), incoming, 0, 0, 0, computeReferenceBytes(entry));
    for (PlannedMove move : context.unrecordedMoves.listMoves(entry.getLogId())) {
      placed = placed.withMove(move);
    }
    context.layout.putLog(placed);
    findLog(entry.getLogId()).ifPresent(this::updateLayout);
  }

  void removeLog(long logId) {
    TrackedLog log = logsById.remove(logId);
    if (log != null) {
      unlinkLog(log);
    }
    context.layout.removeLog(logId);
  }

  /** {@code isAnswer} tells an answer to this controller's query from a leader's report. */
  void recordUsage(TrackedLog log, RetentionResponse.Usage usage, boolean isAnswer) {
    log.recordUsage(usage, isAnswer, context.eventLoop.getNanoTime());
    updateLayout(log);
  }

  /**
   * Lets estimates stand in for the logs that have not reported, once each of them has one. A replica may be outdated,
   * so an estimate takes at most the space that is free, and never makes another log shrink.
   */
  void acceptEstimates() {
    List<TrackedLog> missing = getAll().stream().filter(log -> !log.isAccountedFor()).toList();
    if (missing.stream().allMatch(log -> log.getReportedEstimateBytes() >= 0)) {
      for (TrackedLog log : missing) {
        log.acceptEstimate(log.getEntry().listHosts().stream().map(nodeId -> computeSpace(nodeId, 0))
            .mapToLong(space -> space.capacityBytes() - space.occupiedBytes()).filter(bytes -> bytes >= 0).min()
            .orElse(0));
        updateLayout(log);
      }
    }
  }

  /**
   * Returns the usable part of the log's {@link ReferenceCapacity}, for capacities that the catalog may not have yet. A
   * move that leaves most voters with less lowers it at once, since the log has to fit on them.
   */
  long computeReferenceBytes(LogMetadata entry) {
    long bytes = ReferenceCapacity.computeBytes(SpaceDivision.computeUsableBytes(entry.referenceCapacityBytes()),
        streamCapacities(entry.descriptor().voters()));
    return entry.move().isEmpty()
        ? bytes
        : Math.min(bytes, ReferenceCapacity.computeBytes(bytes, streamCapacities(entry.getTargetVoters())));
  }

  /** Returns whether the node is well below the log's budget or its reference capacity. */
  boolean isTooSmallFor(TrackedLog log, int nodeId) {
    return context.layout.getNode(nodeId).getNode()
        .isTooSmallFor(Math.max(log.getBudgetBytes(), computeReferenceBytes(log.getEntry())));
  }

  private LongStream streamCapacities(List<Integer> nodeIds) {
    return nodeIds.stream().mapToLong(nodeId -> context.layout.getNode(nodeId).getNode().capacityBytes());
  }

  /** Returns the node's usable bytes less the files that its logs hold outside their budgets. */
  long computeCapacityBytes(int nodeId) {
    long capacityBytes = context.layout.getNode(nodeId).getNode().capacityBytes();
    for (TrackedLog log : getLogsOn(nodeId)) {
      capacityBytes -= log.getUsage().uncountedBytes();
    }
    return capacityBytes;
  }

  /** Sums the budgets on a node, as if it had {@code additionalCount} more logs. */
  NodeSpace computeSpace(int nodeId, int additionalCount) {
    long occupiedBytes = 0;
    long fixedBytes = 0;
    int sharedCount = 0;
    boolean fenced = true;
    for (TrackedLog log : getLogsOn(nodeId)) {
      occupiedBytes += log.getOccupiedBytes();
      fixedBytes += log.getUsage().maxBytes();
      sharedCount += log.getUsage().maxBytes() == 0 ? 1 : 0;
      fenced &= log.isFenced();
    }
    Set<Grant> grants = grantsByNodeId.getOrDefault(nodeId, Set.of());
    for (Grant grant : grants) {
      occupiedBytes += grant.budgetBytes();
      fixedBytes += grant.maxBytes();
      sharedCount += grant.maxBytes() == 0 ? 1 : 0;
    }
    long overheadBytes = Math.max(0, getLogsOn(nodeId).size() + grants.size() + additionalCount - 1)
        * SpaceDivision.LOG_OVERHEAD_BYTES;
    return new NodeSpace(computeCapacityBytes(nodeId) - overheadBytes, occupiedBytes,
        fixedBytes, sharedCount, fenced);
  }

  private void updateLayout(TrackedLog log) {
    context.layout.findLog(log.getEntry().getLogId()).ifPresent(placed -> {
      PlacedLog updated = placed.withBytes(log.getFixedBytes(), log.getRequiredBytes(), log.getBudgetBytes());
      if (!updated.equals(placed)) {
        context.layout.putLog(updated);
      }
    });
  }

  private void unlinkLog(TrackedLog log) {
    log.getEntry().listHosts().stream().map(logsByNodeId::get).filter(Objects::nonNull)
        .forEach(logs -> logs.remove(log));
  }
}
