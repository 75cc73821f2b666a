package io.tidemark.server.loop;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ClusterPin;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.cluster.ClusterClock;
import io.tidemark.server.cluster.NodeDirectory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.metrics.Meters;
import io.tidemark.server.peer.PeerLinks;
import io.tidemark.server.runtime.CampaignLimiter;
import io.tidemark.server.runtime.CoalescingPolicy;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.RoundScheduler;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** One event loop with its outgoing connections. Used only on that loop. */
public final class EventLoopContext {
  /** Begins the actor of every command that a node issues itself. */
  public static final String NODE_ACTOR_PREFIX = "node:";

  private final NodeConfig config;
  private final Network network;
  private final NodeDirectory nodeDirectory;
  private final EventLoop eventLoop;
  private final SplittableRandom random;
  private final AsyncClient client;
  private final CoalescingPolicy coalescing;
  private final RoundScheduler roundScheduler;
  private final CampaignLimiter campaignLimiter;
  private final Meters meters = new Meters();
  private final PeerLinks peerLinks;
  private long replicaTurnCount;

  EventLoopContext(NodeConfig config, NodeEnvironment environment, NodeDirectory nodeDirectory, ClusterClock clock,
      CoalescingPolicy coalescing, int eventLoopIndex) {
    this(config, environment.network(), nodeDirectory, clock, coalescing,
        environment.network().getEventLoops().get(eventLoopIndex),
        eventLoopIndex, environment.random().nextLong());
  }

  private EventLoopContext(NodeConfig config, Network network, NodeDirectory nodeDirectory, ClusterClock clock,
      CoalescingPolicy coalescing, EventLoop eventLoop, int eventLoopIndex, long seed) {
    this.config = config;
    this.network = network;
    this.nodeDirectory = nodeDirectory;
    this.eventLoop = eventLoop;
    this.coalescing = coalescing;
    roundScheduler = new RoundScheduler(eventLoop, coalescing);
    campaignLimiter = new CampaignLimiter(eventLoop::getNanoTime, config.getTimeouts().getElectionTimeoutNanos());
    random = new SplittableRandom(seed);
    ClientOptions options = ClientOptions.builder().rack(config.getOwnNode().rack()).useProxies(false)
        .actor(NODE_ACTOR_PREFIX + config.nodeId()).build();
    client = new AsyncClient(network, eventLoop, List.of(config.getOwnNode().address()), options, random.split(),
        config::getDialAddress, new ClusterPin(config.clusterId(), nodeDirectory.getIdentity()::getUuid));
    peerLinks = new PeerLinks(config, network, nodeDirectory, clock, eventLoopIndex, coalescing);
  }

  /**
   * Returns the context of a new event loop that runs no replica, and so must not use {@link #peerLinks}. The caller
   * closes its client.
   */
  public EventLoopContext createPrivateContext(ClusterClock clock) {
    return new EventLoopContext(config, network, nodeDirectory, clock, coalescing, network.addPrivateEventLoop(), 0,
        random.nextLong());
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

  public SplittableRandom random() {
    return random;
  }

  public CampaignLimiter getCampaignLimiter() {
    return campaignLimiter;
  }

  public RoundScheduler getRoundScheduler() {
    return roundScheduler;
  }

  /** Returns the policy that all event loops of the node share. */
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

  public PeerLinks peerLinks() {
    return peerLinks;
  }
}
