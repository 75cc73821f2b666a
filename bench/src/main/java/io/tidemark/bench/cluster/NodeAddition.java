package io.tidemark.bench.cluster;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Adds a node to a running {@link LocalCluster} as an operator would: with seeds, and without formatting it. */
public final class NodeAddition {
  private static final int MAX_SEED_COUNT = 8;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private NodeAddition() {}

  /**
   * Starts a node with the settings of node 1 and the next id and ports, and returns once it has joined. Open the
   * cluster again to see it among {@link LocalCluster#getNodes}.
   *
   * @param rack if absent, the rack with the fewest nodes
   */
  public static LocalNode addNode(LocalCluster cluster, Optional<String> rack, Duration timeout) throws IOException {
    List<NodeStatus> members = cluster.getStatus();
    List<NodeStatus> running = members.stream().filter(NodeStatus::isRunning).toList();
    if (running.isEmpty()) {
      throw new IOException("no node of the cluster in " + cluster.getDirectory() + " runs; start it first");
    }
    int nodeId = members.size() + 1;
    Map<String, String> settings = generateSettings(cluster.getNode(1), nodeId, cluster.findNextPort());
    settings.put(NodeSetting.RACK.getKey(), rack.orElseGet(() -> findSmallestRack(members)));
    settings.put(NodeSetting.SEEDS.getKey(), running.reversed().stream().limit(MAX_SEED_COUNT)
        .map(member -> member.address().toString()).collect(Collectors.joining(",")));
    if (cluster.findAdminFiles().isPresent()) {
      LocalCertificates.addNodeCertificate(cluster.getDirectory(), nodeId, settings);
    }
    NodeProbe.requireFreePorts(NodeConfig.parse(settings));
    LocalNode node = cluster.createNextNode(settings);
    node.start(timeout);
    waitUntilJoined(cluster, node, timeout);
    return node;
  }

  private static Map<String, String> generateSettings(LocalNode template, int nodeId, int firstPort)
      throws IOException {
    Map<String, String> settings = new HashMap<>(ConfigFile.readSettings(template.getConfigFile()));
    NodeInfo first = template.loadConfig().getOwnNode();
    Function<Address, String> shiftPort = address -> new Address(address.host(),
        address.port() + firstPort - first.address().port()).toString();
    settings.remove(NodeSetting.NODES.getKey());
    settings.put(NodeSetting.NODE_ID.getKey(), Integer.toString(nodeId));
    settings.put(NodeSetting.ADDRESS.getKey(), shiftPort.apply(first.address()));
    first.kafkaAddress().map(shiftPort).ifPresent(text -> settings.put(NodeSetting.KAFKA_ADDRESS.getKey(), text));
    first.httpAddress().map(shiftPort).ifPresent(text -> settings.put(NodeSetting.HTTP_ADDRESS.getKey(), text));
    return settings;
  }

  private static String findSmallestRack(List<NodeStatus> members) {
    return Collections.min(members.stream()
        .collect(Collectors.groupingBy(NodeStatus::rack, TreeMap::new, Collectors.counting())).entrySet(),
        Map.Entry.comparingByValue()).getKey();
  }

  private static void waitUntilJoined(LocalCluster cluster, LocalNode node, Duration timeout) throws IOException {
    long startNanos = System.nanoTime();
    ClientOptions.Builder options = ClientOptions.builder().requestTimeout(timeout);
    cluster.loadAdminCredentials().tls().ifPresent(options::tls);
    try (TidemarkClient client = TidemarkClient.connect(node.getStatus().address().toString(), options.build())) {
      while (client.getClusterAdmin().findNode(node.getNodeId()).isEmpty()) {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
          throw new IOException("node " + node.getNodeId() + " runs but has not joined within "
              + Units.formatDuration(timeout) + ", and keeps trying; see " + node.getLogFile());
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }
}
