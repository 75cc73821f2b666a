package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.Activation;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A one-way message between nodes. Each node sends on connections that it opened. */
public sealed interface PeerMessage extends Message {
  /** Returns whether the receiver confirms, from time to time, that the connection delivers such messages. */
  default boolean requiresReceipt() {
    return true;
  }

  /**
   * The first message of a connection between nodes.
   *
   * @param clusterUuid empty if the sender has none yet
   * @param sender what the sender advertises, by which a receiver finds it at a new address
   * @param timeMillis the sender's wall clock, or 0
   * @param agreedTimeMillis the time according to the clocks that last had a majority at the sender, or 0
   * @param isControl whether this is the loop's second connection, for messages that must not wait behind entries;
   *        needs format 3
   */
  @WireTag(200)
  record Hello(String clusterId, int senderId, int receiverId, int eventLoopIndex, String clusterUuid,
      Optional<NodeInfo> sender,
      long timeMillis, long agreedTimeMillis, boolean isControl)
      implements
        PeerMessage {
    /** Creates the message of a sender that states neither a UUID nor an address. */
    public Hello(String clusterId, int senderId, int receiverId, int eventLoopIndex) {
      this(clusterId, senderId, receiverId, eventLoopIndex, "", Optional.empty(), 0, 0, false);
    }

    /** Returns this message from a sender that has the UUID and the time now. */
    public Hello withSenderState(String uuid, long nowMillis, long agreedNowMillis) {
      return new Hello(clusterId, senderId, receiverId, eventLoopIndex, uuid, sender, nowMillis, agreedNowMillis,
          isControl);
    }
  }

  /**
   * A message between two replicas of a log.
   *
   * @param senderNonce identifies one run of the sender's replica, from its start to its stop
   * @param senderActive whether the sender counts toward quorums
   * @param senderActivation what {@code senderActive} rests on; absent from release 1
   * @param trustDecision the command that records an operator's trust in the sender's disk, while that is its only
   *        proof
   */
  @WireTag(201)
  record Consensus(long logId, long senderNonce, boolean senderActive, long term, ConsensusMessage body,
      Optional<Activation> senderActivation, Optional<LogRequest.Control> trustDecision) implements PeerMessage {
    /** Creates a message as release 1 sends it. */
    public Consensus(long logId, long senderNonce, boolean senderActive, long term, ConsensusMessage body) {
      this(logId, senderNonce, senderActive, term, body, Optional.empty(), Optional.empty());
    }

    /** Returns a message of the same sender and term. */
    public Consensus withBody(ConsensusMessage newBody) {
      return new Consensus(logId, senderNonce, senderActive, term, newBody, senderActivation, trustDecision);
    }
  }

  /** A message for the receiver's replica that the receiver also forwards, as {@link Relayed}, to {@code targetIds}. */
  @WireTag(202)
  record Relay(List<Integer> targetIds, Consensus message) implements PeerMessage {}

  /** A message of node {@code originId}, forwarded by the sender. */
  @WireTag(203)
  record Relayed(int originId, Consensus message) implements PeerMessage {}

  /**
   * The messages of several logs, in the order in which they were sent; see {@code ConsensusBatches}. The payload holds
   * their payloads. A request id other than 0 asks for a receipt with that id. Needs format 3.
   */
  @WireTag(204)
  record ConsensusBatch(byte[] messages) implements PeerMessage {}

  /**
   * Shows that the sender's process runs. One stream of these serves all logs that two nodes share.
   *
   * @param nonce identifies the sender's process
   * @param heardNonce the receiver's process if the sender currently hears it, or 0
   * @param heardSequence acknowledges the {@code sleepTerms} of that process's heartbeats up to this one
   * @param replyRequired whether the sender needs the receiver's heartbeats
   * @param probe whether the sender needs one at once, because it has not confirmed that the receiver is up
   * @param sleepTerms unacknowledged changes by log id: the term in which the sender leads the log and sends no
   *        heartbeats for it, or 0 if that has ended
   * @param timeMillis the sender's wall clock, or 0
   * @param agreedTimeMillis as in {@link Hello}
   */
  @WireTag(90)
  record NodeHeartbeat(long nonce, long sequence, long heardNonce, long heardSequence, boolean replyRequired,
      boolean probe, Map<Long, Long> sleepTerms, long timeMillis, long agreedTimeMillis) implements PeerMessage {
    /** The receiver's own heartbeats confirm the others. */
    @Override
    public boolean requiresReceipt() {
      return probe;
    }
  }
}
