package io.tidemark.server.shard;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Sends a leader's entries once per rack. When followers of one rack are due the same entries, the first gets them and
 * forwards them on arrival, before its own flush. Replies and heartbeats always go directly.
 *
 * <p>
 * To consensus, a failed relay is a lost message: within two heartbeats the follower rejects the leader's next direct
 * one, and from then on it is served directly for a while. Used on the replica's event loop.
 */
public final class RackRelay {
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(5).toNanos();

  /** Sends a message to a node, and takes over one reference to each payload buffer. */
  public interface Sender {
    void send(int nodeId, PeerMessage message, List<ByteBuf> payload);
  }

  private record Delivery(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload, List<Integer> targetIds) {}

  private final EventLoop eventLoop;
  private final Sender sender;
  private final IntFunction<String> findRack;
  private final long replyTimeoutNanos;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<Integer, Long> lastReplyNanos = new HashMap<>();
  private final Map<Integer, Long> lastRejectionNanos = new HashMap<>();

  /** A follower that has been silent for {@code replyTimeoutNanos} relays nothing. */
  public RackRelay(EventLoop eventLoop, Sender sender, IntFunction<String> findRack, long replyTimeoutNanos) {
    this.eventLoop = eventLoop;
    this.sender = sender;
    this.findRack = findRack;
    this.replyTimeoutNanos = replyTimeoutNanos;
  }

  /** Takes over one reference to each payload buffer. Entries leave after the current task. */
  public void send(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload) {
    if (payload.isEmpty()) {
      sender.send(nodeId, message, payload);
      return;
    }
    for (Delivery delivery : deliveries) {
      if (delivery.payload().size() == payload.size() && delivery.message().equals(message)
          && canRelay(delivery.nodeId(), nodeId)) {
        delivery.targetIds().add(nodeId);
        payload.forEach(ByteBuf::release);
        return;
      }
    }
    if (deliveries.isEmpty()) {
      eventLoop.execute(this::sendDeliveries);
    }
    deliveries.add(new Delivery(nodeId, message, payload, new ArrayList<>()));
  }

  /** Learns from a received message whether its sender can relay, or has missed entries. */
  public void onMessage(int senderId, ConsensusMessage message) {
    if (message instanceof ConsensusMessage.Progress) {
      lastReplyNanos.put(senderId, eventLoop.getNanoTime());
    } else if (message instanceof ConsensusMessage.AppendRejected) {
      lastRejectionNanos.put(senderId, eventLoop.getNanoTime());
    }
  }

  private boolean canRelay(int relayId, int targetId) {
    return findRack.apply(relayId).equals(findRack.apply(targetId))
        && isWithin(lastReplyNanos, relayId, replyTimeoutNanos)
        && !isWithin(lastRejectionNanos, targetId, SUSPENSION_NANOS);
  }

  private boolean isWithin(Map<Integer, Long> times, int nodeId, long durationNanos) {
    Long timeNanos = times.get(nodeId);
    return timeNanos != null && eventLoop.getNanoTime() - timeNanos < durationNanos;
  }

  private void sendDeliveries() {
    for (Delivery delivery : deliveries) {
      sender.send(delivery.nodeId(), delivery.targetIds().isEmpty()
          ? delivery.message()
          : new PeerMessage.Relay(delivery.targetIds(), delivery.message()), delivery.payload());
    }
    deliveries.clear();
  }
}
