package io.tidemark.server.process;

import io.tidemark.client.TidemarkClient;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.storage.marker.MappedDurabilityMarkerStore;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The only node of a cluster, in this process, with real files and sockets. A fatal error is recorded. */
final class TestNode implements AutoCloseable {
  private final NodeConfig config;
  private final CompletableFuture<Throwable> fatalError = new CompletableFuture<>();
  private final Network network = NettyNetwork.create("test-node", 2);
  private final StoragePools pools = new StoragePools("test-node", fatalError::complete);
  private final Node node;

  TestNode(NodeConfig config) throws IOException {
    this.config = config;
    Path witnessDirectory = config.witnessDirectory().orElseThrow();
    node = Node.start(config,
        new NodeEnvironment(network, pools.createContext(config, network.getAllocator(), new SplittableRandom()),
            logId -> MappedDurabilityMarkerStore.open(witnessDirectory, config.clusterId(), config.nodeId(), logId),
            new SplittableRandom(), fatalError::complete));
  }

  /** Formats a cluster of one node, whose data and durability markers are under {@code directory}. */
  static NodeConfig formatCluster(Path directory) throws IOException {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      port = socket.getLocalPort();
    }
    NodeConfig config = NodeConfig.parse(Map.of("cluster-id", "test", "node-id", "1", "nodes", "1@a@127.0.0.1:" + port,
        "data-directory", directory.resolve("data").toString(), "witness-directory",
        directory.resolve("witness").toString(), "disk-capacity", "512MiB"));
    NodeProcess.format(config);
    return config;
  }

  TidemarkClient connectClient() {
    return TidemarkClient.connect(config.listenAddress().toString());
  }

  CompletableFuture<Throwable> getFatalError() {
    return fatalError;
  }

  /** Reports a fatal error, which a real process would have halted on. */
  @Override
  public void close() {
    try {
      if (fatalError.isDone()) {
        throw new AssertionError("the node had a fatal error", fatalError.join());
      }
      node.stop().orTimeout(30, TimeUnit.SECONDS).join();
    } finally {
      network.close();
      pools.close();
    }
  }
}
