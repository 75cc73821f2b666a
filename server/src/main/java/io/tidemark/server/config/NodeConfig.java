package io.tidemark.server.config;

import io.tidemark.core.consensus.RelayMode;
import io.tidemark.core.consensus.Timeouts;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.storage.shared.SharedFlushOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The settings of one node. {@link #parse} and {@link #load} validate them.
 *
 * @param ownNode what this node advertises to the cluster
 * @param nodes the members that founded the cluster; empty on a node that joins through {@code seeds}
 * @param seeds the addresses of members through which a new node joins
 * @param kafkaListenAddress present if the node serves the Kafka protocol
 * @param peerAddresses by node id, the addresses that this node dials instead of the advertised ones
 * @param witnessDirectory where the durability marker files are; if absent, in the host's default directory
 * @param markerDirectory where the marker file is; if absent, in the host's default directory
 * @param diskCapacityBytes the space that the node's logs may use, or 0 to take it from the file system
 * @param leaderStallTimeout how long a leader's disk may stall before it transfers leadership
 * @param tailCacheBytes memory for recent entries, which tail readers and followers share
 * @param maxUnflushedBytes memory for entries that wait for the disk
 * @param sharedSegmentBytes the space that shared segments may take while the logs leave three times as much unused
 * @param trustDisksAfter how long a log without a quorum waits before it trusts unproven disks; if absent, forever
 * @param httpListenAddress present if the node serves HTTP
 * @param insecure whether the node may listen on a non-loopback address without TLS
 */
public record NodeConfig(String clusterId, int nodeId, NodeInfo ownNode, List<NodeInfo> nodes, List<Address> seeds,
    Address listenAddress, Optional<Address> kafkaListenAddress,
    Map<Integer, Address> peerAddresses, Path dataDirectory, Optional<Path> witnessDirectory,
    Optional<Path> markerDirectory, long diskCapacityBytes,
    int eventLoopCount, Duration heartbeatInterval, Duration electionTimeout, Duration leaderStallTimeout,
    long tailCacheBytes, long maxUnflushedBytes, long catchUpBytesPerSecond, boolean limitReaders,
    long scrubBytesPerSecond, boolean directIo, boolean asyncWrites, boolean reuseSegments,
    SharedFlushOptions.Mode sharedFlush, long sharedSegmentBytes, RelayMode rackRelay, CoalescingMode coalescing,
    boolean busyPolling,
    ControllerConfig controller, ArchiveConfig archive, Optional<Duration> trustDisksAfter,
    Optional<Address> httpListenAddress,
    boolean insecure, SecurityConfig security) {
  private static final long MAX_RESERVED_SHARED_BYTES = 256 << 20;

  /**
   * Parses settings. Letter case of keys and surrounding spaces do not matter, and relative paths resolve against the
   * working directory.
   *
   * @throws IllegalArgumentException if a key is unknown, repeated or missing, or a value is invalid
   */
  public static NodeConfig parse(Map<String, String> settings) {
    return NodeConfigParser.parse(settings, Path.of(""));
  }

  /**
   * Reads a properties file in UTF-8. Relative paths resolve against the directory of the file.
   *
   * @throws IllegalArgumentException as {@link #parse} does, with the path of the file in the message
   */
  public static NodeConfig load(Path file) throws IOException {
    return load(file, Map.of());
  }

  /** Reads a properties file, and replaces some of its values with {@code overrides}. */
  public static NodeConfig load(Path file, Map<String, String> overrides) throws IOException {
    try {
      Map<String, String> settings = ConfigFile.readSettings(file);
      overrides.forEach((key, value) -> settings.put(NodeSetting.findByKey(key).getKey(), value));
      return NodeConfigParser.parse(settings, file.toAbsolutePath().resolveSibling(""));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the addresses that the node binds. */
  public List<Address> listListenAddresses() {
    return Stream.of(Optional.of(listenAddress), httpListenAddress, kafkaListenAddress).flatMap(Optional::stream)
        .toList();
  }

  /**
   * Checks the address of any listener of this node.
   *
   * @throws IllegalArgumentException if other hosts could reach it without TLS, unless {@link #insecure} allows that
   */
  public void checkListenAddress(Address address) {
    checkListenAddress(address, insecure, security);
  }

  static void checkListenAddress(Address address, boolean insecure, SecurityConfig security) {
    if (!insecure && security.tlsFiles().isEmpty() && !isLoopback(address.host())) {
      throw new IllegalArgumentException("listen address " + address + " is not a loopback address, so it requires "
          + "TLS: set tls-ca-file, tls-certificate-file and tls-key-file ('tidemark certificate init' creates them); "
          + "in a trusted network, set insecure=true or pass --insecure");
    }
  }

  /** Returns what this node advertises to the cluster. */
  public NodeInfo getOwnNode() {
    return ownNode;
  }

  public Timeouts getTimeouts() {
    return new Timeouts(heartbeatInterval, electionTimeout, leaderStallTimeout);
  }

  /** Returns the address at which this node reaches {@code peer}. */
  public Address getDialAddress(NodeInfo peer) {
    return peerAddresses.getOrDefault(peer.nodeId(), peer.address());
  }

  /** Returns the options of the shared segments. Compaction buffers several, so they follow the cache. */
  public SharedFlushOptions getSharedFlushOptions() {
    var options = new SharedFlushOptions(sharedFlush, Math.min(2 * tailCacheBytes, MAX_RESERVED_SHARED_BYTES),
        sharedSegmentBytes);
    return diskCapacityBytes > 0 ? options.limitToDisk(diskCapacityBytes) : options;
  }

  /** Returns whether this node founds a cluster alone, which nodes on other hosts can join. */
  public boolean isReachableOnlyFounder() {
    return nodes.size() == 1 && !isLoopback(getOwnNode().address().host());
  }

  /** Host names other than localhost are not resolved: the answer could change before the node binds its socket. */
  private static boolean isLoopback(String host) {
    try {
      return host.equalsIgnoreCase("localhost") || InetAddress.ofLiteral(host).isLoopbackAddress();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
