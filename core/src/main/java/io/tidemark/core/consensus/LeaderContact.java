package io.tidemark.core.consensus;

import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsensusMessage;
import org.jspecify.annotations.Nullable;

/** The leader that a replica follows, and when the replica last heard from it. */
final class LeaderContact {
  private final ConsensusContext context;
  private final Applier applier;
  private final ReplicaLog log;
  /** Valid only while its term is the current one. */
  private @Nullable Follower follower;
  private boolean connected;
  private long contactNanos;
  /** Like {@code contactNanos}, but only for complete messages. */
  private long messageNanos;

  LeaderContact(ConsensusContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
    log = context.log();
    contactNanos = context.getNanoTime();
  }

  /** Returns the leader of the current term if the replica is in contact with it, or 0. */
  int getLeaderId() {
    return follower != null && connected && follower.getTerm() == log.getTerm() ? follower.getLeaderId() : 0;
  }

  long getSilenceNanos() {
    return context.getNanoTime() - contactNanos;
  }

  /**
   * Returns how much longer to wait for a leader that has been silent for {@code timeoutNanos}, or 0. While many logs
   * compete and the leader's node delivers the messages of others, this log's are probably queued, and an election
   * would only add load. The wait is bounded, because the leader's replica or its event loop may have stopped.
   */
  long findBacklogWaitNanos(long timeoutNanos) {
    if (!context.host().isCoalescing() || getSilenceNanos() < timeoutNanos || getLeaderId() == 0) {
      return 0;
    }
    long nodeSilenceNanos = context.host().getFailureDetector().getSilenceNanos(getLeaderId());
    return Math.max(0, Math.min(timeoutNanos - nodeSilenceNanos,
        context.config().timeouts().getOverloadQuorumTimeoutNanos() - getSilenceNanos()));
  }

  void resetSilence() {
    contactNanos = context.getNanoTime();
  }

  /** Ends the contact until the leader's next message. */
  void markDisconnected() {
    connected = false;
  }

  /**
   * Records a message from the leader of the current term, and returns the follower role of that term. Routed entries
   * restore no lost contact, because a relay can deliver them after the leader's death.
   */
  Follower recordMessage(int leaderId, ConsensusMessage.FromLeader message) {
    if (follower == null || follower.getTerm() != log.getTerm()) {
      close();
      follower = new Follower(context, applier, leaderId);
      context.host().reportEvent(ReplicaEvent.FOLLOWING, "node " + leaderId + " leads term " + log.getTerm());
    } else if (!connected && message instanceof ConsensusMessage.RoutedEntries) {
      return follower;
    }
    connected = true;
    resetSilence();
    messageNanos = contactNanos;
    return follower;
  }

  /** Returns whether the arriving bytes of a frame from {@code nodeId} count as contact, and records them if so. */
  boolean acceptFrameProgress(int nodeId, long frameAgeNanos) {
    if (follower == null || getLeaderId() != nodeId
        || context.getNanoTime() - frameAgeNanos - messageNanos >= ConsensusContext.MAX_FRAME_WAIT_NANOS) {
      return false;
    }
    resetSilence();
    follower.requireReport();
    if (context.host().getClusterFormat() >= FormatVersion.V3) {
      context.outbox().send(nodeId, new ConsensusMessage.FrameArriving());
    }
    return true;
  }

  void sendProgress(boolean commitNoticeOptional) {
    if (follower != null && follower.getTerm() == log.getTerm()) {
      follower.sendProgress(commitNoticeOptional);
    } else {
      close();
    }
  }

  void close() {
    if (follower != null) {
      follower.close();
    }
  }
}
