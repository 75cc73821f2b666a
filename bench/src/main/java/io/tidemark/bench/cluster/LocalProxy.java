package io.tidemark.bench.cluster;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.security.NodeTls;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One read proxy of a {@link LocalCluster}. */
public final class LocalProxy extends LocalProcess {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private LocalProxy(Path clusterDirectory, int number) {
    super("proxy", "proxy", number, clusterDirectory.resolve("proxy-" + number));
  }

  /** Reads the proxy's configuration file. */
  public ProxyConfig loadConfig() throws IOException {
    return ProxyConfig.load(getConfigFile(), Map.of());
  }

  /** Starts the proxy unless it runs, and returns once it has announced itself to a node. */
  public void start(Duration timeout) throws IOException {
    startProxies(List.of(this), timeout);
  }

  static List<LocalProxy> listProxies(Path clusterDirectory) {
    return IntStream.iterate(1, number -> number + 1).mapToObj(number -> new LocalProxy(clusterDirectory, number))
        .takeWhile(proxy -> Files.exists(proxy.getConfigFile())).toList();
  }

  /** Writes the configuration of one more proxy, in the next rack and at the next free block of ports. */
  static void createNextProxy(LocalCluster cluster) throws IOException {
    int number = cluster.getProxies().size() + 1;
    NodeConfig firstNode = cluster.getNode(1).loadConfig();
    var address = new Address(firstNode.getOwnNode().address().host(), cluster.findNextPort());
    List<String> racks = firstNode.nodes().stream().map(NodeInfo::rack).distinct().toList();
    Map<String, String> settings = new HashMap<>(Map.of("cluster-id", firstNode.clusterId(), "bootstrap",
        cluster.getBootstrap(), "address", address.toString(), "rack", racks.get((number - 1) % racks.size())));
    settings.put("kafka-address", new Address(address.host(), address.port() + 1).toString());
    settings.put("http-address",
        new Address(address.host(), address.port() + ClusterOptions.PORTS_PER_NODE - 1).toString());
    if (cluster.findAdminFiles().isPresent()) {
      LocalCertificates.addProxyCertificate(cluster.getDirectory(), Integer.toString(number), settings);
    }
    Path configFile = new LocalProxy(cluster.getDirectory(), number).getConfigFile();
    Files.createDirectories(configFile.resolveSibling(""));
    ConfigFile.writeSettings(configFile, settings);
  }

  /** Starts those that do not run, and returns once each has announced itself and answers. */
  static void startProxies(List<LocalProxy> proxies, Duration timeout) throws IOException {
    Map<LocalProxy, LaunchedCommand> commands = new HashMap<>();
    for (LocalProxy proxy : proxies) {
      proxy.launchServer().ifPresent(command -> commands.put(proxy, command));
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (LocalProxy proxy : proxies) {
      proxy.waitUntilReady(commands.get(proxy), deadlineNanos);
    }
  }

  @Override
  void checkLaunch() throws IOException {
    NodeProbe.requireFreePort(getName(), loadConfig().listenAddress());
  }

  private void waitUntilReady(@Nullable LaunchedCommand command, long deadlineNanos) throws IOException {
    ProxyConfig config = loadConfig();
    Credentials credentials = NodeTls.loadCredentials(config);
    try (var probe = new NodeProbe()) {
      while (probe.sendRequest(config.address(), credentials, new NodeRequest.Ping()).isPresent()) {
        if (command != null && !command.process().isAlive()) {
          throw command.createExitException();
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(getName() + " at " + config.address() + " was not ready in time; see " + getLogFile());
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }
}
