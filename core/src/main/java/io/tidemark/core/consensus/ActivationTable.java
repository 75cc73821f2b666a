package io.tidemark.core.consensus;

import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.TimelineStart;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Recognizes a run that a later run of the same node has superseded: a process that was paused while its host was
 * replaced, or one that started with an outdated durability marker. Such a run takes itself to be active, although it
 * lacks what the later one has reported. The later run's rejoin entry is on a majority of the other voters, so every
 * candidate that can win and every leader knows it. A run that a unanimous election activates is named in the vote
 * requests, so every voter knows it, and a vote tells a superseded candidate.
 *
 * <p>
 * The table is part of the hard state, and is stored before the entry that changes it. Truncation does not undo it: a
 * run that an uncommitted entry supersedes merely has to rejoin.
 */
final class ActivationTable {
  /** Beyond this size, the nodes that are not members are dropped. One that is added again has to rejoin. */
  private static final int PRUNING_SIZE = 4 * Membership.MAX_VOTER_COUNT;

  private final ReplicaLog log;

  ActivationTable(ReplicaLog log) {
    this.log = log;
  }

  Map<Integer, Activation> getActivations() {
    return log.getHardState().activations();
  }

  /** Returns whether the sender of {@code envelope} counts toward quorums. */
  boolean isCounted(int senderId, PeerMessage.Consensus envelope) {
    Activation known = log.getHardState().getActivation(senderId);
    Activation claimed = envelope.senderActivation().orElse(known);
    return envelope.senderActive()
        && (claimed.nonce() == known.nonce() || claimed.isNewerThan(known) || envelope.trustDecision().isPresent());
  }

  /** Returns whether the table names the activation of the sender of {@code envelope}, or the sender reports none. */
  boolean isRecorded(int senderId, PeerMessage.Consensus envelope) {
    Activation known = log.getHardState().getActivation(senderId);
    return envelope.senderActivation().orElse(known).nonce() == known.nonce();
  }

  /**
   * Returns the term of the last of {@code starts}, the histories of this log, that is between the leader's activation
   * and the table's later one for that node, or 0. Every voter stores the activations of an election that starts a
   * history, so a leader whose log lacks that start was elected in another history. An activation that the table lacks
   * is no evidence: release 0.1.0 stores none, and the table is pruned.
   */
  long findRequiredStartTerm(int leaderId, PeerMessage.Consensus envelope, List<TimelineStart> starts) {
    Activation known = log.getHardState().getActivation(leaderId);
    Activation claimed = envelope.senderActivation().orElse(known);
    if (claimed.nonce() == known.nonce() || log.getHardState().lost()
        || !RecoveryTerms.isOfLaterHistory(claimed.term(), 0)) {
      return 0;
    }
    return starts.stream().mapToLong(TimelineStart::term)
        .filter(term -> claimed.term() < term && term <= known.term()).max().orElse(0);
  }

  /** Stores those of {@code activations} that are newer than the known ones. */
  void mergeActivations(Map<Integer, Activation> activations) {
    Map<Integer, Activation> merged = new TreeMap<>(getActivations());
    activations.forEach((nodeId, activation) -> {
      if (activation.isNewerThan(log.getHardState().getActivation(nodeId))) {
        merged.put(nodeId, activation);
      }
    });
    if (merged.size() > PRUNING_SIZE) {
      merged.keySet().removeIf(
          nodeId -> !activations.containsKey(nodeId) && log.getMembership().getRole(nodeId) == Membership.Role.NONE);
    }
    if (!merged.equals(getActivations())) {
      log.saveHardState(log.getHardState().withActivations(merged));
    }
  }
}
