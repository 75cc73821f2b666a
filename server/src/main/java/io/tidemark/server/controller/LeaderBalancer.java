package io.tidemark.server.controller;

import io.tidemark.core.placement.LeaderPlanner;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.server.catalog.LogMetadata;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks leaders to hand over, as the {@link LeaderPlanner} proposes. Leadership is never written to the catalog. */
final class LeaderBalancer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderBalancer.class);
  private static final int MAX_TRANSFERS_PER_NODE = 64;

  private final ControllerContext context;
  private final TrackedLogs logs;
  private final CallPacer pacer;
  private long lastRoundNanos;
  private boolean outdated;

  LeaderBalancer(ControllerContext context, TrackedLogs logs) {
    this.context = context;
    this.logs = logs;
    pacer = new CallPacer(context);
    lastRoundNanos = context.eventLoop.getNanoTime();
  }

  void markOutdated() {
    outdated = true;
  }

  void onTick() {
    long now = context.eventLoop.getNanoTime();
    if (!outdated || !pacer.isEmpty() || context.config.controller().leaderBalanceInterval()
        .filter(interval -> now - lastRoundNanos >= interval.toNanos()).isEmpty()) {
      return;
    }
    lastRoundNanos = now;
    List<LeaderPlanner.Leadership> leaderships = logs.getAll().stream().filter(log -> isAvailable(log.getLeaderId()))
        .map(this::describeLeadership).toList();
    List<LeaderPlanner.Transfer> transfers = LeaderPlanner.planTransfers(leaderships, MAX_TRANSFERS_PER_NODE);
    outdated = !transfers.isEmpty();
    if (outdated) {
      LOGGER.info("moving the leaders of {} logs to nodes with less traffic", transfers.size());
    }
    transfers.forEach(transfer -> pacer.submitCall(() -> requestTransfer(transfer)));
  }

  /** The leader refuses a faulty target. A failed transfer is planned again, since the input has not changed. */
  private void requestTransfer(LeaderPlanner.Transfer transfer) {
    logs.findLog(transfer.logId()).ifPresent(log -> context.client.callLeader(logs.locateLog(log.getEntry()),
        new ReplicaRequest.TransferLeadership(transfer.logId(), transfer.nodeId(), log.getTerm(), true),
        ControllerContext.CALL_TIMEOUT));
  }

  private LeaderPlanner.Leadership describeLeadership(TrackedLog log) {
    LogMetadata entry = log.getEntry();
    List<Integer> candidates = entry.move().isPresent()
        ? List.of()
        : entry.descriptor().voters().stream().filter(this::isAvailable).toList();
    return new LeaderPlanner.Leadership(entry.getLogId(), log.getLeaderId(), candidates,
        log.getUsage().appendBytesPerSecond());
  }

  private boolean isAvailable(int nodeId) {
    return context.layout.findNode(nodeId).filter(node -> node.getNode().isAvailable()).isPresent();
  }
}
