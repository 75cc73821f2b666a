package io.tidemark.bench.cluster;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSetting;
import io.tidemark.server.process.NodeProcess;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A directory with one subdirectory per node. All state is in files, so that any process can open the cluster, and the
 * nodes outlive the process that started them. The system property {@code tidemark.home} locates the launcher.
 */
public final class LocalCluster {
  /** Written last during creation: a directory that has it is never formatted again. */
  private static final String CLUSTER_FILE = "cluster.properties";
  private static final String NODE_COUNT_KEY = "node-count";
  private static final String DATA_DIRECTORY = "data";
  static final double DEFAULT_FREE_SPACE_FRACTION = 0.8;

  private final Path directory;
  private final List<LocalNode> nodes;

  private LocalCluster(Path directory, int nodeCount) throws IOException {
    this.directory = directory.toRealPath();
    this.nodes = IntStream.rangeClosed(1, nodeCount)
        .mapToObj(nodeId -> new LocalNode(nodeId, getNodeDirectory(this.directory, nodeId))).toList();
  }

  /** Returns whether {@code directory} holds a cluster. */
  public static boolean exists(Path directory) {
    return Files.isRegularFile(directory.resolve(CLUSTER_FILE));
  }

  /** Writes the configuration of a new cluster and formats its nodes, without starting them. */
  public static LocalCluster create(Path directory, ClusterOptions options) throws IOException {
    return create(directory, options, Footprint.chooseDefault(options.nodeCount()));
  }

  /** Like the other {@code create}, with a given footprint. */
  public static LocalCluster create(Path directory, ClusterOptions options, Footprint footprint) throws IOException {
    List<Map<String, String>> settingsByNode = generateSettings(options);
    for (NodeInfo node : options.listNodes()) {
      Path nodeDirectory = getNodeDirectory(directory, node.nodeId());
      if (Files.exists(nodeDirectory.resolve(LocalNode.CONFIG_FILE))) {
        throw new IOException("cannot create a cluster in " + directory + ": " + nodeDirectory + " belongs to an "
            + "earlier cluster; delete it if its data is not needed, or choose another directory");
      }
      // Invalid settings and occupied ports must leave nothing behind, so that the corrected command succeeds.
      NodeProbe.requireFreePorts(NodeConfig.parse(settingsByNode.get(node.nodeId() - 1)));
    }
    var cluster = new LocalCluster(Files.createDirectories(directory), options.nodeCount());
    cluster.divideFreeSpace(settingsByNode);
    if (options.tls()) {
      LocalCertificates.createCertificates(directory, settingsByNode);
    }
    for (LocalNode node : cluster.nodes) {
      footprint.configureNode(node, settingsByNode.get(node.getNodeId() - 1));
      NodeProcess.format(node.loadConfig());
    }
    Files.writeString(directory.resolve(CLUSTER_FILE), NODE_COUNT_KEY + "=" + options.nodeCount() + "\n");
    cluster.setProxyCount(options.readProxyCount());
    return cluster;
  }

  /** Opens a cluster that {@link #create} made, whether or not its nodes run. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!exists(directory)) {
      throw new IOException(directory + " holds no local cluster (" + CLUSTER_FILE + " is missing); create one with "
          + "'tidemark cluster start --directory " + directory + "'");
    }
    var properties = new Properties();
    properties.load(new StringReader(Files.readString(directory.resolve(CLUSTER_FILE))));
    String nodeCount = properties.getProperty(NODE_COUNT_KEY, "").strip();
    if (!nodeCount.matches("[1-9]\\d{0,3}")) {
      throw new IOException(
          directory.resolve(CLUSTER_FILE) + " has an invalid " + NODE_COUNT_KEY + "=" + Names.quote(nodeCount));
    }
    return new LocalCluster(directory, Integer.parseInt(nodeCount));
  }

  public Path getDirectory() {
    return directory;
  }

  /** Returns the nodes in the order of their ids, which start at 1. */
  public List<LocalNode> getNodes() {
    return nodes;
  }

  /** Returns the read proxies, whether or not they run. */
  public List<LocalProxy> getProxies() {
    return LocalProxy.listProxies(directory);
  }

  /** Configures further read proxies for the next {@link #start}, or kills and removes the last ones. */
  public void setProxyCount(int count) throws IOException {
    while (getProxies().size() < count) {
      LocalProxy.createNextProxy(this);
    }
    while (getProxies().size() > count) {
      LocalProxy proxy = getProxies().getLast();
      proxy.kill();
      deleteRecursively(proxy.getConfigFile().resolveSibling(""));
    }
  }

  /** Returns a node, or throws {@link IllegalArgumentException}. */
  public LocalNode getNode(int nodeId) {
    if (nodeId < 1 || nodeId > nodes.size()) {
      throw new IllegalArgumentException(
          "node " + nodeId + " does not exist: the cluster in " + directory + " has nodes 1 to " + nodes.size());
    }
    return nodes.get(nodeId - 1);
  }

  /** Returns the nodes' addresses as {@code HOST:PORT,...}. */
  public String getBootstrap() throws IOException {
    List<NodeInfo> members = new ArrayList<>(getNode(1).loadConfig().nodes());
    while (members.size() < nodes.size()) {
      members.add(getNode(members.size() + 1).loadConfig().getOwnNode());
    }
    return members.stream().map(node -> node.address().toString()).collect(Collectors.joining(","));
  }

  /** Returns the TLS files of the user who has every right; empty unless the cluster was created with TLS. */
  public Optional<TlsFiles> findAdminFiles() throws IOException {
    TlsFiles files = LocalCertificates.getAdminFiles(directory);
    return getNode(1).loadConfig().security().tlsFiles().filter(own -> own.caFile().equals(files.caFile()))
        .map(_ -> files);
  }

  /** Returns the credentials with which a client has every right. */
  public Credentials loadAdminCredentials() throws IOException {
    Optional<TlsFiles> files = findAdminFiles();
    return files.isEmpty()
        ? Credentials.NONE
        : new Credentials(Optional.of(TlsContext.loadForClient(files.get())), "", Optional.empty());
  }

  /** Returns the status of each node. */
  public List<NodeStatus> getStatus() throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (LocalNode node : nodes) {
      statuses.add(node.getStatus());
    }
    return statuses;
  }

  /**
   * Starts the nodes that do not run, and returns once every node can list the logs. On failure, stops the nodes that
   * this call started, unless they all listen.
   */
  public void start(Duration timeout) throws IOException {
    NodeStartup.startNodes(nodes, new NodeRequest.ListLogs(0, 1, 0), timeout);
    LocalProxy.startProxies(getProxies(), timeout);
  }

  /** Stops all nodes and proxies, and returns once they have exited. */
  public void stop() throws IOException {
    NodeShutdown.stopNodes(getProxies());
    NodeShutdown.stopNodes(nodes);
  }

  /** Kills all nodes and deletes their files, durability markers included. Other files in the directory remain. */
  public void destroy() throws IOException {
    boolean hasCertificates = findAdminFiles().isPresent();
    setProxyCount(0);
    for (LocalNode node : nodes) {
      node.kill();
    }
    for (LocalNode node : nodes) {
      NodeProcess.deleteDurabilityMarkers(node.loadConfig());
      deleteRecursively(getNodeDirectory(directory, node.getNodeId()));
    }
    if (hasCertificates) {
      deleteRecursively(directory.resolve(LocalCertificates.DIRECTORY_NAME));
    }
    Files.delete(directory.resolve(CLUSTER_FILE));
    try (Stream<Path> remainingFiles = Files.list(directory)) {
      if (remainingFiles.findAny().isEmpty()) {
        Files.delete(directory);
      }
    }
  }

  /** Returns the first port after those of all nodes and proxies. */
  int findNextPort() throws IOException {
    int lastPort = nodes.getLast().loadConfig().getOwnNode().address().port();
    for (LocalProxy proxy : getProxies()) {
      lastPort = Math.max(lastPort, proxy.loadConfig().address().port());
    }
    return lastPort + ClusterOptions.PORTS_PER_NODE;
  }

  /** Writes the configuration of one more node, and counts it in the cluster's file. */
  LocalNode createNextNode(Map<String, String> settings) throws IOException {
    int nodeId = nodes.size() + 1;
    LocalNode node = new LocalNode(nodeId, Files.createDirectory(getNodeDirectory(directory, nodeId)));
    ConfigFile.writeSettings(node.getConfigFile(), settings);
    Files.writeString(directory.resolve(CLUSTER_FILE), NODE_COUNT_KEY + "=" + nodeId + "\n");
    return node;
  }

  /** Without a capacity each node would plan with its whole file system, and together they would overfill it. */
  private void divideFreeSpace(List<Map<String, String>> settingsByNode) throws IOException {
    List<FileStore> fileStores = new ArrayList<>();
    for (LocalNode node : nodes) {
      // A data directory that already exists may be a mount point.
      Path dataDirectory = getNodeDirectory(directory, node.getNodeId()).resolve(DATA_DIRECTORY);
      fileStores.add(Files.getFileStore(Files.exists(dataDirectory) ? dataDirectory : directory));
    }
    for (int index = 0; index < nodes.size(); index++) {
      FileStore fileStore = fileStores.get(index);
      long shareBytes = fileStore.getUsableSpace() / Collections.frequency(fileStores, fileStore);
      long capacityMebibytes = Math.max(1, (long) (shareBytes * DEFAULT_FREE_SPACE_FRACTION) >> 20);
      settingsByNode.get(index).putIfAbsent(NodeSetting.DISK_CAPACITY.getKey(), capacityMebibytes + "MiB");
    }
  }

  private static List<Map<String, String>> generateSettings(ClusterOptions options) {
    String clusterId = "local-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong());
    List<NodeInfo> members = options.listNodes();
    String memberList = members.stream().map(node -> node.nodeId() + "@" + node.rack() + "@" + node.address())
        .collect(Collectors.joining(","));
    return members.stream().map(node -> {
      Map<String, String> settings = new HashMap<>(options.settings());
      settings.put(NodeSetting.CLUSTER_ID.getKey(), clusterId);
      settings.put(NodeSetting.NODE_ID.getKey(), Integer.toString(node.nodeId()));
      settings.put(NodeSetting.NODES.getKey(), memberList);
      settings.putIfAbsent(NodeSetting.HTTP_ADDRESS.getKey(),
          new Address(node.address().host(), node.address().port() + ClusterOptions.PORTS_PER_NODE - 1).toString());
      settings.putIfAbsent(NodeSetting.KAFKA_ADDRESS.getKey(),
          new Address(node.address().host(), node.address().port() + 1).toString());
      settings.put(NodeSetting.DATA_DIRECTORY.getKey(), DATA_DIRECTORY);
      return settings;
    }).toList();
  }

  private static Path getNodeDirectory(Path directory, int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  private static void deleteRecursively(Path root) throws IOException {
    if (Files.exists(root, LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
