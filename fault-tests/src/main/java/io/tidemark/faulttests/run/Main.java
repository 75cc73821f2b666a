package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.cli.command.Converters;
import io.tidemark.cli.command.CredentialOptions;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The {@code run-faults} command. */
@Command(name = "run-faults", scope = ScopeType.INHERIT, mixinStandardHelpOptions = true, showDefaultValues = true,
    description = "Records what clients send and receive while nodes fail, and checks it against the guarantees.")
public final class Main {
  private static final int MAX_RECORDS_PER_SECOND = 100_000;
  private static final int MAX_LOG_COUNT = 32;
  private static final int MIN_NODE_COUNT = 5;
  private static final int MAX_NODE_COUNT = 9;

  private Main() {}

  /** The options of both recording commands. */
  static final class LoadOptions {
    @Option(names = "--duration", defaultValue = "60s", converter = Converters.TimeoutConverter.class,
        description = "How long the load runs.")
    Duration duration;
    @Option(names = "--seed", defaultValue = "1", description = "The seed of the workload and the faults.")
    long seed;
    @Option(names = "--rate", defaultValue = "2000", description = "Records per second, of about 600 bytes each.")
    private int recordsPerSecond;
    @Option(names = "--logs", defaultValue = "1", description = "The number of logs, each with its own history. "
        + "Every second one is quiet: it gets at most 200 records per second, and sleeps for 3 of 5 seconds. "
        + "With 'local', every third is a partition.")
    private int logCount;

    int getLogCount() {
      if (logCount < 1 || logCount > MAX_LOG_COUNT) {
        throw new IllegalArgumentException("--logs=" + logCount + " is outside [1, " + MAX_LOG_COUNT + "]");
      }
      return logCount;
    }

    int getRecordsPerSecond() {
      if (recordsPerSecond < 1 || recordsPerSecond > MAX_RECORDS_PER_SECOND) {
        throw new IllegalArgumentException(
            "--rate=" + recordsPerSecond + " is outside [1, " + MAX_RECORDS_PER_SECOND + "]");
      }
      return recordsPerSecond;
    }
  }

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((error, command, _) -> {
          command.getErr().println("run-faults: " + error);
          return error instanceof IllegalArgumentException ? CommandLine.ExitCode.USAGE : CommandLine.ExitCode.SOFTWARE;
        }).execute(arguments));
  }

  @Command(name = "record", description = "Runs the workload on a new log of a running cluster. Inject faults once it "
      + "prints 'recording', and bring every node back before the final timeout ends.")
  int recordHistory(@Mixin LoadOptions load, @Mixin CredentialOptions credentials,
      @Option(names = "--bootstrap", required = true, paramLabel = "HOST:PORT,...") String bootstrap,
      @Option(names = "--output", required = true, paramLabel = "FILE", description = "A new file.") Path file,
      @Option(names = "--final-timeout", defaultValue = "5m", converter = Converters.TimeoutConverter.class,
          paramLabel = "DURATION", description = "How long the cluster may take to recover.") Duration finalTimeout)
      throws IOException, InterruptedException {
    Workload workload = new Workload(bootstrap, credentials.loadCredentials(Optional.empty()),
        "faults-" + System.currentTimeMillis(), load.getRecordsPerSecond(), load.seed, finalTimeout, false, "");
    try (Recording recording = new Recording(file, load.getLogCount())) {
      recording.startLoad(workload, Map.of(), false);
      System.out.println("recording " + recording.getLogNames());
      Thread.sleep(load.duration);
      recording.finishHistories();
    }
    System.out.println("recorded " + Recording.listFiles(file, load.getLogCount()) + "; run 'run-faults check'");
    return CommandLine.ExitCode.OK;
  }

  @Command(name = "check",
      description = "Checks histories. Exits with 1 if one violates a promise or proves too little.")
  int checkHistories(@Parameters(paramLabel = "FILE", arity = "1..*") List<Path> files,
      @Option(names = "--outage", paramLabel = "FROM=TO", description = "ISO 8601 times, on the recorder's clock, "
          + "between which no majority was available. Repeatable.") @Nullable Map<Instant, Instant> outages)
      throws IOException {
    boolean passed = true;
    for (Path file : files) {
      History history = History.readFile(file);
      if (outages != null) {
        outages.forEach(history::addOutage);
      }
      Report report = HistoryChecker.checkHistory(history);
      System.out.println(file + "\n" + report.formatText());
      passed &= report.isPassed();
    }
    return passed ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  @Command(name = "soak", description = "Runs rounds of load and faults on one cluster, checks their histories, and "
      + "fails if its memory, descriptors, threads or disk use grow. Start it with run-soak.")
  int runSoak(
      @Option(names = "--duration", defaultValue = "1h", converter = Converters.TimeoutConverter.class,
          description = "How long new rounds start. There are at least six.") Duration duration,
      @Option(names = "--seed", defaultValue = "1", description = "The seed of the workload and the faults.") long seed,
      @Option(names = "--output-directory", paramLabel = "DIRECTORY", description = "Where the nodes run, and the "
          + "samples and their logs stay. By default a new one under /var/tmp.") @Nullable Path directory,
      @Option(names = "--base-port", paramLabel = "PORT",
          description = "The first of 24 ports. By default free ones.") @Nullable Integer basePort)
      throws IOException, InterruptedException {
    SoakRun run = new SoakRun(resolveOutputDirectory(directory), seed, System.out::println);
    return run.runRounds(basePort != null ? basePort : TemporaryCluster.findFreeBasePort(SoakRun.PROCESS_COUNT),
        duration) ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private static Path resolveOutputDirectory(@Nullable Path directory) throws IOException {
    return directory != null
        ? directory
        : Files.createTempDirectory(TemporaryCluster.getDefaultParentDirectory(), "tidemark-faults-");
  }

  @Command(name = "local", description = "Starts a cluster, records histories under seeded faults, and checks them.")
  int runLocal(@Mixin LoadOptions load,
      @Option(names = "--output-directory", paramLabel = "DIRECTORY", description = "Where the nodes run, and the "
          + "history and their logs stay. By default a new one under /var/tmp.") @Nullable Path directory,
      @Option(names = "--base-port", paramLabel = "PORT",
          description = "The first of three ports per node. By default free ones.") @Nullable Integer basePort,
      @Option(names = "--nodes", defaultValue = "5", description = "The number of nodes. With more than five, "
          + "voters move, read replicas come and go, and nodes are decommissioned.") int nodeCount,
      @Option(names = "--set", paramLabel = "KEY=VALUE",
          description = "A setting of every node. Repeatable.") @Nullable Map<String, String> settings,
      @Option(names = "--read-proxies", defaultValue = "0",
          description = "The number of read proxies, which all readers use. "
              + "They are killed and paused independently of the other faults.") int readProxyCount,
      @Option(names = "--tls", description = "Requires TLS and authentication.") boolean tls,
      @Option(names = "--power-loss", description = "Adds power loss on loop devices. Needs root.") boolean powerLoss,
      @Option(names = "--faults", split = ",", paramLabel = "KIND",
          description = "Only these faults: ${COMPLETION-CANDIDATES}.") @Nullable List<FaultKind> selectedKinds)
      throws IOException, InterruptedException {
    List<FaultKind> kinds = selectedKinds != null
        ? selectedKinds
        : Arrays.stream(FaultKind.values()).filter(kind -> powerLoss || !kind.isPowerLoss()).toList();
    if (kinds.stream().anyMatch(FaultKind::isPowerLoss) != powerLoss) {
      throw new IllegalArgumentException(
          "--faults=" + kinds + " must name a power loss exactly if --power-loss is set");
    }
    if (powerLoss && !LoopDisk.runCommand("id", "-u").equals("0")) {
      throw new IllegalArgumentException("--power-loss mounts file systems; run it as root");
    }
    if (nodeCount < MIN_NODE_COUNT || nodeCount > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes=" + nodeCount + " is outside [" + MIN_NODE_COUNT + ", " + MAX_NODE_COUNT + "]");
    }
    ClusterOptions options = new ClusterOptions(nodeCount, ClusterOptions.DEFAULTS.rackCount(),
        basePort != null ? basePort : TemporaryCluster.findFreeBasePort(nodeCount + readProxyCount),
        settings != null ? settings : Map.of(), tls, readProxyCount);
    LocalRun run = new LocalRun(resolveOutputDirectory(directory), options,
        load.getLogCount(), load.seed, load.duration, load.getRecordsPerSecond(), kinds, System.out::println);
    System.out.println("recording " + run.getHistoryFile());
    run.recordHistory();
    return checkHistories(Recording.listFiles(run.getHistoryFile(), run.logCount()), null);
  }
}
