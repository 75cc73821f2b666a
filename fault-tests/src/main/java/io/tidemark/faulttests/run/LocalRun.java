package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.faulttests.history.HistoryWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Records a history of five local nodes under faults.
 *
 * @param outputDirectory receives the history and the nodes' logs; the nodes' data is in it until the run ends
 */
record LocalRun(Path outputDirectory, int basePort, long seed, Duration duration, int recordsPerSecond,
    List<FaultKind> kinds, Consumer<String> progress) {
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
    try (HistoryWriter history = new HistoryWriter(getHistoryFile());
        PowerLossDisks disks = new PowerLossDisks(Files.createTempDirectory(outputDirectory, "disks-"));
        TemporaryCluster cluster = new TemporaryCluster(outputDirectory)) {
      ClusterOptions options = ClusterOptions.DEFAULTS.withBasePort(basePort)
          .withSettings(Map.of("witness-directory", disks.getWitnessDirectory().toString(), "event-loops", "2"));
      cluster.enableFlushStalls(options.nodeCount());
      cluster.start(options, true, START_TIMEOUT);
      try {
        Workload workload = new Workload(cluster.getCluster().getBootstrap(), "faults", recordsPerSecond, seed,
            START_TIMEOUT);
        if (kinds.stream().anyMatch(FaultKind::isPowerLoss)) {
          moveToLoopDisks(cluster.getCluster(), disks, workload);
        }
        runWorkload(cluster, disks, workload, history, extraWorkers);
      } finally {
        for (LocalNode node : cluster.getCluster().getNodes()) {
          Files.copy(node.getLogFile(), outputDirectory.resolve("node-" + node.getNodeId() + ".log"));
        }
      }
    }
  }

  private void runWorkload(TemporaryCluster cluster, PowerLossDisks disks, Workload workload, HistoryWriter history,
      Map<String, Worker> extraWorkers) throws IOException, InterruptedException {
    FaultActions actions = new FaultActions(cluster.getCluster(), cluster.getFaults(), history, progress);
    Recorder recorder = new Recorder(workload, history);
    recorder.startLoad();
    recorder.addWorkers(extraWorkers);
    Thread.sleep(WARM_UP);
    try (ClusterMonitor monitor = new ClusterMonitor(workload)) {
      new RandomFaults(cluster, actions, disks, monitor).injectFaults(kinds, seed, duration);
    } catch (IOException e) {
      actions.recordDefect("the fault schedule stopped: " + e.getMessage());
    } finally {
      recorder.finishHistory();
    }
    cluster.getFaults().takeUnexpectedExits().forEach(actions::recordDefect);
  }

  private static void moveToLoopDisks(LocalCluster cluster, PowerLossDisks disks, Workload workload)
      throws IOException {
    cluster.stop();
    for (LocalNode node : cluster.getNodes()) {
      disks.attachDisk(node, Math.max(MIN_DISK_BYTES, BUDGETS_PER_DISK * workload.getBudgetBytes()));
    }
    cluster.start(START_TIMEOUT);
  }
}
