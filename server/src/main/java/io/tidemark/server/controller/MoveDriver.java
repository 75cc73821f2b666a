package io.tidemark.server.controller;

import io.tidemark.client.internal.LogStatusQuery;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.NodeLoad;
import io.tidemark.core.placement.PlacedNode;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.MoveInfo;
import io.tidemark.protocol.model.MoveReason;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one move of the catalog to its end: waits until the new hosts have room, repeats the membership request to the
 * log's leader, and records the result. It keeps no state that a later controller would need.
 */
final class MoveDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveDriver.class);
  private static final long MIN_POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration ROOM_TIMEOUT = Duration.ofMinutes(2);
  /** A learner that restarts within this time continues its copy. */
  private static final Duration LEARNER_TIMEOUT = Duration.ofSeconds(30);

  /** A node that could not store a copy is the last choice for this long. */
  private static final Duration AVOIDANCE_TIME = Duration.ofHours(1);

  /** What a driver asks of its scheduler. */
  interface Listener {
    void onBytesCopied(long byteCount);

    /** Replaces the move by one to {@code voters}, which the log has or is about to have. */
    void cancelMove(LogMetadata log, List<Integer> voters, String reason);
  }

  private final ControllerContext context;
  private final TrackedLogs logs;
  private final Listener listener;
  private final LogMetadata entry;
  private final LogMetadata.Move move;
  private final long startNanos;
  private final ProgressMeter copyMeter;
  private final LearnerWatchdog watchdog;
  private final Map<Integer, Long> downNanosByLearnerId = new HashMap<>();
  private boolean hasCapacity;
  private boolean stopped;
  private long pollIntervalNanos = MIN_POLL_INTERVAL_NANOS;
  private long totalBytes;
  private long remainingBytes;
  private String waitingFor = "";

  MoveDriver(ControllerContext context, TrackedLogs logs, Listener listener, LogMetadata entry) {
    this.context = context;
    this.logs = logs;
    this.listener = listener;
    this.entry = entry;
    move = entry.move().orElseThrow();
    watchdog = new LearnerWatchdog(context, ROOM_TIMEOUT);
    startNanos = context.eventLoop.getNanoTime();
    copyMeter = new ProgressMeter(startNanos);
    totalBytes = logs.getUsedBytes(entry.getLogId())
        * move.voters().stream().filter(nodeId -> !entry.descriptor().voters().contains(nodeId)).count();
    remainingBytes = totalBytes;
    scheduleStep();
  }

  long getEpoch() {
    return entry.version();
  }

  MoveReason getReason() {
    return move.reason();
  }

  void stop() {
    stopped = true;
  }

  MoveInfo describeMove() {
    return new MoveInfo(entry.getLogId(), entry.getName(), move.reason(), entry.descriptor().voters(), move.voters(),
        move.readReplicas(), move.startMillis(), totalBytes, remainingBytes,
        copyMeter.estimateMillis(remainingBytes, context.eventLoop.getNanoTime()), waitingFor);
  }

  private void scheduleStep() {
    context.scheduleTask(pollIntervalNanos, () -> {
      if (!stopped && (hasCapacity || checkCapacity())) {
        requestMembership();
      }
    });
    pollIntervalNanos = Math.min(MAX_POLL_INTERVAL_NANOS, pollIntervalNanos * 3 / 2);
  }

  /** The catalog has named the new hosts, so the budget controller is shrinking their other logs. */
  private boolean checkCapacity() {
    List<Integer> members = entry.descriptor().membership().listMembers();
    List<Integer> fullNodeIds = Stream.concat(move.voters().stream(), move.readReplicas().stream())
        .filter(nodeId -> !members.contains(nodeId)).filter(nodeId -> !hasCapacityOn(nodeId)).toList();
    hasCapacity = fullNodeIds.isEmpty() || entry.getLogId() == LogDescriptor.METADATA_LOG_ID
        || move.reason() == MoveReason.CANCELLATION;
    if (!hasCapacity) {
      waitingFor = "the logs on nodes " + fullNodeIds + " to release space";
      if (context.eventLoop.getNanoTime() - startNanos > ROOM_TIMEOUT.toNanos()) {
        cancelAndAvoid(fullNodeIds, entry.descriptor().voters(), "have no room");
      } else {
        scheduleStep();
      }
    }
    return hasCapacity;
  }

  /** A node that is too small for the log shrinks no budget, and only has to hold what the log requires. */
  private boolean hasCapacityOn(int nodeId) {
    NodeLoad load = context.layout.getNode(nodeId);
    TrackedLogs.NodeSpace space = logs.computeSpace(nodeId, 0);
    boolean isTooSmall = load.getNode().role() == PlacedNode.Role.UNDERSIZED
        || logs.findLog(entry.getLogId()).filter(log -> logs.isTooSmallFor(log, nodeId)).isPresent();
    return logs.getLogsOn(nodeId).stream().allMatch(TrackedLog::isAccountedFor) && (isTooSmall
        ? !load.isOvercommitted()
        : space.occupiedBytes() <= space.capacityBytes() + load.getNode().getMoveToleranceBytes());
  }

  private void cancelAndAvoid(List<Integer> nodeIds, List<Integer> voters, String problem) {
    for (int nodeId : nodeIds) {
      NodeLoad load = context.layout.getNode(nodeId);
      load.setAvoided(true);
      context.scheduleTask(AVOIDANCE_TIME.toNanos(), () -> load.setAvoided(false));
    }
    listener.cancelMove(entry, voters, "nodes " + nodeIds + " " + problem);
  }

  private void requestMembership() {
    var request = new ReplicaRequest.ChangeMembership(entry.getLogId(), getEpoch(), move.voters(), move.readReplicas());
    context.onResponse(context.client.callLeader(logs.locateLog(entry), request, ControllerContext.CALL_TIMEOUT),
        response -> {
          if (stopped) {
            return;
          }
          if (response instanceof StatusResponse.MembershipReport report) {
            handleStatus(report.status());
          } else if (response instanceof Failure failure) {
            handleFailure(failure);
          }
        });
  }

  private void handleFailure(Failure failure) {
    waitingFor = failure.message();
    if (failure.code() != ErrorCode.INVALID_ARGUMENT) {
      scheduleStep();
      return;
    }
    // The log may have completed an earlier target, and then refuses to return to voters that are not rack-safe.
    LogStatusQuery.describeReplicas(context.client, logs.locateLog(entry))
        .thenAccept(replicas -> context.runGuarded(() -> {
          List<Integer> voters = replicas.stream().flatMap(replica -> replica.status().stream())
              .max(ReplicaStatus.MEMBERSHIP_ORDER).map(status -> status.membership().membership())
              .map(Membership::voters).orElse(move.voters());
          if (stopped || voters.equals(move.voters())) {
            scheduleStep();
          } else {
            listener.cancelMove(entry, voters, failure.message());
          }
        }));
  }

  private void handleStatus(MembershipStatus status) {
    Membership membership = status.membership();
    waitingFor = status.waitingFor();
    if (membership.epoch() != getEpoch()) {
      scheduleStep();
      return;
    }
    recordProgress(membership.isChanging() ? status.remainingBytes() : 0);
    List<Integer> learners = membership.listMembers(Membership.Role.LEARNER);
    List<Integer> lostLearners = learners.stream().filter(this::isLost).toList();
    List<Integer> stalledLearners = watchdog.findStalledLearners(logs.locateLog(entry), learners);
    if (!membership.isChanging()) {
      LOGGER.info("log {} is now on nodes {}", entry.getName(), membership.listMembers());
      context.appendRecord(new CatalogRecord.MoveFinished(entry.getLogId(), membership));
    } else if (!lostLearners.isEmpty()) {
      listener.cancelMove(entry, membership.voters(), "nodes " + lostLearners + " are down or leaving");
    } else if (!stalledLearners.isEmpty()) {
      cancelAndAvoid(stalledLearners, membership.voters(),
          "have stored nothing or kept failing for " + Units.formatDuration(ROOM_TIMEOUT));
    } else {
      scheduleStep();
    }
  }

  private void recordProgress(long newRemainingBytes) {
    long copiedBytes = Math.max(0, remainingBytes - newRemainingBytes);
    copyMeter.addProgress(copiedBytes, context.eventLoop.getNanoTime());
    listener.onBytesCopied(copiedBytes);
    remainingBytes = newRemainingBytes;
    totalBytes = Math.max(totalBytes, remainingBytes);
  }

  private boolean isLost(int nodeId) {
    PlacedNode node = context.layout.getNode(nodeId).getNode();
    long now = context.eventLoop.getNanoTime();
    if (node.up()) {
      downNanosByLearnerId.remove(nodeId);
    }
    // Otherwise, with a leaving node in both voter sets, each cancellation would cancel the previous one.
    boolean mustFinish = node.up() && move.reason() == MoveReason.CANCELLATION;
    return node.isVacating() && !node.acceptsRepairs() && !mustFinish
        || !node.up() && now - downNanosByLearnerId.computeIfAbsent(nodeId, _ -> now) > LEARNER_TIMEOUT.toNanos();
  }
}
