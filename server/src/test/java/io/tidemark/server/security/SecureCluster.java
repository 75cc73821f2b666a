package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.process.NodeProcess;
import io.tidemark.server.runtime.WarmUpControl;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;

/** Nodes with TLS in this process, on real files and loopback sockets. The user {@code admin} has every right. */
final class SecureCluster implements AutoCloseable {
  static final String CLUSTER_ID = "secure";
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final Duration VALIDITY = Duration.ofDays(1);

  final Path tlsDirectory;
  final CertificateAuthority authority;
  final TidemarkClient admin;
  private final List<NodeConfig> configs = new ArrayList<>();
  private final Map<Integer, NodeProcess> runningNodes = new HashMap<>();
  private final List<TidemarkClient> clients = new ArrayList<>();
  private final Network network = NettyNetwork.create("secure-test", 1);
  private int maxFormatVersion;

  SecureCluster(Path directory, int nodeCount, Map<String, String> extraSettings) throws IOException {
    this(directory, nodeCount, extraSettings, FormatVersion.CURRENT);
  }

  SecureCluster(Path directory, int nodeCount, Map<String, String> extraSettings, int maxFormatVersion)
      throws IOException {
    this.maxFormatVersion = maxFormatVersion;
    tlsDirectory = directory.resolve("tls");
    authority = CertificateAuthority.create(tlsDirectory, CLUSTER_ID);
    List<String> members = new ArrayList<>();
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
        members.add(nodeId + "@rack-" + nodeId + "@127.0.0.1:" + socket.getLocalPort());
      }
    }
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      TlsFiles files = authority.issueNodeCertificate(nodeId, List.of("127.0.0.1"), VALIDITY);
      Map<String, String> settings = new HashMap<>(extraSettings);
      settings.putAll(Map.of("cluster-id", CLUSTER_ID, "node-id", "" + nodeId, "nodes", String.join(",", members),
          "data-directory", directory.resolve("data-" + nodeId).toString(), "witness-directory",
          directory.resolve("witness").toString(), "disk-capacity", "512MiB", "event-loops", "2"));
      settings.putAll(Map.of("admin-users", "admin", "tls-ca-file", files.caFile().toString(), "tls-certificate-file",
          files.certificateFile().orElseThrow().toString(), "tls-key-file", files.keyFile().orElseThrow().toString()));
      configs.add(NodeConfig.parse(settings));
      NodeProcess.format(configs.getLast());
    }
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      startNode(nodeId);
    }
    admin = connectUser("admin");
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).as("wait until " + description).isLessThan(TIMEOUT);
      Thread.sleep(10);
    }
  }

  static Credentials loadCredentials(TlsFiles files, String token) throws IOException {
    return new Credentials(Optional.of(TlsContext.loadForClient(files)), token, Optional.empty());
  }

  NodeConfig getConfig(int nodeId) {
    return configs.get(nodeId - 1);
  }

  Node getNode(int nodeId) {
    return Objects.requireNonNull(runningNodes.get(nodeId)).getNode();
  }

  void startNode(int nodeId) throws IOException {
    runningNodes.put(nodeId, NodeProcess.start(getConfig(nodeId), WarmUpControl.NONE, maxFormatVersion));
  }

  /** Applies to the nodes that start afterwards. */
  void setMaxFormatVersion(int formatVersion) {
    maxFormatVersion = formatVersion;
  }

  void stopNode(int nodeId) {
    Objects.requireNonNull(runningNodes.remove(nodeId)).close();
  }

  Credentials createUserCredentials(String user) throws IOException {
    return loadCredentials(authority.issueUserCertificate(user, VALIDITY), "");
  }

  Credentials createTokenCredentials(String token) throws IOException {
    return loadCredentials(new TlsFiles(tlsDirectory.resolve("ca.pem")), token);
  }

  TidemarkClient connectUser(String user) throws IOException {
    return connectClient(network.withCredentials(createUserCredentials(user)));
  }

  TidemarkClient connectClient(Credentials credentials) {
    return connectClient(network.withCredentials(credentials));
  }

  /** The client claims the actor {@code node:1}, which no decision record may show for it. */
  TidemarkClient connectClient(Network clientNetwork) {
    clients.add(TidemarkClient.connect(configs.stream().map(NodeConfig::listenAddress).toList(),
        ClientOptions.builder().network(clientNetwork).actor("node:1").requestTimeout(TIMEOUT).build()));
    return clients.getLast();
  }

  /** Opens a connection that sends any message, with no client library between. */
  RawConnection openConnection(int nodeId, Credentials credentials) {
    return openConnection(getConfig(nodeId).listenAddress(), credentials);
  }

  RawConnection openConnection(Address address, Credentials credentials) {
    return new RawConnection(network.withCredentials(credentials), address);
  }

  @Override
  public void close() {
    clients.forEach(TidemarkClient::close);
    network.close();
    runningNodes.values().forEach(NodeProcess::close);
  }
}
