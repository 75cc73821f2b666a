package io.tidemark.server.loop;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ClusterPin;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.Meters;
import io.tidemark.server.peer.PeerLatencies;
import io.tidemark.server.peer.PeerLink;
import io.tidemark.server.peer.PeerMonitor;
import io.tidemark.server.runtime.CatchUpBudget;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.runtime.ScrubScheduler;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One event loop with its outgoing connections. Used only on that loop. */
public final class EventLoopContext {
  /** Begins the actor of every command that a node issues itself. */
  public static final String NODE_ACTOR_PREFIX = "node:";

  private final NodeConfig config;
  private final Network network;
  private final NodeDirectory nodeDirectory;
  private final int eventLoopIndex;
  private final EventLoop eventLoop;
  private final SplittableRandom random;
  private final AsyncClient client;
  private final PeerMonitor peerMonitor;
  private final CatchUpBudget catchUpBudget;
  private final NodeResources resources;
  private final ClusterClock clock;
  private final PeerLatencies peerLatencies;
  private final ScrubScheduler scrubScheduler;
  private final CoalescingPolicy coalescing;
  private final Meters meters = new Meters();
  private final Map<Integer, PeerLink> links = new HashMap<>();
  private long replicaTurnCount;
  private boolean closed;

  /** The first loop of a node creates the services that all share; {@code earlierLoops} gives the others access. */
  public EventLoopContext(NodeConfig config, NodeEnvironment environment, NodeDirectory nodeDirectory,
      EventLoop eventLoop,
      List<EventLoopContext> earlierLoops) {
    this.config = config;
    this.nodeDirectory = nodeDirectory;
    eventLoopIndex = earlierLoops.size();
    this.eventLoop = eventLoop;
    coalescing = new CoalescingPolicy(config.coalescing(), eventLoop::setMinIterationInterval);
    network = environment.network();
    random = new SplittableRandom(environment.random().nextLong());
    ClientOptions options = ClientOptions.builder().rack(config.getOwnNode().rack())
        .actor(NODE_ACTOR_PREFIX + config.nodeId()).build();
    client = new AsyncClient(network, eventLoop, List.of(config.getOwnNode().address()), options, random.split(),
        config::getDialAddress, new ClusterPin(config.clusterId(), nodeDirectory.getIdentity()::getUuid));
    peerLatencies = new PeerLatencies(client);
    peerMonitor =
        eventLoopIndex == 0 ? new PeerMonitor(this, config.electionTimeout()) : earlierLoops.getFirst().peerMonitor;
    resources =
        eventLoopIndex == 0 ? new NodeResources(environment.limits(), eventLoop) : earlierLoops.getFirst().resources;
    clock =
        eventLoopIndex == 0 ? new ClusterClock(eventLoop::getNanoTime, eventLoop::getTimeMillis)
            : earlierLoops.getFirst().clock;
    catchUpBudget = eventLoopIndex == 0
        ? new CatchUpBudget(config.catchUpBytesPerSecond(), eventLoop.getNanoTime())
        : earlierLoops.getFirst().catchUpBudget;
    scrubScheduler = eventLoopIndex == 0 ? new ScrubScheduler(eventLoop) : earlierLoops.getFirst().scrubScheduler;
  }

  public int getNodeId() {
    return config.nodeId();
  }

  public EventLoop eventLoop() {
    return eventLoop;
  }

  /** Returns a client for requests to any node, this one included. */
  public AsyncClient client() {
    return client;
  }

  /** Asks a node, given as it advertises itself, for its description; empty unless that very node answers. */
  public CompletableFuture<Optional<StatusResponse.NodeDescription>> describeNode(NodeInfo node, Duration timeout) {
    return nodeDirectory.isQuarantined(node)
        ? CompletableFuture.supplyAsync(Optional::empty, eventLoop)
        : describeNodeDespiteQuarantine(node, timeout);
  }

  /** Like {@link #describeNode}, but also asks at an address that may belong to this cluster's original. */
  public CompletableFuture<Optional<StatusResponse.NodeDescription>> describeNodeDespiteQuarantine(NodeInfo node,
      Duration timeout) {
    return client.callNode(node.withAddress(config.getDialAddress(node)), new NodeRequest.DescribeNode(), timeout)
        .thenApply(response -> response instanceof StatusResponse.NodeDescription description
            && description.clusterId().equals(config.clusterId()) && description.node().nodeId() == node.nodeId()
                ? Optional.of(description)
                : Optional.empty());
  }

  /** Completes with whether the node has written and flushed a file within {@code timeout}. */
  public CompletableFuture<Boolean> probeDisk(int nodeId, Duration timeout) {
    return nodeDirectory.findDialedNode(nodeId)
        .map(node -> client.callNode(node, new NodeRequest.DescribeNode(true), timeout)
            .thenApply(StatusResponse.NodeDescription.class::isInstance))
        .orElseGet(() -> CompletableFuture.completedFuture(false));
  }

  /** Returns the budget that all loops of the node share. */
  public CatchUpBudget catchUpBudget() {
    return catchUpBudget;
  }

  public NodeResources resources() {
    return resources;
  }

  public ClusterClock clock() {
    return clock;
  }

  public SplittableRandom random() {
    return random;
  }

  public PeerMonitor peerMonitor() {
    return peerMonitor;
  }

  public PeerLatencies getPeerLatencies() {
    return peerLatencies;
  }

  public ScrubScheduler scrubScheduler() {
    return scrubScheduler;
  }

  public CoalescingPolicy coalescing() {
    return coalescing;
  }

  public Meters meters() {
    return meters;
  }

  public NodeDirectory nodeDirectory() {
    return nodeDirectory;
  }

  public void countReplicaTurn() {
    replicaTurnCount++;
  }

  /** Returns how often the replicas on this loop have run. While it is constant, none of them changes. */
  public long getReplicaTurnCount() {
    return replicaTurnCount;
  }

  /** Returns the link to a node, created on first use, or null if the node's address is not known yet. */
  public @Nullable PeerLink findLink(int nodeId) {
    PeerLink link = links.get(nodeId);
    if (link == null && !closed && nodeDirectory.findNode(nodeId).isPresent()) {
      link = new PeerLink(network, eventLoop, () -> nodeDirectory.findDialedNode(nodeId).map(NodeInfo::address),
          new PeerMessage.Hello(config.clusterId(), config.nodeId(), nodeId, eventLoopIndex, "",
              Optional.of(config.getOwnNode()), 0, 0),
          nodeDirectory.getIdentity(), clock);
      links.put(nodeId, link);
    }
    return link;
  }

  /** Sends a message, or drops it if the node's address is not known yet. Takes over the payload's references. */
  public void sendToPeer(int nodeId, PeerMessage message, List<ByteBuf> payload) {
    PeerLink link = findLink(nodeId);
    if (link == null) {
      payload.forEach(ByteBuf::release);
    } else {
      link.send(message, payload);
    }
  }

  /** May be called from any thread. */
  public void close() {
    client.close();
    peerMonitor.close();
    eventLoop.execute(() -> {
      closed = true;
      links.values().forEach(PeerLink::close);
    });
  }
}
