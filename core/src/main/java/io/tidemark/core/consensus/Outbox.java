package io.tidemark.core.consensus;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Sends messages with this replica's nonce, term and standing, and remembers the nonces of its peers. */
final class Outbox {
  private final ConsensusConfig config;
  private final ReplicaHost host;
  private final ReplicaLog log;
  private final RestartGuard guard;
  private final Map<Integer, Long> lastSeenNonces = new TreeMap<>();

  Outbox(ConsensusConfig config, ReplicaHost host, ReplicaLog log, RestartGuard guard) {
    this.config = config;
    this.host = host;
    this.log = log;
    this.guard = guard;
  }

  /** Returns the nonces by node id. Any of them may belong to a run that has ended. */
  Map<Integer, Long> getLastSeenNonces() {
    return lastSeenNonces;
  }

  /** Returns the nonces of the voters and learners. */
  Map<Integer, Long> copyMemberNonces() {
    Map<Integer, Long> nonces = new TreeMap<>(lastSeenNonces);
    Membership membership = log.getMembership();
    nonces.keySet().removeIf(id -> !membership.voters().contains(id) && !membership.targetVoters().contains(id));
    return nonces;
  }

  void send(int nodeId, ConsensusMessage body) {
    send(nodeId, body, List.of());
  }

  void send(int nodeId, ConsensusMessage body, List<ByteBuf> payload) {
    if (guard.isRevoked()) {
      payload.forEach(ByteBuf::release);
    } else {
      host.sendMessage(nodeId, createEnvelope(body), payload);
    }
  }

  void sendThroughRelay(int relayId, List<Integer> targetIds, ConsensusMessage body, List<ByteBuf> payload) {
    if (targetIds.isEmpty() || guard.isRevoked()) {
      send(relayId, body, payload);
    } else {
      host.sendMessage(relayId, new PeerMessage.Relay(targetIds, createEnvelope(body)), payload);
    }
  }

  PeerMessage.Consensus createEnvelope(ConsensusMessage body) {
    return new PeerMessage.Consensus(config.logId(), config.nonce(), guard.isActive(), log.getTerm(), body,
        Optional.of(guard.getActivation()), guard.getTrustDecision());
  }
}
