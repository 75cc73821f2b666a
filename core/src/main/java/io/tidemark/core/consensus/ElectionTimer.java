package io.tidemark.core.consensus;

import io.tidemark.core.leadership.Candidate;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Set;
/**
 * Decides when a replica starts its next round of pre-votes. After the loss of a leader, the voters take turns in the
 * order of {@link LeadershipPolicy#rankSuccessors}, so the designated successor campaigns at once and alone. Later
 * rounds have random delays. See journal/decisions/126-failover-timeline.md.
 */
final class ElectionTimer {
  private static final int EARLY_ROUND_COUNT = 8;

  private enum State {
    /** The deadline is the election timeout of a known leader. */
    FOLLOWING,
    /** The deadline is this replica's turn to succeed a lost leader. */
    WAITING_FOR_TURN,
    /** The turn has come; the host requests a drain once it has a {@link CampaignPermit}. */
    WAITING_FOR_PERMIT,
    /** The deadline starts a round. */
    RETRYING
  }

  private final ConsensusContext context;
  private final ReplicaHost host;
  private final Timeouts timeouts;
  private State state = State.RETRYING;
  private long deadlineNanos;
  private int leaderId;
  private boolean permitRequested;
  private int failedCampaignCount;
  /** The pre-vote rounds since a leader was last known. */
  private long preVoteCount;

  /** The voters of a new log take turns in the order of their ids, beginning at one that the log's id selects. */
  ElectionTimer(ConsensusContext context) {
    this.context = context;
    host = context.host();
    timeouts = context.config().timeouts();
    List<Integer> voters = listVoters();
    deadlineNanos = context.getNanoTime() + timeouts.getStartDelayNanos() + timeouts.getCampaignDelayNanos(
        Math.floorMod(voters.indexOf(context.config().nodeId()) - context.config().logId(), voters.size()));
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** Advances the state to the present time, and returns whether a round must start now. */
  boolean pollRound() {
    if (state == State.FOLLOWING && isPastDeadline()) {
      // The node's sleeping logs would otherwise notice only when the leader's next node heartbeat is late.
      host.getFailureDetector().suspectPeer(leaderId);
      onLeaderLost(leaderId);
    }
    if (state == State.WAITING_FOR_PERMIT || (state == State.WAITING_FOR_TURN && isPastDeadline())) {
      permitRequested = true;
      schedule(State.WAITING_FOR_PERMIT, timeouts.getElectionTimeoutNanos());
      return host.getCampaignPermit().tryAcquire();
    }
    return isPastDeadline();
  }

  void onLeaderMessage(int senderId) {
    leaderId = senderId;
    resetBackoff();
    schedule(State.FOLLOWING, timeouts.getElectionTimeoutNanos());
  }

  /** Lets the election timeout of a known leader end after {@code delayNanos}. */
  void postponeTimeout(long delayNanos) {
    if (state == State.FOLLOWING) {
      schedule(State.FOLLOWING, delayNanos);
    }
  }

  /** Called when this replica's own leadership begins or ends. The random timeout lets the others campaign first. */
  void onOwnLeadershipChanged() {
    resetBackoff();
    restartCampaignTimeout();
  }

  void onLeaderLost(int lostId) {
    FailureDetector detector = host.getFailureDetector();
    List<Candidate> candidates = listVoters().stream().filter(voter -> voter != lostId && !detector.isDown(voter))
        .map(voter -> new Candidate(voter, detector.isDrained(voter) ? Set.of(Candidate.Flag.DRAINED) : Set.of(), 0, 0))
        .toList();
    long rank = context.getPolicy().rankSuccessors(candidates).stream()
        .takeWhile(candidate -> candidate.nodeId() != context.config().nodeId()).count();
    schedule(State.WAITING_FOR_TURN, timeouts.getCampaignDelayNanos(rank));
  }

  /** The interval doubles while rounds fail, so that overloaded voters get fewer requests and more time to reply. */
  void scheduleNextRound() {
    long intervalNanos = timeouts.getPreVoteIntervalNanos(preVoteCount);
    schedule(State.RETRYING, intervalNanos + host.nextRandom(intervalNanos));
  }

  /** Returns whether the voters may still be noticing the leader's loss, which they do up to 0.2 s apart. */
  boolean isInEarlyRound() {
    return preVoteCount <= EARLY_ROUND_COUNT;
  }

  void countRound() {
    preVoteCount++;
  }

  /** Gives the candidate time to request its votes. */
  void onPreVoteGranted() {
    long delayNanos = timeouts.getPreVoteGrantDelayNanos();
    if (state == State.WAITING_FOR_PERMIT || deadlineNanos - context.getNanoTime() < delayNanos) {
      releasePermit();
      schedule(State.RETRYING, delayNanos + host.nextRandom(delayNanos));
    }
  }

  /** The timeout grows while elections fail, so that they succeed on disks and links slower than the timeout. */
  void onVoteCast() {
    restartCampaignTimeout();
    failedCampaignCount++;
  }

  void releasePermit() {
    if (permitRequested) {
      permitRequested = false;
      host.getCampaignPermit().release();
    }
  }

  private void resetBackoff() {
    failedCampaignCount = 0;
    preVoteCount = 0;
    releasePermit();
  }

  private void restartCampaignTimeout() {
    long timeoutNanos = timeouts.getCampaignTimeoutNanos(failedCampaignCount);
    schedule(State.RETRYING, timeoutNanos + host.nextRandom(timeoutNanos / 2));
  }

  private void schedule(State next, long delayNanos) {
    state = next;
    deadlineNanos = context.getNanoTime() + delayNanos;
  }

  private boolean isPastDeadline() {
    return context.getNanoTime() - deadlineNanos >= 0;
  }

  private List<Integer> listVoters() {
    return context.log().getMembership().listMembers(Membership.Role.VOTER);
  }
}
