package io.tidemark.core.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The votes of one election or pre-vote round. */
final class Ballot {
  private record Grant(long nonce, boolean active, boolean lost) {}

  private final ConsensusConfig config;
  private final Map<Integer, Grant> grants = new TreeMap<>();

  Ballot(ConsensusConfig config) {
    this.config = config;
  }

  void addGrant(int nodeId, long nonce, boolean active, boolean lost) {
    grants.put(nodeId, new Grant(nonce, active, lost));
  }

  boolean hasGrant(int nodeId) {
    return grants.containsKey(nodeId);
  }

  /** A recovering voter may have forgotten entries, so its vote counts only if every voter agrees. */
  boolean isWon() {
    return grants.values().stream().filter(Grant::active).count() >= config.getMajority() || isUnanimous();
  }

  /** Returns the nonces of all voters if the ballot is unanimous, and otherwise none. */
  List<Long> getUnanimousNonces() {
    return isUnanimous() ? grants.values().stream().map(Grant::nonce).toList() : List.of();
  }

  /** With a majority of lost disks, a committed entry may be on none of the others. */
  private boolean isUnanimous() {
    long lostCount = grants.values().stream().filter(Grant::lost).count();
    return grants.size() == config.voters().size() && lostCount <= config.voters().size() - config.getMajority();
  }
}
