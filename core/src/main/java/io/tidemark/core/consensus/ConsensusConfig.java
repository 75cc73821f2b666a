package io.tidemark.core.consensus;

import java.util.List;

/**
 * The fixed parameters of one run of a replica.
 *
 * @param nonce a random nonzero number that no other run has
 * @param leaderStallNanos how long a leader's flush may take before it hands over leadership
 * @param tailCacheBytes how much of the newest committed, durable entries stays in memory
 * @param maxUnflushedBytes how far any replica's memory may run ahead of its disk
 */
public record ConsensusConfig(long logId, int nodeId, List<Integer> voters, long nonce, long heartbeatNanos,
    long electionTimeoutNanos, long leaderStallNanos, long tailCacheBytes, long maxUnflushedBytes) {
  public int getMajority() {
    return voters.size() / 2 + 1;
  }

  /** Returns the voters other than this node. */
  public List<Integer> getPeers() {
    return voters.stream().filter(voter -> voter != nodeId).toList();
  }
}
