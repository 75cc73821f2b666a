package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;

/** A one-way message between nodes. Each node sends on connections that it opened. */
public sealed interface PeerMessage extends Message {
  /** The first message of a connection between nodes. */
  @WireTag(200)
  record Hello(String clusterId, int senderId, int receiverId, int lane) implements PeerMessage {}

  @WireTag(202) record Relay(java.util.List<Integer> targetIds, Consensus message) implements PeerMessage {}
  @WireTag(203) record Relayed(int originId, Consensus message) implements PeerMessage {}
  /**
   * A message between two replicas of a log.
   *
   * @param senderNonce identifies one run of the sender's replica, from its start to its stop
   * @param senderActive whether the sender counts toward quorums
   */
  @WireTag(201)
  record Consensus(long logId, long senderNonce, boolean senderActive, long term, ConsensusMessage body)
      implements
        PeerMessage {}
}
