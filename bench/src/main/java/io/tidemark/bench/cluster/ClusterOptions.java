package io.tidemark.bench.cluster;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeSetting;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The shape of a new local cluster.
 *
 * @param basePort the first port; each node takes {@link #PORTS_PER_NODE} consecutive ports
 * @param settings node settings that apply to every node
 * @param tls whether the cluster gets a certificate authority, and requires TLS and authentication
 * @param readProxyCount the number of read proxies, each of which takes as many ports as a node
 */
public record ClusterOptions(int nodeCount, int rackCount, int basePort, Map<String, String> settings, boolean tls,
    int readProxyCount) {
  /** The first port of a node is its address; the others are reserved for its Kafka and HTTP listeners. */
  public static final int PORTS_PER_NODE = 3;

  /** Five nodes, placed 2-2-1 over three racks, from port 7400. */
  public static final ClusterOptions DEFAULTS = new ClusterOptions(5, 3, 7400, Map.of());

  private static final int MAX_NODE_COUNT = 1_000;
  private static final int MAX_PORT = 65_535;
  private static final Set<NodeSetting> GENERATED_SETTINGS = Set.of(NodeSetting.CLUSTER_ID, NodeSetting.NODE_ID,
      NodeSetting.NODES, NodeSetting.LISTEN_ADDRESS, NodeSetting.DATA_DIRECTORY);

  public ClusterOptions {
    if (nodeCount < 1 || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException("node count " + nodeCount + " is outside [1, " + MAX_NODE_COUNT + "]");
    }
    if (rackCount < 1) {
      throw new IllegalArgumentException("rack count " + rackCount + " must be at least 1");
    }
    if (readProxyCount < 0 || readProxyCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "read proxy count " + readProxyCount + " is outside [0, " + MAX_NODE_COUNT + "]");
    }
    int maxBasePort = MAX_PORT + 1 - (nodeCount + readProxyCount) * PORTS_PER_NODE;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new IllegalArgumentException(
          "base port " + basePort + " is outside [1, " + maxBasePort + "], the range for " + nodeCount + " nodes");
    }
    rackCount = Math.min(rackCount, nodeCount);
    settings = Map.copyOf(ConfigFile.normalizeSettings(settings));
    for (String key : settings.keySet()) {
      if (GENERATED_SETTINGS.contains(NodeSetting.findByKey(key))) {
        throw new IllegalArgumentException(key + " cannot be set: a local cluster generates it for each node");
      }
    }
  }

  /** Creates the options of a cluster without read proxies. */
  public ClusterOptions(int nodeCount, int rackCount, int basePort, Map<String, String> settings, boolean tls) {
    this(nodeCount, rackCount, basePort, settings, tls, 0);
  }

  /** Creates the options of a cluster without TLS. */
  public ClusterOptions(int nodeCount, int rackCount, int basePort, Map<String, String> settings) {
    this(nodeCount, rackCount, basePort, settings, false);
  }

  /** Returns these options with another base port. */
  public ClusterOptions withBasePort(int newBasePort) {
    return new ClusterOptions(nodeCount, rackCount, newBasePort, settings, tls, readProxyCount);
  }

  /** Returns these options with other node settings. */
  public ClusterOptions withSettings(Map<String, String> newSettings) {
    return new ClusterOptions(nodeCount, rackCount, basePort, newSettings, tls, readProxyCount);
  }

  /** Returns these options with another number of read proxies. */
  public ClusterOptions withReadProxyCount(int count) {
    return new ClusterOptions(nodeCount, rackCount, basePort, settings, tls, count);
  }

  /** Returns the nodes, assigned to the racks in turn. */
  List<NodeInfo> listNodes() {
    return IntStream.range(0, nodeCount).mapToObj(index -> new NodeInfo(index + 1, "rack-" + (index % rackCount + 1),
        new Address("127.0.0.1", basePort + index * PORTS_PER_NODE))).toList();
  }
}
