package io.tidemark.client;

import io.tidemark.protocol.model.LostRanges;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The state of a log and of each of its replicas. Offsets are exclusive.
 *
 * @param confirmed whether a majority confirmed that the offsets cover everything acknowledged before the call; if not,
 *        they are the highest that the reachable replicas report
 * @param leaderId the leader, or 0 if there is none or the status is not confirmed
 */
public record LogStatus(long logId, String name, boolean confirmed, int leaderId, long term, long commitOffset,
    long visibleOffset, long floorOffset, List<Replica> replicas) {
  /**
   * One replica.
   *
   * @param status the replica's own report, if it gave one
   * @param problem why there is no report; otherwise empty
   */
  public record Replica(NodeInfo node, Optional<ReplicaStatus> status, String problem) {}

  /**
   * Returns the newest membership that an active replica reports, or any replica if none is active, with the leader's
   * view of a change if it has that one.
   */
  public Optional<MembershipStatus> findMembership() {
    return replicas.stream().flatMap(replica -> replica.status().stream())
        .max(ReplicaStatus.MEMBERSHIP_ORDER.thenComparing(status -> status.nodeId() == leaderId))
        .map(ReplicaStatus::membership);
  }

  /** Returns the end of the archived records; empty if the log has no archive. */
  public Optional<Long> findArchivedOffset() {
    return streamNewestReports().flatMap(report -> report.archivedOffset().stream()).max(Long::compare);
  }

  /** Returns the offset from which the replicas store the records. Lower ones are read from the archive. */
  public long getLocalFloorOffset() {
    return streamNewestReports().mapToLong(ReplicaStatus::localFloorOffset).reduce(floorOffset, Math::max);
  }

  /** Returns the offsets that restores have given up. */
  public LostRanges getLostRanges() {
    return streamNewestReports().max(Comparator.comparingLong(ReplicaStatus::visibleOffset))
        .map(ReplicaStatus::lostRanges).orElse(LostRanges.NONE);
  }

  /** Returns the node's role in that membership; empty if no replica has answered. */
  public Optional<Membership.Role> findRole(int nodeId) {
    return findMembership().map(status -> status.membership().getRole(nodeId));
  }

  private Stream<ReplicaStatus> streamNewestReports() {
    return replicas.stream().flatMap(replica -> replica.status().stream()).filter(report -> report.term() >= term);
  }
}
