package io.tidemark.server.replica;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.shard.Shard;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a replica active without proof, on an operator's command or by configuration, and puts that on record. */
final class TrustService implements ReplicaService {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrustService.class);
  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private final RaftReplica raft;
  private LogRequest.@Nullable Control unrecordedDecision;
  private boolean recording;

  TrustService(ReplicaContext context) {
    this.context = context;
    raft = context.replica().getRaft();
  }

  @Override
  public boolean handleRequest(LogRequest request, ByteBuf payload, Responder responder) {
    if (!(request instanceof LogRequest.TrustDisk trust)) {
      return false;
    }
    try {
      trustDisk(Names.requireValidText("actor", trust.actor()), Names.requireValidText("reason", trust.reason()));
      responder.respond(new Response.ReplicaReport(context.replica().getStatus()));
    } catch (IllegalArgumentException e) {
      responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT, Objects.requireNonNull(e.getMessage())));
    }
    return true;
  }

  @Override
  public void onTick() {
    Optional<Duration> delay = context.config().trustDisksAfter();
    if (delay.isPresent() && raft.getState() == ReplicaStatus.State.RECOVERING
        && raft.getLeaderSilenceNanos() > delay.get().toNanos()) {
      trustDisk(Shard.NODE_ACTOR_PREFIX + context.config().nodeId(),
          "no leader for trust-disks-after=" + Units.formatDuration(delay.get()));
    }
    if (unrecordedDecision != null && !recording) {
      recording = true;
      context.client().callLeader(context.locateLog(), unrecordedDecision, RECORD_TIMEOUT).whenComplete((_, error) -> {
        recording = false;
        if (error == null) {
          unrecordedDecision = null;
          raft.onTrustRecorded();
        }
      });
    }
  }

  @Override
  public boolean hasPendingWork() {
    return unrecordedDecision != null;
  }

  @Override
  public void close() {
    unrecordedDecision = null;
  }

  private void trustDisk(String actor, String reason) {
    // A replica that follows a leader is about to get its proof, and trusting a rolled-back disk can lose records.
    boolean isRejoining = raft.getLeaderId() != 0 && !raft.isWaitingForSnapshots();
    Membership.Role role = raft.getMembership().getRole(context.config().nodeId());
    boolean mayVote = role == Membership.Role.VOTER || role == Membership.Role.LEARNER;
    if (raft.getState() == ReplicaStatus.State.ACTIVE || isRejoining || !mayVote) {
      return;
    }
    LOGGER.warn("log {}: {} trusts this disk without proof: {}", context.descriptor().name(), actor, reason);
    raft.trustDisk();
    // A run is trusted at most once, so its nonce makes the retries of this command take effect once.
    unrecordedDecision = new LogRequest.Control(context.descriptor().logId(), context.replica().getNonce(), actor,
        new Command.RecordTrustedDisk(context.config().nodeId(), reason));
  }
}
