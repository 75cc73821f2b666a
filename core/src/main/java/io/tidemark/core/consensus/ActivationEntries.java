package io.tidemark.core.consensus;

import io.tidemark.core.log.EntryType;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.Membership;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Appends, for one leader, the entries that make replicas active and that record why. */
final class ActivationEntries {
  private static final Codec<LogRequest.Control> CONTROL_CODEC = Codec.of(LogRequest.Control.class);

  private final ConsensusContext context;
  private final Leader leader;
  private final Set<Long> trustedNonces = new HashSet<>();

  ActivationEntries(ConsensusContext context, Leader leader) {
    this.context = context;
    this.leader = leader;
  }

  /** Appends the first entries of the term that {@code tally} has won, and returns the index of the first. */
  long appendTermStart(VoteTally tally) {
    List<Long> unanimousNonces = tally.getUnanimousNonces();
    tally.getGrants().forEach((voterId, grant) -> {
      if (grant.active() || !unanimousNonces.isEmpty()) {
        recordActivation(voterId, grant.envelope());
      }
    });
    long index =
        appendNonces(EntryType.TERM_START, unanimousNonces, tally.mayFollowRestore(), findRestoredEndOffset(tally),
            tally.findDiscardedEndOffset());
    tally.getGrants().values().forEach(grant -> appendTrustDecision(grant.envelope()));
    if (!context.guard().isActive()) {
      int nodeId = context.config().nodeId();
      appendRejoin(nodeId, Objects.requireNonNull(tally.getGrants().get(nodeId)).envelope());
    }
    return index;
  }

  /** A restarted replica knows only the commit point of its last state checkpoint, so the votes usually prove more. */
  private Optional<Long> findRestoredEndOffset(VoteTally tally) {
    ReplicaLog log = context.log();
    return tally.showsRestore()
        ? Optional.of(Math.max(log.getCommittedPrefix().endOffset(), tally.computeSharedEndOffset(log::contains)))
        : Optional.empty();
  }

  /** Returns the index of the entry. A superseded run learns from it that it must start again. */
  long appendRejoin(int senderId, PeerMessage.Consensus envelope) {
    recordActivation(senderId, envelope);
    return appendNonces(EntryType.REJOIN, List.of(envelope.senderNonce()), false, Optional.empty(), Optional.empty());
  }

  /** The decision precedes every record that its replica helps to commit, even if that replica then dies. */
  void appendTrustDecision(PeerMessage.Consensus envelope) {
    if (envelope.trustDecision().isPresent() && trustedNonces.add(envelope.senderNonce())) {
      leader.appendPayload(EntryType.CLIENT_COMMAND, CONTROL_CODEC.encode(envelope.trustDecision().get()));
    }
  }

  /** A run without proof gets the position of the next entry. One that takes itself to have proof keeps its own. */
  private void recordActivation(int nodeId, PeerMessage.Consensus envelope) {
    envelope.senderActivation().ifPresent(claimed -> context.guard().mergeActivations(Map.of(nodeId,
        envelope.senderActive() && envelope.trustDecision().isEmpty()
            ? claimed
            : new Activation(claimed.nonce(), context.log().getTerm(), leader.getTail().getIndex() + 1))));
  }

  private long appendNonces(EntryType type, List<Long> nonces, boolean mayFollowRestore,
      Optional<Long> restoredEndOffset, Optional<Long> discardedEndOffset) {
    boolean commitsLostRanges = context.host().getNodeFormat() >= FormatVersion.V5;
    ReplicaLog log = context.log();
    Optional<Membership> membership = Optional.of(log.getMemberships().getCommitted())
        .filter(_ -> RecoveryTerms.mayBeOfLaterHistory(log.getTerm(), log.getMembership().term()));
    return leader.appendPayload(type, ActivationPayload.CODEC
        .encode(new ActivationPayload(nonces, context.activations().getActivations(), mayFollowRestore, membership,
            restoredEndOffset.isPresent(), restoredEndOffset, true, commitsLostRanges,
            discardedEndOffset.filter(_ -> commitsLostRanges))));
  }
}
