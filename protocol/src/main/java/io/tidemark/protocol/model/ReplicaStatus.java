package io.tidemark.protocol.model;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One replica's own view of its log. It has passed no barrier, so it may be out of date. Offsets are exclusive.
 *
 * @param nonce identifies this run of the replica
 * @param leaderId the leader that the replica is in contact with, or 0
 * @param usedBytes the size of the entries that the replica stores
 * @param waitingFor what keeps the replica from serving, and what to do about it; empty if nothing does
 * @param lastPosition the end of the replica's log; absent if the replica is not running, and from release 1
 * @param durableIndex like {@code commitIndex}, it also counts entries without records; both are 0 from release 1
 * @param silentFollowerIds if this replica leads, the followers whose replies it does not get
 * @param archivedOffset present if the log has an archive, which then serves the offsets below {@code localFloorOffset}
 */
public record ReplicaStatus(int nodeId, long nonce, State state, long term, int leaderId, long durableOffset,
    long commitOffset, long visibleOffset, long floorOffset, long firstStoredOffset, long usedBytes,
    String waitingFor, MembershipStatus membership, Optional<LogPosition> lastPosition, long durableIndex,
    long commitIndex, List<Integer> silentFollowerIds, Optional<Long> archivedOffset, long localFloorOffset,
    LostRanges lostRanges) {
  /**
   * Orders reports by how current their membership is. A disk without a proof may be of a discarded history, whose
   * memberships can have any position, so its report is below that of every active replica or leader.
   */
  public static final Comparator<ReplicaStatus> MEMBERSHIP_ORDER = Comparator
      .<ReplicaStatus, Boolean>comparing(status -> status.state == State.ACTIVE || status.leaderId == status.nodeId)
      .thenComparingLong(status -> status.membership.membership().term())
      .thenComparingLong(status -> status.membership.membership().index());

  /** Creates a status without a {@code lastPosition} and indexes. */
  public ReplicaStatus(int nodeId, long nonce, State state, long term, int leaderId, long durableOffset,
      long commitOffset, long visibleOffset, long floorOffset, long firstStoredOffset, long usedBytes,
      String waitingFor, MembershipStatus membership) {
    this(nodeId, nonce, state, term, leaderId, durableOffset, commitOffset, visibleOffset, floorOffset,
        firstStoredOffset, usedBytes, waitingFor, membership, Optional.empty(), 0, 0, List.of(), Optional.empty(),
        floorOffset, LostRanges.NONE);
  }

  /** Whether a replica counts toward quorums. */
  public enum State {
    /** Votes, counts toward commit and serves reads. */
    ACTIVE,
    /** Has restarted and not yet proved that its disk is current, or lacks a stored snapshot. */
    RECOVERING,
    /** Is recovering after a start with an empty or unreadable disk. */
    LOST,
    /** Is stopped after a storage error, and retries. */
    FAILED,
    /** Is a read replica: serves reads and counts toward no quorum, so it needs no proof. */
    READ_REPLICA
  }
}
