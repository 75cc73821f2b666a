package io.tidemark.core.consensus;

import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The votes of one election or pre-vote round. */
final class Ballot {
  private record Grant(long nonce, boolean active, boolean lost) {}

  private final Membership membership;
  private final List<Integer> voters;
  private final Map<Integer, Grant> grants = new TreeMap<>();

  Ballot(Membership membership) {
    this.membership = membership;
    voters = membership.listMembers(Membership.Role.VOTER);
  }

  /** Returns the nodes whose votes count. */
  List<Integer> getVoters() {
    return voters;
  }

  void addGrant(int nodeId, long nonce, boolean active, boolean lost) {
    grants.put(nodeId, new Grant(nonce, active, lost));
  }

  boolean hasGrant(int nodeId) {
    return grants.containsKey(nodeId);
  }

  /** A recovering voter may have forgotten entries, so its vote counts only if every voter agrees. */
  boolean isWon() {
    return membership.isQuorum(voter -> hasGrant(voter, Grant::active)) || isUnanimous();
  }

  /** Returns the nonces of all voters if the ballot is unanimous, and otherwise none. */
  List<Long> getUnanimousNonces() {
    return isUnanimous() ? voters.stream().map(grants::get).map(Grant::nonce).toList() : List.of();
  }

  /** With a majority of lost disks in one voter set, a committed entry may be on none of the others. */
  private boolean isUnanimous() {
    return grants.keySet().containsAll(voters) && membership.isQuorum(voter -> hasGrant(voter, grant -> !grant.lost()));
  }

  private boolean hasGrant(int nodeId, Predicate<Grant> condition) {
    Grant grant = grants.get(nodeId);
    return grant != null && condition.test(grant);
  }
}
