package io.tidemark.protocol.model;

import java.util.Optional;

/**
 * A log's membership as one replica sees it.
 *
 * @param membership the newest membership that the replica knows to be committed
 * @param remainingBytes on the leader, the bytes of entries that the learners have yet to copy; otherwise 0
 * @param waitingFor on the leader, what keeps a change from its next step; otherwise empty
 * @param uncommitted the last membership in the replica's log, if that is another one. A restarted replica knows few
 *        entries to be committed. Absent before release 0.4.0
 */
public record MembershipStatus(Membership membership, long remainingBytes, String waitingFor,
    Optional<Membership> uncommitted) {
  /** Returns the status of a replica that drives no change. */
  public static MembershipStatus of(Membership membership) {
    return new MembershipStatus(membership, 0, "", Optional.empty());
  }

  /** Returns this status for a replica whose log ends with the membership {@code last}. */
  public MembershipStatus withLast(Membership last) {
    return new MembershipStatus(membership, remainingBytes, waitingFor,
        Optional.of(last).filter(candidate -> !candidate.equals(membership)));
  }
}
