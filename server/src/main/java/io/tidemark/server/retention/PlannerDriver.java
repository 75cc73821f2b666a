package io.tidemark.server.retention;

import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.SegmentTable;
import io.tidemark.core.retention.LeaderCommand;
import io.tidemark.core.retention.RetentionPlanner;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.archive.UploadFailures;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaAccess;
import io.tidemark.server.snapshot.UploadCoordinator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** On the leader, runs the {@link RetentionPlanner} and proposes its commands, one at a time. */
final class PlannerDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannerDriver.class);
  /** How long a log that shares space waits for a larger budget. The data path must not depend on the controller. */
  private static final long BUDGET_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  /**
   * The same for a refusal, which unlike an eviction unblocks no append, and ends the producers' retries. A new
   * controller must fence every log on a node before one can grow.
   */
  private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final ReplicaAccess replica;
  private final UploadCoordinator uploads;
  private final UploadFailures archiveFailures;
  private final PartitionCuts partitionCuts;
  private final BudgetRequests budgetRequests = new BudgetRequests();
  private final TrimDelay trimDelay = new TrimDelay();
  private boolean planScheduled;
  private boolean commandPending;
  private boolean sealPending;
  private @Nullable Pressure pressure;
  private long pendingUploadBytes;

  /** When the log reached the eviction threshold, with the budget that it had; and its end when last seen there. */
  private record Pressure(long startNanos, long budgetBytes, long endOffset) {}

  PlannerDriver(ReplicaAccess replica, UploadCoordinator uploads, UploadFailures archiveFailures) {
    this.uploads = uploads;
    this.archiveFailures = archiveFailures;
    this.replica = replica;
    partitionCuts = new PartitionCuts(replica);
  }

  /** Plans after the current task; repeated calls share one plan. */
  void schedulePlan() {
    if (!planScheduled && replica.findReadyLeader() != null) {
      planScheduled = true;
      replica.scheduleTask(0, () -> {
        planScheduled = false;
        runPlanner();
      });
    }
  }

  void runPlanner() {
    Leader leader = replica.findReadyLeader();
    RetentionState state = replica.getState();
    partitionCuts.refreshDeclarations(leader != null && !state.isDeleted());
    if (leader == null || state.isDeleted()) {
      pressure = null;
      state.setRequestedBudgetBytes(0);
      return;
    }
    if (!commandPending) {
      long blockedBytePosition = state.takeBlockedBytePosition();
      updateRequestedBudget(blockedBytePosition);
      RetentionPlanner planner = createPlanner(leader, blockedBytePosition);
      trackPressure(planner.isUnderPressure());
      if (!planner.isTrimAvoidable() || !trimDelay.deferTrim(state.getBudgetBytes(), replica.getNanoTime())) {
        planner.planNextCommand().filter(command -> !isPrematureRefusal(command, planner))
            .ifPresent(this::proposeCommand);
      }
    }
    if (!sealPending && state.getDecisions().isPageDue()) {
      sealPending = true;
      replica.proposeCommand(new LeaderCommand.SealDecisionPage(state.getDecisions().getNextPageIndex()),
          _ -> sealPending = false);
    }
  }

  /** The planner polls while it waits for a larger budget, which it does only for a limited time. */
  OptionalLong getDeadlineNanos() {
    long nowNanos = replica.getNanoTime();
    boolean awaitsBudget = replica.getState().getRequestedBudgetBytes() > 0 || trimDelay.isPending(nowNanos)
        || pressure != null && nowNanos - pressure.startNanos() < 2 * BUDGET_TIMEOUT_NANOS;
    return Deadlines.findEarliest(Deadlines.createIf(awaitsBudget, nowNanos), partitionCuts.getDeadlineNanos());
  }

  /** Refuses a command that the budget has no room for, and adds the leader's facts to a trim. */
  boolean interceptCommand(LogRequest.Control request, Responder responder) {
    Leader leader = replica.findReadyLeader();
    if (leader == null && partitionCuts.needsPolicy(request.command())) {
      responder.respond(replica.context().replica().createNotLeaderFailure());
      return true;
    }
    if (leader == null || replica.getLogId() == LogDescriptor.METADATA_LOG_ID) {
      return false;
    }
    // An invalid upload must not request a budget, for which other logs would be cut.
    if (request.command() instanceof SnapshotCommand.BeginSnapshot begin) {
      if (replica.context().replica().getHistory().hasDiverged(begin.offset(), begin.leaderEpochId())) {
        return false; // The sequencer refuses it.
      }
      if (replica.getState().validateUpload(leader.getTail(), begin).isPresent() && lacksSpace(leader, begin)) {
        refuseInvalidUpload(request, begin, responder);
        return true;
      }
    }
    if (request.command() instanceof SnapshotCommand.BeginSnapshot begin && deferUpload(leader, begin)) {
      responder.respond(Failure.of(ErrorCode.OVERLOADED, "log '" + replica.context().descriptor().name()
          + "' is waiting for room for a snapshot of " + begin.sizeBytes() + " bytes; retry the upload"));
      return true;
    }
    Optional<Failure> refusal = replica.getState().checkCommand(replica.getRaft().getSegments(),
        leader.getTail().bytePosition() + pendingUploadBytes, request.command());
    // The sequencer raises an outdated format first, and then checks the command by the new rules.
    boolean isFormatCurrent =
        replica.getState().getFormatVersion() >= replica.context().nodeDirectory().getClusterFormat();
    if (refusal.isPresent() && isFormatCurrent) {
      if (request.command() instanceof SnapshotCommand.BeginSnapshot begin
          && refusal.get().code() == ErrorCode.OVERLOADED) {
        uploads.markCompetingUploads(begin.kind());
      }
      responder.respond(refusal.get());
    } else if (request.command() instanceof PolicyCommand.Trim trim) {
      // A consumer that partition 0 registers after its answer may need the records that are appended from now on.
      long toOffset = partitionCuts.needsPolicy(trim)
          ? Math.min(trim.toOffset(), leader.getTail().getEndOffset())
          : trim.toOffset();
      LeaderCommand cut = createPlanner(leader, 0).planTrim(request.actor(), toOffset, request.token());
      partitionCuts.proposeRequest(Proposal.Control.ofLeaderCommand(request, cut, responder::respond));
    } else if (partitionCuts.needsPolicy(request.command())) {
      partitionCuts.proposeRequest(Proposal.Control.ofRequest(request, responder::respond));
    } else if (request.command() instanceof SnapshotCommand.BeginSnapshot begin && begin.sizeBytes() > 0) {
      proposeUpload(request, begin, responder);
    } else {
      return false;
    }
    return true;
  }

  private boolean lacksSpace(Leader leader, SnapshotCommand.BeginSnapshot begin) {
    SegmentTable segments = replica.getRaft().getSegments();
    long endBytePosition = leader.getTail().bytePosition() + pendingUploadBytes;
    return replica.getState().computeBudgetForUpload(segments, endBytePosition, begin) > 0
        || replica.getState().checkCommand(segments, endBytePosition, begin).isPresent();
  }

  /** The barrier excludes a deposed leader's outdated state. An earlier attempt may have been applied meanwhile. */
  private void refuseInvalidUpload(LogRequest.Control request, SnapshotCommand.BeginSnapshot begin,
      Responder responder) {
    replica.getRaft().addReadBarrier(passed -> responder.respond(passed
        ? replica.getState().validateUpload(replica.getVisibleTail(), begin)
            .filter(_ -> !replica.context().replica().remembersToken(request.token()))
            .orElseGet(() -> replica.createFailure(ErrorCode.OVERLOADED, "the log has changed; retry the upload"))
        : replica.context().replica().createNotLeaderFailure()));
  }

  private void proposeUpload(LogRequest.Control request, SnapshotCommand.BeginSnapshot begin, Responder responder) {
    // Until it is applied, the reservation is not in the state that the next upload is checked against.
    pendingUploadBytes += begin.sizeBytes();
    replica.context().replica().propose(Proposal.Control.ofRequest(request, response -> {
      pendingUploadBytes -= begin.sizeBytes();
      RetentionState state = replica.getState();
      List<SnapshotInfo> displaced = response instanceof SnapshotResponse.UploadOpened opened
          && state.getSnapshots().findUpload(opened.snapshotId()).isPresent()
              ? state.selectSnapshotsToRemove(replica.getRaft().getSegments(), replica.getVisibleTail().bytePosition(),
                  begin)
              : List.of();
      removeSnapshots(displaced, () -> responder.respond(response));
    }));
  }

  /** A removal fails only if the leadership ends, which aborts the upload too. */
  private void removeSnapshots(List<SnapshotInfo> snapshots, Runnable onCompletion) {
    if (snapshots.isEmpty()) {
      onCompletion.run();
      return;
    }
    LeaderCommand command = new LeaderCommand.RemoveSnapshot(snapshots.getFirst().snapshotId());
    LOGGER.warn("Log {} proposes {} to make room for an upload", replica.context().descriptor().name(), command);
    replica.scheduleTask(0, () -> replica.proposeCommand(command,
        _ -> removeSnapshots(snapshots.subList(1, snapshots.size()), onCompletion)));
  }

  private void proposeCommand(LeaderCommand command) {
    Level level = command instanceof LeaderCommand.AdvanceFloor || command instanceof LeaderCommand.AdvanceLocalFloor
        ? Level.DEBUG : Level.WARN;
    LOGGER.atLevel(level).log("Log {} proposes {}", replica.context().descriptor().name(), command);
    if (command instanceof LeaderCommand.AdvanceLocalFloor) {
      // An archive that makes progress slows appends down, and does not refuse them.
      pressure = null;
    }
    commandPending = true;
    if (partitionCuts.needsPolicy(command)) {
      partitionCuts.proposeCut(command, () -> {
        commandPending = false;
        schedulePlan();
      });
    } else {
      replica.proposeCommand(command, _ -> commandPending = false);
    }
  }

  private void updateRequestedBudget(long blockedBytePosition) {
    RetentionState state = replica.getState();
    if (blockedBytePosition > 0) {
      budgetRequests.addAppend(state.computeBudgetForAppend(replica.getRaft().getSegments(), blockedBytePosition),
          replica.getNanoTime());
    }
    state.setRequestedBudgetBytes(budgetRequests.selectBudgetBytes(state.getGrantedBytes(), replica.getNanoTime()));
  }

  /** Returns whether the client must retry the upload, because its admission cannot be decided yet. */
  private boolean deferUpload(Leader leader, SnapshotCommand.BeginSnapshot begin) {
    RetentionState state = replica.getState();
    SegmentTable segments = replica.getRaft().getSegments();
    long endBytePosition = leader.getTail().bytePosition() + pendingUploadBytes;
    // A full log has room for one replacement, which the state still shows as free.
    if (pendingUploadBytes > 0
        && state.exceedsBudget(segments, endBytePosition - segments.getFirstStart().bytePosition())) {
      return true;
    }
    long budgetBytes = state.computeBudgetForUpload(segments, endBytePosition, begin);
    boolean awaitsBudget =
        budgetBytes > 0
            && budgetRequests.addUpload(begin.sizeBytes(), budgetBytes, state.getGrantedBytes(), replica.getNanoTime());
    updateRequestedBudget(0);
    return awaitsBudget;
  }

  private boolean isPrematureRefusal(LeaderCommand command, RetentionPlanner planner) {
    return command instanceof LeaderCommand.StartRefusal && pressure != null
        && (planner.isFullAndCanGrow() || awaitsUploadRetry(pressure.startNanos()))
        && replica.getNanoTime() - pressure.startNanos() < REFUSAL_TIMEOUT_NANOS;
  }

  /**
   * The archive's store may have returned during an upload's backoff, which is shorter than the budget timeout. Only a
   * failure after that timeout shows that it has not.
   */
  private boolean awaitsUploadRetry(long pressureStartNanos) {
    return archiveFailures.isLastFailureBetween(pressureStartNanos - BUDGET_TIMEOUT_NANOS,
        pressureStartNanos + BUDGET_TIMEOUT_NANOS);
  }

  /** A rejected batch is reported only when it is retried, so pressure ends only with progress or a new budget. */
  private void trackPressure(boolean isUnderPressure) {
    long budgetBytes = replica.getState().getBudgetBytes();
    long endOffset = replica.getVisibleTail().getEndOffset();
    if (pressure != null
        && (budgetBytes > pressure.budgetBytes() || !isUnderPressure && endOffset > pressure.endOffset())) {
      pressure = null;
    }
    if (isUnderPressure) {
      pressure = new Pressure(pressure == null ? replica.getNanoTime() : pressure.startNanos(), budgetBytes, endOffset);
    }
  }

  Map<Integer, Long> getDurableOffsets(Leader leader) {
    Map<Integer, Long> durableOffsets = new TreeMap<>();
    durableOffsets.put(replica.getNodeId(), replica.getRaft().getWatermarks().getDurable().position().endOffset());
    for (FollowerStatus follower : leader.getFollowers()) {
      // A follower that has not answered this leader may hold every record of the earlier terms.
      durableOffsets.put(follower.nodeId(),
          follower.nonce() == 0 ? leader.getTermStartOffset() : follower.durable().position().endOffset());
    }
    return durableOffsets;
  }

  private RetentionPlanner createPlanner(Leader leader, long blockedBytePosition) {
    boolean mayAwaitBudget = pressure == null || replica.getState().getBudgetBytes() > pressure.budgetBytes()
        || replica.getNanoTime() - pressure.startNanos() < BUDGET_TIMEOUT_NANOS;
    return new RetentionPlanner(replica.getState(), new RetentionPlanner.PlannerInput(replica.getExtent(),
        leader.getTail().bytePosition(), blockedBytePosition, getDurableOffsets(leader), mayAwaitBudget));
  }
}
