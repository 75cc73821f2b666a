package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Records the histories of a local cluster under faults.
 *
 * @param outputDirectory receives the histories and the nodes' logs; the nodes' data is in it until the run ends
 * @param options with more than five nodes, replicas move between the faults; with one directory as
 *        {@code archive-roots}, the logs are archived there
 */
record LocalRun(Path outputDirectory, ClusterOptions options, int logCount, long seed, Duration duration,
    int recordsPerSecond, List<FaultKind> kinds, Consumer<String> progress) {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration WARM_UP = Duration.ofSeconds(1);
  private static final long MIN_DISK_BYTES = 1L << 30;
  private static final int BUDGETS_PER_DISK = 16;

  Path getHistoryFile() {
    return outputDirectory.resolve("history.jsonl");
  }

  void recordHistory() throws IOException, InterruptedException {
    recordHistory(Map.of());
  }

  void recordHistory(Map<String, Worker> extraWorkers) throws IOException, InterruptedException {
    Files.createDirectories(outputDirectory);
    try (Recording recording = new Recording(getHistoryFile(), logCount);
        PowerLossDisks disks = new PowerLossDisks(Files.createTempDirectory(outputDirectory, "disks-"));
        TemporaryCluster cluster = new TemporaryCluster(outputDirectory)) {
      Map<String, String> settings = new HashMap<>(options.settings());
      settings.put("witness-directory", disks.getWitnessDirectory().toString());
      settings.putIfAbsent("event-loops", "2");
      cluster.enableFlushStalls(options.nodeCount());
      cluster.start(options.withSettings(settings), true, START_TIMEOUT);
      try {
        Workload workload = new Workload(cluster.getCluster().getBootstrap(),
            cluster.getCluster().loadAdminCredentials(), "faults", recordsPerSecond, seed, START_TIMEOUT, false,
            settings.getOrDefault("archive-roots", ""));
        if (kinds.stream().anyMatch(FaultKind::isPowerLoss)) {
          moveToLoopDisks(cluster.getCluster(), disks, workload);
        }
        runWorkload(cluster, disks, workload, recording, extraWorkers);
      } finally {
        for (LocalNode node : cluster.getCluster().getNodes()) {
          Files.copy(node.getLogFile(), outputDirectory.resolve("node-" + node.getNodeId() + ".log"));
        }
      }
    }
  }

  private void runWorkload(TemporaryCluster cluster, PowerLossDisks disks, Workload workload, Recording recording,
      Map<String, Worker> extraWorkers) throws IOException, InterruptedException {
    FaultActions actions = new FaultActions(cluster.getCluster(), cluster.getFaults(), recording, progress, Set.of());
    recording.startLoad(workload, extraWorkers, true);
    Thread.sleep(WARM_UP);
    recording.waitForShardCheckpoints();
    try (ClusterMonitor monitor = new ClusterMonitor(workload, recording.getLogNames(), options.nodeCount());
        ProxyFaults _ = new ProxyFaults(cluster.getCluster().getProxies(), actions, seed)) {
      new RandomFaults(cluster.getCluster(), actions, new DiskFaults(cluster.getCluster(), cluster.getFaults(), disks),
          disks, monitor).injectFaults(kinds, seed, duration);
    } catch (IOException e) {
      actions.recordDefect("the fault schedule stopped: " + e.getMessage());
    } finally {
      recording.finishHistories();
    }
    cluster.getFaults().takeUnexpectedExits().forEach(actions::recordDefect);
  }

  private void moveToLoopDisks(LocalCluster cluster, PowerLossDisks disks, Workload workload)
      throws IOException {
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      disks.attachDisk(node, Math.max(MIN_DISK_BYTES, BUDGETS_PER_DISK * workload.getBudgetBytes() * logCount));
    }
    cluster.start(START_TIMEOUT);
  }
}
