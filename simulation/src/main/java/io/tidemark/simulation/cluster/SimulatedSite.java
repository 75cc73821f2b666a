package io.tidemark.simulation.cluster;

import io.tidemark.client.ClientOptions;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.simulation.disk.SimulatedFileSystem;
import io.tidemark.simulation.invariant.Coverage;
import io.tidemark.simulation.invariant.InvariantChecker;
import io.tidemark.simulation.network.SimulatedNetwork;
import io.tidemark.simulation.runtime.Scheduler;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import io.tidemark.simulation.runtime.Trace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The hosts of one cluster, on a network of their own. Sites share only the time and the object store. The invariants
 * of logs are not checked, because they allow no log a second history.
 */
public final class SimulatedSite {
  private static final int CLIENT_HOST_ID = 101;

  /** What all sites of a simulation share. */
  public record Environment(Scheduler scheduler, Trace trace, Coverage coverage, SimulatedObjectStore objectStore) {}

  private final String clusterId;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final SimulatedClient client;

  /** Formats the disks of {@code nodeCount} founders, and starts none. */
  public SimulatedSite(Environment environment, String clusterId, int nodeCount) {
    this.clusterId = clusterId;
    ClusterBuilder parameters = SimulatedCluster.builder();
    Scheduler scheduler = environment.scheduler();
    var world = new World(parameters, scheduler, environment.trace(),
        new SimulatedNetwork(scheduler, environment.trace(), parameters.networkConditions),
        new InvariantChecker(scheduler, nodes, environment.coverage(), environment.objectStore()),
        environment.coverage(), environment.objectStore());
    String founders = IntStream.rangeClosed(1, nodeCount).mapToObj(id -> id + "@rack-" + id + "@node-" + id + ":7400")
        .collect(Collectors.joining(","));
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      nodes.add(new SimulatedNode(world,
          NodeConfig.parse(Map.of("cluster-id", clusterId, "node-id", Integer.toString(nodeId), "nodes", founders,
              "data-directory", "/data", "insecure", "true", "event-loops", "1", "disk-capacity", "1GiB",
              "archive-roots", SimulatedObjectStore.URI)),
          nodeId));
    }
    client = new SimulatedClient(world, CLIENT_HOST_ID, nodes.stream().map(node -> node.getInfo().address()).toList(),
        ClientOptions.DEFAULTS);
  }

  public String getClusterId() {
    return clusterId;
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public SimulatedClient getClient() {
    return client;
  }

  /** Starts the nodes that do not run. */
  public void startNodes() {
    nodes.forEach(SimulatedNode::start);
  }

  /** Kills all nodes, and returns copies of their disks. */
  public List<SimulatedFileSystem.Image> copyDisks() {
    nodes.forEach(SimulatedNode::kill);
    return nodes.stream().map(node -> node.getFileSystem().copyImage()).toList();
  }

  /** Kills all nodes, and replaces their disks by the result of {@link #copyDisks} on any site. */
  public void restoreDisks(List<SimulatedFileSystem.Image> images) {
    IntStream.range(0, nodes.size()).forEach(index -> nodes.get(index).restoreDisk(images.get(index)));
  }
}
