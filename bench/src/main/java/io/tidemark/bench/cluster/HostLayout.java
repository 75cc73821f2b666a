package io.tidemark.bench.cluster;

import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A cluster with the same number of nodes on each of several machines. Every machine computes the same layout.
 *
 * @param hosts the names under which the machines reach each other
 */
public record HostLayout(String clusterId, List<String> hosts, int nodesPerHost, int rackCount, int basePort) {
  private static final int FOUNDER_COUNT = 5;

  public HostLayout {
    if (hosts.isEmpty() || Set.copyOf(hosts).size() < hosts.size()) {
      throw new IllegalArgumentException("hosts=" + hosts + " must name at least one host, and each host once");
    }
    // The limits of one machine are those of a local cluster.
    var _ = new ClusterOptions(nodesPerHost, rackCount, basePort, Map.of());
  }

  /** Returns a machine's nodes. They share a rack, unless the machine is the only one. */
  public List<NodeInfo> listNodes(int hostIndex) {
    if (hostIndex < 0 || hostIndex >= hosts.size()) {
      throw new IllegalArgumentException("host index " + hostIndex + " is outside [0, " + (hosts.size() - 1) + "]");
    }
    return IntStream.range(0, nodesPerHost).mapToObj(slot -> describeNode(hostIndex, slot)).toList();
  }

  /** Returns the nodes that found the cluster and hold the metadata log, on as many machines as possible. */
  public List<NodeInfo> listFounders() {
    return IntStream.range(0, Math.min(FOUNDER_COUNT, hosts.size() * nodesPerHost))
        .mapToObj(index -> describeNode(index % hosts.size(), index / hosts.size())).toList();
  }

  /** Returns the founders' addresses as {@code HOST:PORT,...}. */
  public String getBootstrap() {
    return listFounders().stream().map(node -> node.address().toString()).collect(Collectors.joining(","));
  }

  private NodeInfo describeNode(int hostIndex, int slot) {
    return new NodeInfo(hostIndex * nodesPerHost + slot + 1,
        "rack-" + ((hosts.size() > 1 ? hostIndex : slot) % rackCount + 1),
        new Address(hosts.get(hostIndex), basePort + slot * ClusterOptions.PORTS_PER_NODE));
  }
}
