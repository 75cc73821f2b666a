package io.tidemark.bench.fault;

import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The nodes of an existing cluster that run on this machine under a {@link FlushStallShim}. Thread-safe. */
public final class StallableNodes {
  private final FlushStallShim shim;
  private final Map<Integer, ProcessHandle> processes = new TreeMap<>();
  private final Map<Integer, String> clusterIds = new TreeMap<>();

  /** Throws {@link IllegalArgumentException} if no node runs under the shim in {@code shimDirectory}. */
  public StallableNodes(Path shimDirectory) throws IOException {
    shim = FlushStallShim.open(shimDirectory);
    findProcesses();
    if (processes.isEmpty()) {
      throw new IllegalArgumentException("no 'tidemark server --config FILE' of this user runs under the shim in "
          + shimDirectory + "; start the nodes with the variables that 'tidemark stall-shim' prints");
    }
  }

  /** Throws {@link IllegalArgumentException} if a node under the shim has another cluster id. */
  synchronized void requireClusterId(String expectedId) {
    clusterIds.forEach((nodeId, clusterId) -> {
      if (!clusterId.equals(expectedId)) {
        throw new IllegalArgumentException("node " + nodeId + " under --stall-shim has cluster-id " + clusterId
            + ", but the benchmark runs on cluster " + expectedId + "; give each cluster its own shim directory");
      }
    });
  }

  synchronized Set<Integer> getNodeIds() {
    return Set.copyOf(processes.keySet());
  }

  /** Blocks the flushes of the node's current process. */
  synchronized FaultInjector.Stall stallFlushes(int nodeId) throws IOException {
    if (!Objects.requireNonNull(processes.get(nodeId)).isAlive()) {
      findProcesses();
    }
    return shim.stallFlushes(nodeId, Objects.requireNonNull(processes.get(nodeId)).pid());
  }

  private void findProcesses() throws IOException {
    for (ProcessHandle process : ProcessHandle.allProcesses().toList()) {
      List<String> arguments = process.info().arguments().stream().flatMap(Stream::of)
          .flatMap(argument -> Stream.of(argument.split("(?<=^--config)=", 2))).toList();
      int optionIndex = arguments.indexOf("--config");
      if (optionIndex < 0 || !arguments.contains("server") || !shim.isLoadedBy(process.pid())) {
        continue;
      }
      Path configFile = Path.of("/proc/" + process.pid() + "/cwd").resolve(arguments.get(optionIndex + 1));
      NodeConfig config = NodeConfig.load(configFile);
      int nodeId = config.getOwnNode().nodeId();
      clusterIds.put(nodeId, config.clusterId());
      ProcessHandle previous = processes.put(nodeId, process);
      if (nodeId > FlushStallShim.MAX_NODE_ID
          || (previous != null && previous.isAlive() && !previous.equals(process))) {
        throw new IllegalArgumentException("process " + process.pid() + " has node id " + nodeId
            + ", but the nodes under one shim need distinct ids of at most " + FlushStallShim.MAX_NODE_ID);
      }
    }
  }
}
