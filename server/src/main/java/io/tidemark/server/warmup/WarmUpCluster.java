package io.tidemark.server.warmup;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.log.EmptyDurabilityMarkerStore;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.marker.PersistentMarkerStore;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.MDC;

/**
 * Nodes that share one thread. They have no socket, file or durability marker, so they cannot affect a real cluster.
 */
final class WarmUpCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;
  /** The log configuration drops the events of a thread whose diagnostic context maps this key to {@code true}. */
  private static final String LOG_CONTEXT_KEY = "warm-up";
  private static final long DISK_CAPACITY_BYTES = 64 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Network threadOwner = NettyNetwork.create("warm-up", 1);
  private final EventLoop eventLoop = threadOwner.getEventLoops().getFirst();
  private final Network network = new MemoryNetwork(eventLoop, threadOwner.getAllocator());
  private final List<Node> nodes = new ArrayList<>();
  private final CompletableFuture<Void> fatalError = new CompletableFuture<>();

  void startNodes() {
    eventLoop.execute(() -> MDC.put(LOG_CONTEXT_KEY, "true"));
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      NodeConfig config = createConfig(nodeId);
      nodes.add(awaitResult(CompletableFuture.supplyAsync(() -> startNode(config), eventLoop)));
    }
  }

  TidemarkClient createClient() {
    return TidemarkClient.connect(formatAddress(1),
        ClientOptions.builder().network(network).requestTimeout(TIMEOUT).appendTimeout(TIMEOUT).build());
  }

  /** Runs the handover with which a node's shutdown begins. */
  void transferLeaderships(int nodeId) {
    awaitResult(nodes.get(nodeId - 1).transferLeaderships());
  }

  /** Stops the last node without a handover, so that its peers run the code that follows a crash. */
  void stopLastNode() {
    stopNode(nodes.removeLast());
  }

  private void stopNode(Node node) {
    awaitResult(CompletableFuture.supplyAsync(node::stop, eventLoop).thenCompose(stopped -> stopped));
  }

  /** Stops the nodes and the thread, and throws the first fatal error of a node, if there was one. */
  @Override
  public void close() {
    try {
      nodes.forEach(this::stopNode);
    } finally {
      threadOwner.close();
    }
    fatalError.getNow(null);
  }

  private Node startNode(NodeConfig config) {
    var random = new SplittableRandom(config.nodeId());
    var storage = new StorageContext(new MemoryFileSystem(DISK_CAPACITY_BYTES), eventLoop, eventLoop, eventLoop,
        network.getAllocator(), random.split());
    try {
      Node.format(config, storage, PersistentMarkerStore.NONE);
      return Node.start(config,
          new NodeEnvironment(network, storage, _ -> new EmptyDurabilityMarkerStore(), random,
              fatalError::completeExceptionally));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static NodeConfig createConfig(int nodeId) {
    String members = IntStream.rangeClosed(1, NODE_COUNT).mapToObj(id -> id + "@rack-" + id + "@" + formatAddress(id))
        .collect(Collectors.joining(","));
    return NodeConfig.parse(Map.of("cluster-id", "warm-up", "node-id", Integer.toString(nodeId), "nodes", members,
        "data-directory", "/warm-up", "election-timeout", "2s"));
  }

  /** The address is only a key in the {@link MemoryNetwork}. */
  private static String formatAddress(int nodeId) {
    return "localhost:" + nodeId;
  }

  private static <T> T awaitResult(CompletableFuture<T> result) {
    return result.orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS).join();
  }
}
