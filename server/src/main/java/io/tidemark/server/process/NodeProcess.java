package io.tidemark.server.process;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.util.internal.PlatformDependent;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.PersistentMarkerService;
import io.tidemark.server.runtime.NodeEnvironment;
import io.tidemark.server.runtime.ResourceLimits;
import io.tidemark.server.runtime.WarmUpControl;
import io.tidemark.server.security.NodeTls;
import io.tidemark.storage.marker.FileMarkerStore;
import io.tidemark.storage.marker.MappedDurabilityMarkerStore;
import io.tidemark.storage.marker.PersistentMarkerStore;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running node with its threads. It closes when the JVM shuts down, and halts the JVM after a fatal error. */
public final class NodeProcess implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
  /** A stalled disk must not keep the process alive; an unfinished stop is as safe as a crash. */
  private static final long STOP_TIMEOUT_SECONDS = 10;
  private static final long HANDOVER_TIMEOUT_SECONDS = 10;
  private static final Duration HALT_LOG_TIMEOUT = Duration.ofSeconds(2);

  private final int nodeId;
  private final Node node;
  private final Network network;
  private final StoragePools pools;
  private final ObjectStores objectStores;
  private final Thread shutdownHook = new Thread(this::shutDown, "tidemark-shutdown");
  private final CountDownLatch terminated = new CountDownLatch(1);

  private NodeProcess(int nodeId, Node node, Network network, StoragePools pools, ObjectStores objectStores) {
    this.objectStores = objectStores;
    this.nodeId = nodeId;
    this.node = node;
    this.network = network;
    this.pools = pools;
  }

  /** Prepares the empty data directory of a founding node; see {@link Node#format}. */
  public static void format(NodeConfig config) throws IOException {
    format(config, false);
  }

  /** Returns the other members of an only founder's previous cluster, if this host's marker lists any. */
  public static List<NodeInfo> listFormerPeers(NodeConfig config) {
    return PersistentMarkerService.listFormerPeers(config, createMarkerStore(config));
  }

  /**
   * Returns the other nodes of the cluster id that have run on this host, if this node is an only founder without a
   * marker. They may have joined a cluster that it has founded.
   */
  public static SortedSet<Integer> listUnverifiedPeerIds(NodeConfig config) throws IOException {
    SortedSet<Integer> nodeIds = new TreeSet<>();
    FileMarkerStore markers = createMarkerStore(config);
    if (config.nodes().size() == 1 && markers.readPersistentMarker().isEmpty()) {
      nodeIds.addAll(markers.listNodeIds());
      nodeIds.addAll(MappedDurabilityMarkerStore.listNodeIds(getWitnessDirectory(config), config.clusterId()));
      nodeIds.remove(config.nodeId());
    }
    return nodeIds;
  }

  /** Returns the former peers that an only founder will wait for. With {@code isNewCluster}, it waits for none. */
  public static List<NodeInfo> format(NodeConfig config, boolean isNewCluster) throws IOException {
    try (var pools = new StoragePools("tidemark-format", failure -> haltProcess(config, failure))) {
      return Node.format(config, pools.createContext(config, UnpooledByteBufAllocator.DEFAULT, createRandom()),
          isNewCluster ? PersistentMarkerStore.NONE : createMarkerStore(config));
    }
  }

  /** Opens the data directory, and returns once the node listens. */
  public static NodeProcess start(NodeConfig config) throws IOException {
    return start(config, WarmUpControl.NONE);
  }

  /** Like {@link #start(NodeConfig)}, for a node that has its JVM to itself and so decides on its warm-up. */
  public static NodeProcess start(NodeConfig config, WarmUpControl warmUp) throws IOException {
    return start(config, warmUp, FormatVersion.CURRENT);
  }

  /** Starts a node that reports {@code maxFormatVersion}, so that the cluster does not raise its format above it. */
  public static NodeProcess start(NodeConfig config, WarmUpControl warmUp, int maxFormatVersion) throws IOException {
    String threadNamePrefix = "node-" + config.nodeId();
    Consumer<Throwable> onFatalError = failure -> haltProcess(config, failure);
    Credentials credentials = NodeTls.loadCredentials(config);
    Network network = NettyNetwork.create(threadNamePrefix, config.eventLoopCount()).withCredentials(credentials);
    var pools = new StoragePools(threadNamePrefix, onFatalError);
    var objectStores = new ObjectStores(config.archive().s3());
    try {
      var environment = new NodeEnvironment(network,
          pools.createContext(config, network.getAllocator(), createRandom()),
          logId -> MappedDurabilityMarkerStore.open(getWitnessDirectory(config), config.clusterId(), config.nodeId(),
              logId),
          createRandom(), onFatalError, _ -> {}, warmUp, NodeEnvironment.COMPUTE_POOL, maxFormatVersion,
          readResourceLimits(), createMarkerStore(config),
          uri -> objectStores.openStore(uri, config.archive().findRoot(uri)), pools::findAsyncWriter, _ -> {});
      var process = new NodeProcess(config.nodeId(), Node.start(config, environment), network, pools, objectStores);
      pools.startPacedDeletion();
      process.node.startHistory();
      Runtime.getRuntime().addShutdownHook(process.shutdownHook);
      return process;
    } catch (IOException | RuntimeException e) {
      network.close();
      pools.close();
      throw e;
    }
  }

  /** Deletes this host's durability markers and markers of a cluster whose nodes are all stopped. */
  public static void deleteDurabilityMarkers(NodeConfig config) throws IOException {
    MappedDurabilityMarkerStore.deleteCluster(getWitnessDirectory(config), config.clusterId());
    createMarkerStore(config).deleteCluster();
  }

  public Node getNode() {
    return node;
  }

  /** Blocks until the node has stopped. */
  public void awaitTermination() throws InterruptedException {
    terminated.await();
  }

  /** Hands over the node's leaderships and then stops it, which sends its readers to other replicas. */
  public synchronized void shutDown() {
    if (terminated.getCount() == 0) {
      return;
    }
    LOGGER.info("node {} is shutting down and hands over its leaderships", nodeId);
    try {
      int ledCount = node.transferLeaderships().orTimeout(HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      if (ledCount > 0) {
        LOGGER.info("node {} found no successor for {} logs, whose other voters are down or behind", nodeId, ledCount);
      }
    } catch (CompletionException _) {
      LOGGER.warn("node {} still leads logs after {}s; they will hold elections. Use 'tidemark node drain' before "
          + "stopping a node", nodeId, HANDOVER_TIMEOUT_SECONDS);
    } finally {
      stopNode();
    }
  }

  /** Stops the node without a handover, and releases its port and its data directory. */
  @Override
  public void close() {
    stopNode();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException e) {
      LOGGER.debug("The JVM is already shutting down", e);
    }
  }

  private synchronized void stopNode() {
    if (terminated.getCount() == 0) {
      return;
    }
    try {
      node.stop().orTimeout(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
      LOGGER.info("node {} stopped", nodeId);
    } catch (CompletionException e) {
      LOGGER.warn("node {} did not stop cleanly within {}s: {}", nodeId, STOP_TIMEOUT_SECONDS,
          String.valueOf(e.getCause()));
    } finally {
      network.close();
      pools.close();
      objectStores.close();
      terminated.countDown();
    }
  }

  static ResourceLimits readResourceLimits() {
    long descriptorCount = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() > 0 ? system.getMaxFileDescriptorCount() : Long.MAX_VALUE;
    return new ResourceLimits(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory(), descriptorCount);
  }

  private static Path getWitnessDirectory(NodeConfig config) {
    return config.witnessDirectory().orElseGet(MappedDurabilityMarkerStore::getDefaultDirectory);
  }

  private static FileMarkerStore createMarkerStore(NodeConfig config) {
    return new FileMarkerStore(config.markerDirectory(), config.clusterId(), config.nodeId());
  }

  static RandomGenerator createRandom() {
    return new SplittableRandom(new SecureRandom().nextLong());
  }

  /** Skips the shutdown hooks: after a failed flush or a violated invariant, nothing more may be written or sent. */
  private static void haltProcess(NodeConfig config, Throwable failure) {
    try {
      // Blocked log output must not keep the process alive.
      Thread.ofPlatform()
          .start(() -> LOGGER.error("node {} halts after a fatal error; remove the cause and start it again",
              config.nodeId(), failure))
          .join(HALT_LOG_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
