package io.tidemark.core.consensus;

import java.time.Duration;

/**
 * Derives the timeouts and intervals of consensus from a node's three settings. Only liveness depends on them.  Load
 * changes no timeout.
 */
public final class Timeouts {
  private static final int MAX_BACKOFF_SHIFT = 3;
  /** The consecutive pre-vote rounds that are repeated without backoff. An ordinary failover needs one or two. */
  private static final int FAST_PRE_VOTE_COUNT = 4;

  private final long heartbeatNanos;
  private final long electionNanos;
  private final long stallNanos;

  public Timeouts(Duration heartbeatInterval, Duration electionTimeout, Duration leaderStallTimeout) {
    heartbeatNanos = heartbeatInterval.toNanos();
    electionNanos = electionTimeout.toNanos();
    stallNanos = leaderStallTimeout.toNanos();
  }

  /** A host that coalesces sends half the heartbeats, as long as three fit into any follower's election timeout. */
  long getHeartbeatIntervalNanos(boolean coalescing) {
    return coalescing ? Math.clamp(electionNanos / 3, heartbeatNanos, 2 * heartbeatNanos) : heartbeatNanos;
  }

  /** Returns the silence after which a leader is presumed down. */
  public long getElectionTimeoutNanos() {
    return electionNanos;
  }

  /** Returns the election timeout with backoff, before jitter. */
  long getCampaignTimeoutNanos(int failedCampaignCount) {
    return getElectionTimeoutNanos() << Math.min(failedCampaignCount / 2, MAX_BACKOFF_SHIFT);
  }

  /** Returns for how long after its leader's last message a voter refuses pre-votes. */
  long getLiveLeaderTimeoutNanos() {
    return getElectionTimeoutNanos() - heartbeatNanos;
  }

  /** Returns the delay of an immediate campaign, if {@code rank} other voters campaign first. */
  long getCampaignDelayNanos(long rank) {
    return heartbeatNanos * 8 * rank / 25;
  }

  /** Returns the time between the start of a replica and the first voter's turn. */
  long getStartDelayNanos() {
    return heartbeatNanos / 25;
  }

  /** Returns the duration of a pre-vote round after {@code preVoteCount} failed ones, before jitter. */
  long getPreVoteIntervalNanos(long preVoteCount) {
    return heartbeatNanos << Math.clamp(preVoteCount + 1 - FAST_PRE_VOTE_COUNT, 0, MAX_BACKOFF_SHIFT);
  }

  /** Returns how long a voter that grants a pre-vote postpones its own, before jitter. */
  long getPreVoteGrantDelayNanos() {
    return heartbeatNanos;
  }

  /** Returns how long a peer may leave pre-votes unanswered before it counts as silent. */
  long getPreVoteSilenceTimeoutNanos() {
    return electionNanos << MAX_BACKOFF_SHIFT;
  }

  /** Returns the age of a pending flush above which a replica does not campaign. */
  long getCandidateFlushTimeoutNanos() {
    return electionNanos;
  }

  /** Returns the age of a pending disk read above which a replica does not campaign. */
  long getReadStallTimeoutNanos() {
    return stallNanos;
  }

  /** Returns the time without a majority after which a leader steps down; see {@link Leader#hasQuorum}. */
  long getQuorumTimeoutNanos() {
    return 2 * getElectionTimeoutNanos();
  }

  /** Returns the quorum timeout of a leader that has evidence of overload. */
  long getOverloadQuorumTimeoutNanos() {
    return 8 * getElectionTimeoutNanos();
  }

  /** Returns the time without a reply after which a leader counts a follower as unresponsive. */
  public long getFollowerReplyTimeoutNanos() {
    return electionNanos;
  }

  /** Returns the time after which unacknowledged entries or read index requests are sent again. */
  long getRetryIntervalNanos() {
    return heartbeatNanos;
  }

  /** Returns the interval at which a leader checks the progress of commits and of a membership change. */
  long getProgressCheckIntervalNanos() {
    return heartbeatNanos;
  }

  /** Returns how long a leader may be unable to commit or to delete segments before it steps down. */
  long getProgressTimeoutNanos() {
    return 2 * (stallNanos + electionNanos);
  }

  /** Returns for how long after a voter's last report an entry counts as in transit to it. */
  long getTransitTimeoutNanos() {
    return 2 * electionNanos;
  }

  /** Returns the time after which a leadership transfer is aborted. */
  public long getTransferTimeoutNanos() {
    return 2 * electionNanos;
  }

  /** Returns the time between an aborted leadership transfer and the next automatic one. */
  long getTransferBackoffNanos() {
    return stallNanos;
  }

  /** Returns how long a leader's flush may lag behind the commit index before it transfers leadership. */
  long getFlushStallTimeoutNanos(boolean canAppend) {
    return canAppend ? stallNanos : 2 * electionNanos;
  }

  /** Returns the minimum interval of a follower's repeated progress reports during a membership change. */
  long getChangeReportIntervalNanos() {
    return heartbeatNanos / 2;
  }

  /** Returns the time after which a read barrier fails. */
  long getReadBarrierTimeoutNanos() {
    return 2 * electionNanos;
  }

  /** Returns the minimum interval of a leader's announcements to read replicas. */
  long getAnnouncementIntervalNanos() {
    return heartbeatNanos * 3 / 4;
  }

  /** Returns the interval at which a read replica selects its source and requests entries. */
  long getStreamRequestIntervalNanos() {
    return heartbeatNanos;
  }

  /** Returns the time without a request after which a source closes its stream to a read replica. */
  long getStreamExpiryNanos() {
    return 2 * electionNanos;
  }

  /** Returns the silence after which a read replica counts its source as failed. */
  long getSourceTimeoutNanos() {
    return electionNanos;
  }

  /** Returns for how long a read replica ranks a failed source last. */
  long getSourceBackoffNanos() {
    return 10 * electionNanos;
  }

  /** Returns the silence after which a follower is no longer used as a relay. */
  public long getRelayReplyTimeoutNanos() {
    return 3 * heartbeatNanos;
  }

  /** Returns the time without a new entry after which a leader may sleep. */
  public long getIdleTimeoutNanos() {
    return 2 * heartbeatNanos;
  }

  /** Returns the interval at which a replica without a leader requests heartbeats from sleeping leaders. */
  public long getWakeRequestIntervalNanos() {
    return electionNanos;
  }

  /** Returns the minimum interval at which a sleeping follower reports the progress of an incoming frame. */
  public long getSleepingReportIntervalNanos() {
    return electionNanos;
  }
}
