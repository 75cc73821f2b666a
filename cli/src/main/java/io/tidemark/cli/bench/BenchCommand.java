package io.tidemark.cli.bench;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.fault.StallableNodes;
import io.tidemark.bench.group.ProcessId;
import io.tidemark.bench.group.RunAbortedException;
import io.tidemark.bench.load.Role;
import io.tidemark.bench.run.Benchmark;
import io.tidemark.bench.run.ExistingCluster;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadParser;
import io.tidemark.cli.command.CommandFailure;
import io.tidemark.protocol.Names;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** {@code tidemark bench}. */
@Command(name = "bench", description = "Run an open-loop workload, verify every answer, and print the result as one "
    + "line of JSON. Without --cluster or --bootstrap, start a local cluster for the run.")
public final class BenchCommand extends TemporaryClusterCommand {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  @Option(names = "--workload", required = true, paramLabel = "FILE",
      description = "The workload; see docs/reference/benchmark.md and workloads/.")
  private Path workloadFile;

  @Option(names = "--latency-file", paramLabel = "FILE",
      description = "Write one JSON line for each second: latencies, and the nodes' memory and disk use.")
  private @Nullable Path latencyFile;

  @Option(names = "--nodes", paramLabel = "COUNT", description = "The number of local nodes. Default: 5.")
  private @Nullable Integer nodeCount;

  @Option(names = "--tls", description = "Start the local nodes with TLS and authentication.")
  private boolean tls;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of all local nodes. Repeatable.")
  private List<String> nodeAssignments = new ArrayList<>();

  @Option(names = "--log-set", paramLabel = "KEY=VALUE", description = "A setting of the run's logs. Repeatable.")
  private List<String> logAssignments = new ArrayList<>();

  @Option(names = "--read-replicas", paramLabel = "COUNT",
      description = "Read replicas of each log, on nodes without a voter. Default: 0.")
  private int readReplicaCount;

  @Option(names = "--read-proxies", paramLabel = "COUNT", description = "The number of local read proxies. Default: 0.")
  private int readProxyCount;

  @Option(names = "--name", paramLabel = "RUN",
      description = "Run as one of several processes on an existing cluster. They meet in the log bench-RUN.")
  private @Nullable String runName;

  @Option(names = "--index", paramLabel = "INDEX", description = "With --name, this process's number, from 0.")
  private @Nullable Integer processIndex;

  @Option(names = "--count", paramLabel = "COUNT", description = "With --name, the number of processes.")
  private @Nullable Integer processCount;

  @Option(names = "--role", paramLabel = "both|producer|reader|none",
      description = "With --name, the clients of which this process runs a share. Default: both.")
  private @Nullable Role role;

  @Option(names = "--stall-shim", paramLabel = "DIRECTORY", description = "Apply the workload's flush stalls to the "
      + "nodes on this machine that were started under 'tidemark stall-shim DIRECTORY'.")
  private @Nullable Path shimDirectory;

  @Override
  protected void run() throws IOException, InterruptedException {
    if (readReplicaCount < 0) {
      throw new IllegalArgumentException("--read-replicas " + readReplicaCount + " is negative");
    }
    Optional<ProcessId> process = findProcessId();
    Workload workload = readWorkload(workloadFile, this::printNotice);
    Map<String, String> logSettings = parseAssignments(logAssignments);
    Benchmark.checkLogSettings(workload, logSettings);
    ObjectNode result;
    try (Writer latencyOutput = latencyFile == null ? Writer.nullWriter() : Files.newBufferedWriter(latencyFile)) {
      Benchmark benchmark = new Benchmark(workload, logSettings, getTimeout(DEFAULT_TIMEOUT), latencyOutput,
          this::printNotice, readReplicaCount);
      Optional<String> bootstrap = findBootstrap();
      if (bootstrap.isEmpty() && (process.isPresent() || shimDirectory != null)) {
        throw createUsageError("--name and --stall-shim need an existing cluster; pass --bootstrap or --cluster");
      }
      result = bootstrap.isPresent() ? runOnExistingCluster(benchmark, bootstrap.get(), process)
          : runOnNewCluster(benchmark);
    }
    getOutput().printLine(result.toString());
    requireVerified(result);
  }

  static void requireVerified(ObjectNode result) {
    switch (result.path("result").asString()) {
      case "verified" -> {
      }
      case "violation" -> throw new CommandFailure("VIOLATION", "the cluster gave wrong answers; see 'violations'");
      default -> throw new CommandFailure("INCOMPLETE",
          "the run could not be verified; see 'failures', 'unacknowledged', 'unread' and 'unfinished_readers'");
    }
  }

  static Workload readWorkload(Path workloadFile, Consumer<String> notices) throws IOException {
    if (Files.isDirectory(workloadFile)) {
      throw new IllegalArgumentException("--workload " + workloadFile + " is a directory; name a JSON file");
    }
    try {
      return WorkloadParser.parse(Files.readAllBytes(workloadFile), warning -> notices.accept("warning: " + warning));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("workload " + workloadFile + ": " + e.getMessage(), e);
    }
  }

  private Optional<ProcessId> findProcessId() {
    if (runName == null && processIndex == null && processCount == null && role == null) {
      return Optional.empty();
    }
    if (runName == null || processIndex == null || processCount == null) {
      throw createUsageError("a run with several processes needs all of --name, --index and --count");
    }
    return Optional
        .of(new ProcessId("bench-" + Names.requireValidLogName("--name", runName), processIndex, processCount));
  }

  private ObjectNode runOnExistingCluster(Benchmark benchmark, String bootstrap, Optional<ProcessId> process)
      throws IOException, InterruptedException {
    if (hasClusterOptions() || nodeCount != null || readProxyCount != 0 || tls || !nodeAssignments.isEmpty()) {
      throw createUsageError("--directory, --base-port, --keep, --nodes, --read-proxies, --tls and --set apply to "
          + "a new local cluster, but an option, TIDEMARK_CLUSTER or TIDEMARK_BOOTSTRAP selects the existing cluster "
          + bootstrap);
    }
    Optional<Path> directory = findClusterDirectory().filter(LocalCluster::exists);
    boolean isLocal = directory.isPresent() && LocalCluster.open(directory.get()).getBootstrap().equals(bootstrap);
    ExistingCluster cluster = new ExistingCluster(bootstrap, loadCredentials(),
        isLocal ? LocalCluster.open(directory.get()).getNodes() : List.of(),
        shimDirectory == null ? Optional.empty() : Optional.of(new StallableNodes(shimDirectory)));
    if (process.isEmpty()) {
      return benchmark.runOnExistingCluster(cluster);
    }
    try {
      return benchmark.runInGroup(cluster, process.get(), Objects.requireNonNullElse(role, Role.BOTH));
    } catch (RunAbortedException e) {
      throw new CommandFailure("INCOMPLETE", "run " + runName + " has no result: " + e.getMessage()
          + ". Repeat it with a new --name, or after 'tidemark log delete " + process.get().logName() + "'");
    }
  }

  private ObjectNode runOnNewCluster(Benchmark benchmark) throws IOException, InterruptedException {
    ClusterOptions defaults = ClusterOptions.DEFAULTS;
    ClusterOptions options = new ClusterOptions(Objects.requireNonNullElse(nodeCount, defaults.nodeCount()),
        defaults.rackCount(), defaults.basePort(), parseAssignments(nodeAssignments), tls, readProxyCount);
    return runWithCluster(options.nodeCount() + readProxyCount,
        (cluster, firstPort) -> benchmark.runOnTemporaryCluster(cluster, options.withBasePort(firstPort)));
  }

  private void printNotice(String message) {
    getOutput().printNotice("bench: " + message);
  }
}
