package io.tidemark.core.consensus;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Moves a log to its target membership during one term of leadership. The target is in the log, so the next leader
 * continues. Each entry waits until the previous one, and an entry of this term, is committed.
 */
public final class MembershipChange {
  /** A learner this close to the end of the log delays commits only briefly once they need it. */
  private static final long MAX_LAG_BYTES = 32 << 20;

  /** The latest report of one run of a follower, and how far it was behind on arrival. */
  private record Report(long nonce, ConsensusMessage.ChangeProgress progress, long lagBytes) {}

  private final ConsensusContext context;
  private final ReplicaLog log;
  private final MembershipLog memberships;
  private final Leader leader;
  private final Map<Integer, Report> reports = new TreeMap<>();
  /** An accepted target that is not yet in the log. */
  private @Nullable MembershipTarget requested;
  private int proposedManifestCount;
  private long nextCheckNanos;
  private String waitingFor = "";

  MembershipChange(ConsensusContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
    log = context.log();
    memberships = log.getMemberships();
    nextCheckNanos = context.getNanoTime();
  }

  /** Accepts the target of {@code request} unless a later one exists, and answers with the progress so far. */
  public Response handleRequest(ReplicaRequest.ChangeMembership request) {
    MembershipTarget target = MembershipTarget.of(request);
    MembershipTarget latest = requested != null ? requested : MembershipTarget.of(memberships.getCurrent());
    if (target.epoch() > latest.epoch() || target.epoch() <= 0) {
      Optional<Failure> refusal = target.check(memberships.getCurrent(), context.host()::findRack);
      if (refusal.isPresent()) {
        return refusal.get();
      }
      requested = target;
      context.host().requestDrain();
    } else if (target.epoch() == latest.epoch() && !target.equals(latest)) {
      return Failure.of(ErrorCode.INVALID_ARGUMENT, "epoch=" + target.epoch() + " already stands for voters "
          + latest.voters() + " and read replicas " + latest.readReplicas() + "; use a higher epoch");
    }
    return new StatusResponse.MembershipReport(getStatus());
  }

  public MembershipStatus getStatus() {
    long firstPosition = log.getSegments().getFirstStart().bytePosition();
    long remainingBytes = 0;
    for (int learnerId : memberships.getCurrent().listMembers(Membership.Role.LEARNER)) {
      long copiedPosition = findReport(learnerId).map(report -> report.progress().bytePosition()).orElse(0L);
      remainingBytes += log.getTail().bytePosition() - Math.max(firstPosition, copiedPosition);
    }
    return new MembershipStatus(memberships.getCommitted(), remainingBytes, isInProgress() ? waitingFor : "",
        Optional.empty());
  }

  /** Keeps the voter sets from growing until {@link #onManifestSettled}, since a snapshot was counted against them. */
  public void onManifestProposed() {
    proposedManifestCount++;
  }

  /** Reports that a proposed manifest was applied or refused. */
  public void onManifestSettled() {
    proposedManifestCount--;
  }

  boolean isInProgress() {
    return requested != null || memberships.getCurrent().isChanging() || !memberships.isCurrentCommitted();
  }

  void onProgress(int nodeId, long nonce, ConsensusMessage.ChangeProgress progress) {
    reports.put(nodeId, new Report(nonce, progress, log.getTail().bytePosition() - progress.bytePosition()));
    nextCheckNanos = context.getNanoTime();
  }

  /** Appends the next membership entry if it is due, and returns whether it did. */
  boolean appendNextEntry() {
    if (!isInProgress()) {
      return false;
    }
    if (!leader.isReady() || !memberships.isCurrentCommitted() || !leader.canAppend()) {
      waitingFor = "waiting for the leader to commit its earlier entries";
      return false;
    }
    Membership current = memberships.getCurrent();
    if (requested != null && !current.joint()) {
      appendMembership(requested, current.voters(), false);
      requested = null;
      return true;
    }
    if (context.getNanoTime() - nextCheckNanos < 0) {
      return false;
    }
    nextCheckNanos = context.getNanoTime() + context.config().timeouts().getProgressCheckIntervalNanos();
    waitingFor = findBlockingReason(current).orElse("");
    if (waitingFor.isEmpty()) {
      appendMembership(MembershipTarget.of(current), current.joint() ? current.targetVoters() : current.voters(),
          !current.joint());
    }
    return waitingFor.isEmpty();
  }

  private Optional<String> findBlockingReason(Membership current) {
    for (int learnerId : current.listMembers(Membership.Role.LEARNER)) {
      if (leader.findFollower(learnerId).filter(FollowerStatus::responsive).isEmpty()) {
        return Optional.of("waiting for node " + learnerId + ", which does not answer");
      }
      if (findReport(learnerId).filter(report -> report.lagBytes() <= MAX_LAG_BYTES).isEmpty()) {
        return Optional.of("node " + learnerId + " is copying the log");
      }
      if (!isUsable(learnerId) || !holdsSnapshots(learnerId, current)) {
        return Optional.of("node " + learnerId + " is copying the newest entries and the stored snapshots");
      }
    }
    // The first check keeps the joint membership short. The second covers the snapshots published between the two.
    if (!Membership.isMajority(current.targetVoters(), nodeId -> isUsable(nodeId) && holdsSnapshots(nodeId, current))) {
      return Optional.of("waiting until a majority of nodes " + current.targetVoters()
          + " is active and holds every stored snapshot");
    }
    if (!current.joint() && proposedManifestCount > 0) {
      // Its manifest would follow the joint entry, although only the old voters were counted for its bytes.
      return Optional.of("waiting for a snapshot that is being published");
    }
    return Optional.empty();
  }

  private boolean isUsable(int nodeId) {
    return nodeId == context.config().nodeId()
        ? context.guard().isActive()
        : leader.findFollower(nodeId).filter(follower -> follower.active() && follower.responsive()).isPresent();
  }

  /** Returns whether the node holds the snapshots of a state that includes the entry of {@code membership}. */
  private boolean holdsSnapshots(int nodeId, Membership membership) {
    return nodeId == context.config().nodeId()
        ? context.host().holdsRequiredSnapshots()
        : findReport(nodeId).map(Report::progress)
            .filter(progress -> progress.holdsSnapshots() && progress.membershipIndex() == membership.index())
            .isPresent();
  }

  private Optional<Report> findReport(int nodeId) {
    long nonce = leader.findFollower(nodeId).map(FollowerStatus::nonce).orElse(0L);
    return Optional.ofNullable(reports.get(nodeId)).filter(report -> report.nonce() == nonce);
  }

  private void appendMembership(MembershipTarget target, List<Integer> voters, boolean joint) {
    Membership next = new Membership(log.getTail().getIndex() + 1, log.getTerm(), target.epoch(), voters,
        target.voters(), joint, target.readReplicas());
    leader.appendPayload(EntryType.MEMBERSHIP, Membership.CODEC.encode(next));
    reports.keySet().retainAll(next.listMembers());
    context.host().reportEvent(joint ? ReplicaEvent.JOINT_MEMBERSHIP_APPENDED : ReplicaEvent.MEMBERSHIP_APPENDED,
        "voters " + voters + (next.isChanging() ? " change to " + target.voters() : "") + ", read replicas "
            + target.readReplicas());
  }
}
