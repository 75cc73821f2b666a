package io.tidemark.server.repair;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.runtime.Deadlines;
import io.tidemark.server.runtime.Responder;
import io.tidemark.server.service.ReplicaContext;
import io.tidemark.server.service.ReplicaService;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a replica active without proof, on an operator's command or by configuration, and puts that on record. */
public final class TrustService implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrustService.class);
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final RaftReplica raft;
  private LogRequest.@Nullable Control unrecordedDecision;
  private boolean hasDecision;
  private boolean recording;
  private long nextAttemptNanos;

  public TrustService(ReplicaContext context) {
    this.context = context;
    raft = context.replica().getRaft();
    nextAttemptNanos = context.eventLoop().getNanoTime();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!(request instanceof ReplicaRequest.TrustDisk trust)) {
      return false;
    }
    try {
      trustDisk(Names.requireValidText("actor", trust.actor()), Names.requireValidText("reason", trust.reason()),
          () -> isExpired(trust)).thenAccept(responder::respond);
    } catch (IllegalArgumentException e) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, Objects.requireNonNull(e.getMessage())));
    }
    return true;
  }

  @Override
  public void onDeadline() {
    if (Deadlines.isDue(getTrustDeadlineNanos(), context.eventLoop().getNanoTime())) {
      Duration delay = context.config().trustDisksAfter().orElseThrow();
      nextAttemptNanos = context.eventLoop().getNanoTime() + delay.toNanos();
      var _ = trustDisk(EventLoopContext.NODE_ACTOR_PREFIX + context.config().nodeId(),
          "no leader for trust-disks-after=" + Units.formatDuration(delay), () -> false);
    }
    if (unrecordedDecision != null && !recording) {
      recording = true;
      context.client().callLeader(context.locateLog(), unrecordedDecision, RECORD_TIMEOUT).whenComplete((_, error) -> {
        recording = false;
        context.requestDeadlineCheck();
        if (error == null) {
          unrecordedDecision = null;
          raft.onTrustRecorded();
        }
      });
    }
  }

  @Override
  public OptionalLong getDeadlineNanos() {
    return unrecordedDecision != null && !recording
        ? OptionalLong.of(context.eventLoop().getNanoTime())
        : getTrustDeadlineNanos();
  }

  @Override
  public void close() {
    unrecordedDecision = null;
  }

  /** Returns when {@code trust-disks-after} takes effect, unless a leader makes contact before. */
  private OptionalLong getTrustDeadlineNanos() {
    Optional<Duration> delay = context.config().trustDisksAfter();
    boolean lacksProof = raft.getState() == ReplicaStatus.State.RECOVERING || (raft.isTrusted() && !raft.isLost());
    if (delay.isEmpty() || !lacksProof || raft.isIdle()) {
      return OptionalLong.empty();
    }
    long nowNanos = context.eventLoop().getNanoTime();
    long remainingNanos = delay.get().toNanos() - raft.getLeaderSilenceNanos();
    return OptionalLong.of(nowNanos + Math.max(remainingNanos, nextAttemptNanos - nowNanos));
  }

  private boolean isExpired(ReplicaRequest.TrustDisk request) {
    return request.deadlineNanos() != 0 && (request.nonce() != context.replica().getNonce()
        || context.eventLoop().getNanoTime() - request.deadlineNanos() > 0);
  }

  /** Completes with the replica's report, or with the reason why its disk cannot be trusted yet. */
  private CompletableFuture<Response> trustDisk(String actor, String reason, BooleanSupplier isExpired) {
    if (!needsTrust()) {
      return CompletableFuture.completedFuture(new StatusResponse.ReplicaReport(context.replica().getStatus()));
    }
    return VoterSurvey.queryVoters(context).thenApplyAsync(survey -> {
      if (needsTrust()) {
        Optional<String> blockingReason = isExpired.getAsBoolean()
            ? Optional.of("the request arrived after its deadline, or after the replica restarted")
            : survey.findBlockingReason().or(() -> describeEmptyRestoredLog(survey));
        if (blockingReason.isPresent()) {
          return Failure.of(ErrorCode.REPLICA_UNAVAILABLE, "the disk of node " + context.config().nodeId()
              + " is not trusted for log " + context.descriptor().name() + ": " + blockingReason.get());
        }
        applyTrust(actor, reason, survey);
      }
      return new StatusResponse.ReplicaReport(context.replica().getStatus());
    }, context.guardedExecutor());
  }

  /** Empty replicas of a restored log elect no leader, and once active they would also prevent its deletion. */
  private Optional<String> describeEmptyRestoredLog(VoterSurvey survey) {
    return context.descriptor().isRestored() && survey.getNewestPosition().index() == 0
        ? Optional.of("a restored log cannot start from empty disks. If no voter has a copy, run 'tidemark log delete',"
            + " and restore the log from its archive again")
        : Optional.empty();
  }

  /** A replica that follows a leader is about to get its proof, and trusting a rolled-back disk can lose records. */
  private boolean needsTrust() {
    Membership.Role role = raft.getMembership().getRole(context.config().nodeId());
    boolean mayVote = role == Membership.Role.VOTER || role == Membership.Role.LEARNER;
    return mayVote && (raft.getLeaderId() != 0
        ? raft.isWaitingForSnapshots()
        : raft.getState() != ReplicaStatus.State.ACTIVE || raft.isTrusted());
  }

  private void applyTrust(String actor, String reason, VoterSurvey survey) {
    LOGGER.warn("log {}: {} trusts this disk without proof; the most complete reachable copy ends at offset {}: {}",
        context.descriptor().name(), actor, survey.getNewestPosition().endOffset(), reason);
    // A run has one decision, so its nonce makes the retries of this command take effect once.
    LogRequest.Control decision = new LogRequest.Control(context.descriptor().logId(), context.replica().getNonce(),
        actor, new PolicyCommand.RecordTrustedDisk(context.config().nodeId(), reason));
    if (!hasDecision) {
      hasDecision = true;
      unrecordedDecision = decision;
    }
    raft.trustDisk(decision, survey.getNewestPosition(), survey.getHighestTerm());
  }
}
