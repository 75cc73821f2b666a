package io.tidemark.core.consensus;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Refuses the campaigns that a unanimous election would otherwise leave running.
 *
 * <p>
 * A unanimous election activates voters that may have forgotten a vote in a later term. That vote is harmless only if
 * the campaign that got it has ended, and each voter proves that for its own campaigns by voting. While the membership
 * changes, the rival may be a node that the election did not ask. So a voter refuses such a node, unless the node shows
 * a token that the voter issued after its last vote. An entry from the term of that vote makes the rule unnecessary,
 * because the rival's log then compares as older.
 */
final class VoteHistory {
  private final ReplicaLog log;
  private final Map<List<Integer>, Long> lastTermsByElectorate = new LinkedHashMap<>();
  private long token;

  VoteHistory(ReplicaLog log, long nonce) {
    this.log = log;
    token = nonce;
  }

  /** Returns a number that changes with every vote and every run. */
  long getToken() {
    return token;
  }

  /** Records a vote in the current term, in an election that asks the nodes of {@code electorate}. */
  void recordVote(List<Integer> electorate) {
    token++;
    lastTermsByElectorate.values().removeIf(term -> term <= log.getCommittedPrefix().term());
    lastTermsByElectorate.put(electorate, log.getTerm());
  }

  boolean permitsVote(int candidateId, long candidateToken) {
    long lastTerm = log.getTail().position().term();
    return candidateToken == token || lastTermsByElectorate.entrySet().stream()
        .allMatch(vote -> vote.getValue() <= lastTerm || vote.getKey().contains(candidateId));
  }
}
