package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.transport.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The links from one event loop to other nodes. While the data link to a node is busy, reports, receipts, heartbeats
 * and votes take a control link, so that they do not wait behind entries. Used only on that loop.
 */
public final class PeerLinks {
  private final NodeConfig config;
  private final Network network;
  private final NodeDirectory nodeDirectory;
  private final ClusterClock clock;
  private final int eventLoopIndex;
  private final CoalescingPolicy coalescing;
  private final Map<Integer, PeerLink> dataLinks = new HashMap<>();
  private final Map<Integer, PeerLink> controlLinks = new HashMap<>();
  private boolean closed;

  public PeerLinks(NodeConfig config, Network network, NodeDirectory nodeDirectory, ClusterClock clock,
      int eventLoopIndex, CoalescingPolicy coalescing) {
    this.coalescing = coalescing;
    this.config = config;
    this.network = network;
    this.nodeDirectory = nodeDirectory;
    this.clock = clock;
    this.eventLoopIndex = eventLoopIndex;
  }

  /** Returns the link to a node, created on first use, or null if the node's address is not known yet. */
  private @Nullable PeerLink findLink(int nodeId, boolean isControl) {
    Map<Integer, PeerLink> linksByNodeId = isControl ? controlLinks : dataLinks;
    PeerLink link = linksByNodeId.get(nodeId);
    if (link == null && !closed && nodeDirectory.findNode(nodeId).isPresent()) {
      link = new PeerLink(network, network.getEventLoops().get(eventLoopIndex),
          () -> nodeDirectory.findDialedNode(nodeId).map(NodeInfo::address),
          new PeerMessage.Hello(config.clusterId(), config.nodeId(), nodeId, eventLoopIndex, "",
              Optional.of(config.getOwnNode()), 0, 0, isControl),
          nodeDirectory.getIdentity(), clock);
      linksByNodeId.put(nodeId, link);
    }
    return link;
  }

  /** Sends a message, or drops it if the node's address is not known yet. Takes over the payload's references. */
  public void sendToPeer(int nodeId, PeerMessage message, List<ByteBuf> payload) {
    PeerLink link = findLink(nodeId, false);
    if (link != null && message instanceof PeerMessage.Consensus envelope && !envelope.body().isOrderedWithEntries()
        && nodeDirectory.getClusterFormat() >= FormatVersion.V3 && link.isBusy()) {
      link = findLink(nodeId, true);
    }
    if (link == null) {
      payload.forEach(ByteBuf::release);
    } else if (coalescing.isActive() && message instanceof PeerMessage.Consensus envelope
        && nodeDirectory.getClusterFormat() >= FormatVersion.V3) {
      link.sendInBatch(envelope, payload);
    } else {
      link.send(message, payload);
    }
  }

  public void close() {
    closed = true;
    dataLinks.values().forEach(PeerLink::close);
    controlLinks.values().forEach(PeerLink::close);
  }
}
