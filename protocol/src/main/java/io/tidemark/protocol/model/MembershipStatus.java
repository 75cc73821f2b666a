package io.tidemark.protocol.model;

/**
 * A log's membership as one replica sees it.
 *
 * @param membership the newest membership that the replica knows to be committed
 * @param remainingBytes on the leader, the bytes of entries that the learners have yet to copy; otherwise 0
 * @param waitingFor on the leader, what keeps a change from its next step; otherwise empty
 */
public record MembershipStatus(Membership membership, long remainingBytes, String waitingFor) {
  /** Returns the status of a replica that drives no change. */
  public static MembershipStatus of(Membership membership) {
    return new MembershipStatus(membership, 0, "");
  }
}
