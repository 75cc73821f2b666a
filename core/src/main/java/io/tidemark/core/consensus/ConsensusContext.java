package io.tidemark.core.consensus;

import io.tidemark.core.leadership.LeadershipPolicy;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Membership;
import java.time.Duration;

/** The parts of a replica that all of its roles share. */
record ConsensusContext(ConsensusConfig config, ReplicaHost host, ReplicaLog log, ActivationTable activations,
    RestartGuard guard, Outbox outbox, ConsensusClock clock, CheckpointTransfers transfers) {
  /**
   * How long after a peer's last message a frame may begin and still stand in for its messages. Its replica of this log
   * may have stopped. Nothing overtakes a frame, so the time that this one takes does not count.
   */
  static final long MAX_FRAME_WAIT_NANOS = Duration.ofSeconds(15).toNanos();

  /** Returns the clock of consensus timeouts. Unlike the host's, it stops while the replica sleeps. */
  long getNanoTime() {
    return clock.getNanoTime();
  }

  LeadershipPolicy getPolicy() {
    return new LeadershipPolicy(config.logId(), config.timeouts().getTransferBackoffNanos());
  }

  /** Returns what this node is in the current membership. */
  Membership.Role getRole() {
    return log.getMembership().getRole(config.nodeId());
  }

  /** Goes by the committed membership, because a read replica has no leader that would truncate a later one. */
  boolean isReadReplica() {
    return log.getMemberships().getCommitted().getRole(config.nodeId()) == Membership.Role.READ_REPLICA;
  }

  /** Returns whether this is a recovering voter, and the sender of {@code envelope} is active without being trusted. */
  boolean isRecoveringBesideProvenPeer(PeerMessage.Consensus envelope) {
    return !guard.isActive() && getRole() == Membership.Role.VOTER && envelope.senderActive()
        && envelope.trustDecision().isEmpty();
  }

  void appendEntry(Entry entry) {
    guard.prepareAppend(entry);
    log.appendEntry(entry);
  }
}
