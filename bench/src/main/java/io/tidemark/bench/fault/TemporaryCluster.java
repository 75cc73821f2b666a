package io.tidemark.bench.fault;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.cluster.NodeStatus;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A local cluster in a new directory, ready for faults. Closing it or ending the JVM removes it, unless it is kept. */
public final class TemporaryCluster implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TemporaryCluster.class);
  private static final Path EPHEMERAL_RANGE_FILE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
  private static final int FIRST_UNPRIVILEGED_PORT = 1_024;
  private static final int CANDIDATE_PORT_COUNT = 2_768;
  private static final int MAX_PORT_ATTEMPTS = 1_000;
  private static final Set<DatagramSocket> RESERVATIONS = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final ExitAction removal = new ExitAction(this::remove);
  private @Nullable LocalCluster cluster;
  private @Nullable PeerProxies proxies;
  private @Nullable FaultInjector faults;
  private @Nullable FlushStallShim shim;
  private boolean removed;

  /** Creates the directory under {@code parentDirectory}. Call {@link #start} next. */
  public TemporaryCluster(Path parentDirectory) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "tidemark-").toRealPath();
    removal.register();
  }

  /** Returns a directory that is on a disk on most systems; {@code /tmp} is often in memory, where flushes are free. */
  public static Path getDefaultParentDirectory() {
    Path onDisk = Path.of("/var/tmp");
    return Files.isWritable(onDisk) ? onDisk : Path.of(System.getProperty("java.io.tmpdir"));
  }

  /**
   * Returns a base port from which the ports of {@code nodeCount} nodes are free now. No process gets one of them from
   * this method again while this one runs, even when a node is down.
   */
  public static int findFreeBasePort(int nodeCount) throws IOException {
    int portCount = nodeCount * ClusterOptions.PORTS_PER_NODE;
    // Below the ephemeral range, so that no outgoing connection takes the port of a killed node.
    int firstPort = Math.max(readFirstEphemeralPort() - CANDIDATE_PORT_COUNT, FIRST_UNPRIVILEGED_PORT);
    int lastPort = firstPort + CANDIDATE_PORT_COUNT - 1;
    for (int attempt = 0; attempt < MAX_PORT_ATTEMPTS && firstPort + portCount < lastPort; attempt++) {
      int basePort = ThreadLocalRandom.current().nextInt(firstPort, lastPort - portCount);
      if (reservePorts(basePort, portCount)) {
        return basePort;
      }
    }
    throw new IOException("found no " + portCount + " consecutive free ports in [" + firstPort + ", " + lastPort
        + "]; choose them with --base-port");
  }

  /** Prepares {@link FaultInjector#stallFlushes}. Call it before {@link #start}. */
  public synchronized void enableFlushStalls(int nodeCount) throws IOException, InterruptedException {
    shim = FlushStallShim.build(directory, nodeCount);
  }

  /** Formats and starts the nodes. With {@code partitions}, they reach each other through proxies in this process. */
  public synchronized void start(ClusterOptions options, boolean partitions, Duration timeout) throws IOException {
    if (removed) {
      throw new IOException("the cluster in " + directory + " was removed");
    }
    LocalCluster created = LocalCluster.create(directory, options);
    cluster = created;
    if (partitions) {
      List<NodeStatus> statuses = created.getStatus();
      proxies = new PeerProxies(options.nodeCount(), nodeId -> statuses.get(nodeId - 1).address());
    }
    for (LocalNode node : created.getNodes()) {
      if (proxies != null) {
        node.updateSettings(Map.of(NodeSetting.PEER_ADDRESSES.getKey(),
            proxies.getPeerAddresses(node.getNodeId()).entrySet().stream()
                .map(peer -> peer.getKey() + "@" + peer.getValue()).collect(Collectors.joining(","))));
      }
      node.setEnvironment(shim == null ? Map.of() : shim.getEnvironment());
    }
    created.start(timeout);
    faults = new FaultInjector(created, shim, proxies, timeout);
  }

  /** Returns the URI of a directory for archives, which is removed with the cluster. */
  public String getArchiveUri() {
    return directory.resolve("archive").toUri().toString();
  }

  public synchronized LocalCluster getCluster() {
    return Objects.requireNonNull(cluster, "the cluster has not been started");
  }

  public synchronized FaultInjector getFaults() {
    return Objects.requireNonNull(faults, "the cluster has not been started");
  }

  /** Leaves the nodes running and their files in place. Nodes behind proxies lose contact when this process ends. */
  public void keep() {
    removal.cancel();
  }

  @Override
  public void close() {
    removal.close();
  }

  private synchronized void remove() {
    removed = true;
    try {
      if (faults != null) {
        faults.disable();
      }
      if (cluster != null) {
        cluster.destroy();
      }
      if (proxies != null) {
        proxies.close();
      }
      DirectoryTrees.delete(directory);
    } catch (IOException e) {
      LOGGER.warn("Cannot remove the cluster in {}; run 'tidemark cluster stop' and delete it", directory, e);
    }
  }

  private static int readFirstEphemeralPort() throws IOException {
    return Files.isReadable(EPHEMERAL_RANGE_FILE)
        ? Integer.parseInt(Files.readAllLines(EPHEMERAL_RANGE_FILE).getFirst().replaceFirst("\\s.*", ""))
        : DEFAULT_FIRST_EPHEMERAL_PORT;
  }

  /** A reservation is a UDP socket with the port's number, which the kernel releases when the process ends. */
  private static boolean reservePorts(int basePort, int portCount) {
    List<DatagramSocket> sockets = new ArrayList<>();
    try {
      for (int port = basePort; port < basePort + portCount; port++) {
        sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      return IntStream.range(basePort, basePort + portCount).allMatch(TemporaryCluster::isPortFree)
          && RESERVATIONS.addAll(sockets);
    } catch (SocketException _) {
      return false;
    } finally {
      sockets.stream().filter(socket -> !RESERVATIONS.contains(socket)).forEach(DatagramSocket::close);
    }
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
