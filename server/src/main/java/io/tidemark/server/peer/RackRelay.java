package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.ConsensusMessage;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.RackRelayMode;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a leader's entries once per rack. When followers of one rack are due the same entries, the first gets them and
 * forwards them on arrival, before its own flush. Replies and heartbeats always go directly.
 *
 * <p>
 * To consensus, a failed relay is a lost message: within two heartbeats the follower rejects the leader's next direct
 * one, and from then on it is served directly for a while. Used on the replica's event loop.
 */
public final class RackRelay {
  private static final Logger LOGGER = LoggerFactory.getLogger(RackRelay.class);
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long CONGESTED_LINK_BYTES = 256 << 10;
  /** One or two congested links are slow followers. This many are the leader's own network. */
  private static final int CONGESTED_LINK_COUNT = 3;
  /**
   * A shorter congestion is a burst, such as the appends that waited for an election. See
   * journal/decisions/30-relay-after-bursts.md.
   */
  private static final long MIN_CONGESTION_NANOS = Duration.ofMillis(500).toNanos();
  /** The queues of a saturated network are empty at times, so only a longer interval ends a congestion. */
  private static final long MAX_CONGESTION_GAP_NANOS = Duration.ofMillis(100).toNanos();

  private record Delivery(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload, List<Integer> targetIds) {}

  private final EventLoop eventLoop;
  private final PeerLinks links;
  private final NodeDirectory nodeDirectory;
  private final long replyTimeoutNanos;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final Map<Integer, Long> lastReplyNanos = new HashMap<>();
  private final Map<Integer, Long> lastRejectionNanos = new HashMap<>();
  private final Set<Integer> congestedNodeIds = new HashSet<>();
  private RackRelayMode mode;
  private boolean congested;
  private long congestionStartNanos;
  private long lastCongestedNanos;

  /** A follower that has been silent for {@code replyTimeoutNanos} relays nothing. */
  public RackRelay(EventLoop eventLoop, PeerLinks links, NodeDirectory nodeDirectory, RackRelayMode mode,
      long replyTimeoutNanos) {
    this.eventLoop = eventLoop;
    this.links = links;
    this.nodeDirectory = nodeDirectory;
    this.mode = mode;
    this.replyTimeoutNanos = replyTimeoutNanos;
  }

  /** Takes over one reference to each payload buffer. Entries that may be relayed leave after the current task. */
  public void send(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload) {
    boolean hasEntries = !payload.isEmpty() && message.body() instanceof ConsensusMessage.AppendEntries;
    if (hasEntries && mode == RackRelayMode.AUTO) {
      checkCongestion(nodeId, message.logId());
    }
    if (hasEntries && mode == RackRelayMode.ALWAYS) {
      addDelivery(nodeId, message, payload);
    } else {
      links.sendToPeer(nodeId, message, payload);
    }
  }

  /** Learns from a received message whether its sender can relay, or has missed entries. */
  public void onMessage(int senderId, ConsensusMessage message) {
    if (mode == RackRelayMode.ALWAYS && message instanceof ConsensusMessage.Progress) {
      lastReplyNanos.put(senderId, eventLoop.getNanoTime());
    } else if (mode == RackRelayMode.ALWAYS && message instanceof ConsensusMessage.AppendRejected) {
      lastRejectionNanos.put(senderId, eventLoop.getNanoTime());
    }
  }

  private void checkCongestion(int nodeId, long logId) {
    if (isLinkCongested(nodeId)) {
      congestedNodeIds.add(nodeId);
    } else if (congestedNodeIds.isEmpty() && !congested) {
      return;
    }
    congestedNodeIds.removeIf(id -> !isLinkCongested(id));
    long now = eventLoop.getNanoTime();
    if (congestedNodeIds.size() < CONGESTED_LINK_COUNT) {
      congested &= now - lastCongestedNanos < MAX_CONGESTION_GAP_NANOS;
      return;
    }
    lastCongestedNanos = now;
    if (!congested) {
      congested = true;
      congestionStartNanos = now;
    } else if (now - congestionStartNanos >= MIN_CONGESTION_NANOS) {
      mode = RackRelayMode.ALWAYS;
      LOGGER.info("log with id {}: the links to nodes {} are congested, so entries are now relayed within racks", logId,
          congestedNodeIds);
    }
  }

  private boolean isLinkCongested(int nodeId) {
    PeerLink link = links.findLink(nodeId);
    return link != null && link.getQueuedBytes() >= CONGESTED_LINK_BYTES;
  }

  private void addDelivery(int nodeId, PeerMessage.Consensus message, List<ByteBuf> payload) {
    for (Delivery delivery : deliveries) {
      // Within a term, the same number of entries after the same position are the same entries.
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

  private boolean canRelay(int relayId, int targetId) {
    return isWithin(lastReplyNanos, relayId, replyTimeoutNanos)
        && !isWithin(lastRejectionNanos, targetId, SUSPENSION_NANOS) && findRack(relayId).equals(findRack(targetId));
  }

  private Optional<String> findRack(int nodeId) {
    return nodeDirectory.findNode(nodeId).map(NodeInfo::rack);
  }

  private boolean isWithin(Map<Integer, Long> times, int nodeId, long durationNanos) {
    Long timeNanos = times.get(nodeId);
    return timeNanos != null && eventLoop.getNanoTime() - timeNanos < durationNanos;
  }

  private void sendDeliveries() {
    for (Delivery delivery : deliveries) {
      PeerMessage message = delivery.targetIds().isEmpty()
          ? delivery.message()
          : new PeerMessage.Relay(delivery.targetIds(), delivery.message());
      links.sendToPeer(delivery.nodeId(), message, delivery.payload());
    }
    deliveries.clear();
  }
}
