package io.tidemark.server.controller;

import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.core.placement.PlacedLog;
import io.tidemark.core.placement.PlannedMove;
import io.tidemark.core.placement.RebalancePlanner;
import io.tidemark.core.placement.RepairPlanner;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.config.ControllerConfig;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the moves that the planners propose, within the limits on concurrent moves, and runs a driver for each move of
 * the catalog. Repairs come before rebalancing. It plans only after a node or a log has changed.
 */
final class MoveScheduler implements MoveDriver.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveScheduler.class);

  /** These two bound the time for which one pass holds the event loop. */
  private static final int MAX_REPAIR_PLANS_PER_PASS = 8;
  private static final int MAX_REBALANCE_PLANS_PER_PASS = 4;
  private static final long PASS_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  /** The interval while repairs are queued. It only has to let the event loop serve its sockets. */
  private static final long REPAIR_PASS_INTERVAL_NANOS = Duration.ofMillis(3).toNanos();

  /** After a cancellation, and for logs that no node had room for, planning is repeated this much later. */
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final ControllerContext context;
  private final ControllerConfig config;
  private final ClusterLayout layout;
  private final TrackedLogs logs;
  private final Map<Long, MoveDriver> drivers = new TreeMap<>();
  /** The logs that have too few voters or racks for the cluster. */
  private final Set<Long> underReplicatedLogIds = new LinkedHashSet<>();
  private final Set<Long> suspendedLogIds = new HashSet<>();
  private final Deque<Long> repairQueue = new ArrayDeque<>();
  private ProgressMeter byteMeter;
  private ProgressMeter moveMeter;
  private boolean nodesChanged = true;
  private boolean repairsOutdated = true;
  private boolean balanceOutdated = true;
  private boolean hasUnplannedRepairs;
  private boolean passScheduled;
  private long lastRepairScanNanos;
  private long lastTopologyChangeNanos;

  MoveScheduler(ControllerContext context, TrackedLogs logs) {
    this.context = context;
    this.logs = logs;
    config = context.config.controller();
    layout = context.layout;
    lastTopologyChangeNanos = context.eventLoop.getNanoTime();
    byteMeter = new ProgressMeter(lastTopologyChangeNanos);
    moveMeter = new ProgressMeter(lastTopologyChangeNanos);
  }

  void onNodesChanged() {
    nodesChanged = true;
    repairsOutdated = true;
    balanceOutdated = true;
    lastTopologyChangeNanos = context.eventLoop.getNanoTime();
  }

  /** Starts, replaces or stops the log's driver, as its catalog entry says. */
  void onLogChanged(long logId) {
    Optional<LogMetadata> moving = context.catalog.findById(logId).filter(log -> log.move().isPresent());
    MoveDriver driver = drivers.get(logId);
    balanceOutdated = true;
    repairsOutdated |= layout.findLog(logId).stream().flatMap(log -> log.listHosts().stream())
        .anyMatch(nodeId -> layout.getNode(nodeId).getNode().isVacating());
    if (driver != null && moving.filter(log -> log.version() == driver.getEpoch()).isEmpty()) {
      driver.stop();
      if (driver.getReason() == MoveReason.OPERATOR) {
        // Rebalancing could otherwise reverse the move before the operator's command has seen its result.
        lastTopologyChangeNanos = context.eventLoop.getNanoTime();
      }
      drivers.remove(logId);
      underReplicatedLogIds.add(logId);
      repairsOutdated = true;
      moveMeter.addProgress(moving.isEmpty() ? 1 : 0, context.eventLoop.getNanoTime());
      schedulePass();
    }
    moving.ifPresent(log -> drivers.computeIfAbsent(logId, _ -> new MoveDriver(context, logs, this, log)));
  }

  void onTick() {
    long now = context.eventLoop.getNanoTime();
    repairsOutdated |= hasUnplannedRepairs && now - lastRepairScanNanos > RETRY_DELAY_NANOS;
    if (repairsOutdated || !repairQueue.isEmpty() || isRebalancingDue()) {
      schedulePass();
    } else if (drivers.isEmpty()) {
      // Idle time must not lower the rates by which the next moves are estimated.
      byteMeter = new ProgressMeter(now);
      moveMeter = new ProgressMeter(now);
    }
  }

  /** Records the move, in place of any that the log is making. */
  CompletableFuture<Long> startMove(PlannedMove move, String actor, long token) {
    layout.putLog(layout.findLog(move.logId()).orElseThrow().withMove(move));
    LOGGER.info("log {} moves to nodes {}{} ({})", context.catalog.findById(move.logId()).orElseThrow().getName(),
        move.voters(), move.readReplicas().isEmpty() ? "" : " with read replicas on " + move.readReplicas(),
        move.reason());
    context.unrecordedMoves.addMove(move);
    return context.appendRecord(new CatalogRecord.MoveStarted(move.logId(), move.voters(), move.readReplicas(),
        move.reason(), context.clock.getTimeMillis(), actor, token))
        .whenComplete((_, _) -> context.runGuarded(() -> {
          context.unrecordedMoves.removeMove(move);
          // The acknowledgement may arrive after the catalog has recorded the end of the move.
          context.catalog.findById(move.logId()).ifPresent(logs::putLog);
          onLogChanged(move.logId());
        }));
  }

  @Override
  public void onBytesCopied(long byteCount) {
    byteMeter.addProgress(byteCount, context.eventLoop.getNanoTime());
  }

  @Override
  public void cancelMove(LogMetadata log, List<Integer> voters, String reason) {
    LOGGER.warn("the move of log {} is cancelled: {}", log.getName(), reason);
    long logId = log.getLogId();
    lastTopologyChangeNanos = context.eventLoop.getNanoTime();
    suspendedLogIds.add(logId);
    context.scheduleTask(RETRY_DELAY_NANOS, () -> {
      suspendedLogIds.remove(logId);
      repairsOutdated = true;
    });
    List<Integer> readReplicas = log.descriptor().membership().readReplicas().stream()
        .filter(nodeId -> !voters.contains(nodeId)).toList();
    startMove(new PlannedMove(logId, voters, readReplicas, MoveReason.CANCELLATION), "", 0);
  }

  Response.MoveList listMoves() {
    List<MoveInfo> moves = drivers.values().stream().map(MoveDriver::describeMove).toList();
    List<Long> pendingLogIds = Stream.concat(layout.getNodes().stream().filter(node -> node.getNode().isVacating())
        .flatMap(node -> node.getLogIds().stream()),
        Stream.concat(underReplicatedLogIds.stream(), context.unrecordedMoves.listLogIds().stream())
            .filter(id -> !drivers.containsKey(id)))
        .distinct().toList();
    boolean isRebalancing = config.rebalanceDelay().isPresent() && balanceOutdated
        || moves.stream().anyMatch(move -> move.reason() == MoveReason.REBALANCE);
    long rebalanceCount = isRebalancing ? new RebalancePlanner(layout).estimateRemainingMoves() : 0;
    double meanBytes = logs.getAll().stream().mapToLong(log -> log.getUsage().usedBytes()).average().orElse(0);
    long pendingCount = Math.min(pendingLogIds.size() + rebalanceCount, layout.getLogs().size());
    long remainingBytes = moves.stream().mapToLong(MoveInfo::remainingBytes).sum()
        + pendingLogIds.stream().mapToLong(logs::getUsedBytes).sum() + (long) (rebalanceCount * meanBytes);
    long now = context.eventLoop.getNanoTime();
    // Large logs are bound by their bytes and small ones by their number; whichever has been measured and is longer.
    Optional<Long> remainingMillis = Stream.concat(
        remainingBytes == 0 ? Stream.empty() : byteMeter.estimateMillis(remainingBytes, now).stream(),
        moveMeter.estimateMillis(moves.size() + pendingCount, now).stream()).max(Comparator.naturalOrder());
    boolean isPlanning = repairsOutdated || !repairQueue.isEmpty() || !suspendedLogIds.isEmpty();
    String blockedBy = layout.getMoveCount() == 0 && hasUnplannedRepairs && !isPlanning && !pendingLogIds.isEmpty()
        ? "no node can take the remaining replicas without weakening a log, or their logs have no majority; add a node "
            + "in a suitable rack, or start the nodes that are down"
        : "";
    return new Response.MoveList(moves, pendingCount, remainingBytes, remainingMillis, blockedBy);
  }

  private void schedulePass() {
    if (!passScheduled) {
      passScheduled = true;
      context.scheduleTask(repairQueue.isEmpty() ? PASS_INTERVAL_NANOS : REPAIR_PASS_INTERVAL_NANOS, () -> {
        passScheduled = false;
        planRepairs();
        if (!repairQueue.isEmpty()) {
          if (layout.getMoveCount() < config.maxMoves()) {
            schedulePass();
          }
        } else if (isRebalancingDue()) {
          planRebalancing();
        }
      });
    }
  }

  private void planRepairs() {
    RepairPlanner planner = new RepairPlanner(layout);
    if (repairsOutdated && repairQueue.isEmpty()) {
      fillRepairQueue(planner);
    }
    for (int count = 0; count < MAX_REPAIR_PLANS_PER_PASS && !repairQueue.isEmpty()
        && layout.getMoveCount() < config.maxMoves(); count++) {
      Optional<PlacedLog> log = layout.findLog(repairQueue.removeFirst())
          .filter(found -> found.logId() >= 0 && !suspendedLogIds.contains(found.logId()));
      // A log waits for its best destination, since taking any idle one would scatter its copyset.
      Optional<PlannedMove> move =
          log.flatMap(planner::planMove).filter(found -> hasIdleDestinations(log.get(), found));
      if (move.isPresent()) {
        startMove(move.get(), "", 0);
        planner = new RepairPlanner(layout);
      } else {
        hasUnplannedRepairs = true;
      }
    }
  }

  private void fillRepairQueue(RepairPlanner planner) {
    if (nodesChanged) {
      layout.getLogs().stream().filter(planner::isImprovable).map(PlacedLog::logId).forEach(underReplicatedLogIds::add);
    }
    underReplicatedLogIds.removeIf(logId -> layout.findLog(logId).filter(planner::isImprovable).isEmpty());
    // A log that is being created has no id yet, so the scan is repeated for it.
    nodesChanged = underReplicatedLogIds.stream().anyMatch(logId -> logId < 0);
    repairsOutdated = nodesChanged;
    hasUnplannedRepairs = false;
    lastRepairScanNanos = context.eventLoop.getNanoTime();
    repairQueue.addAll(RepairPlanner.listAffectedLogs(layout));
    repairQueue.addAll(underReplicatedLogIds);
  }

  private boolean hasIdleDestinations(PlacedLog log, PlannedMove move) {
    return log.withMove(move).incomingNodeIds().stream()
        .allMatch(nodeId -> layout.getNode(nodeId).getIncomingCount() < config.maxMovesPerNode());
  }

  private boolean isRebalancingDue() {
    return balanceOutdated && suspendedLogIds.isEmpty() && config.rebalanceDelay()
        .filter(delay -> context.eventLoop.getNanoTime() - lastTopologyChangeNanos >= delay.toNanos()).isPresent();
  }

  private void planRebalancing() {
    for (int count = 0; count < MAX_REBALANCE_PLANS_PER_PASS; count++) {
      Optional<PlannedMove> move = layout.getMoveCount() < config.maxMoves()
          ? new RebalancePlanner(layout).planMove(config.maxMovesPerNode())
          : Optional.empty();
      if (move.isEmpty()) {
        balanceOutdated = false;
        return;
      }
      startMove(move.get(), "", 0);
    }
    schedulePass();
  }
}
