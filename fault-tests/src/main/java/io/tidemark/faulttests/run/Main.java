package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.cli.Converters;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.HistoryWriter;
import io.tidemark.faulttests.history.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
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
  int recordHistory(@Mixin LoadOptions load,
      @Option(names = "--bootstrap", required = true, paramLabel = "HOST:PORT,...") String bootstrap,
      @Option(names = "--output", required = true, paramLabel = "FILE", description = "A new file.") Path file,
      @Option(names = "--final-timeout", defaultValue = "5m", converter = Converters.TimeoutConverter.class,
          paramLabel = "DURATION", description = "How long the cluster may take to recover.") Duration finalTimeout)
      throws IOException, InterruptedException {
    Workload workload = new Workload(bootstrap, "faults-" + System.currentTimeMillis(), load.getRecordsPerSecond(),
        load.seed, finalTimeout);
    try (HistoryWriter history = new HistoryWriter(file)) {
      Recorder recorder = new Recorder(workload, history);
      recorder.startLoad();
      System.out.println("recording log " + workload.logName());
      Thread.sleep(load.duration);
      recorder.finishHistory();
    }
    System.out.println("recorded " + file + "; check it with 'run-faults check'");
    return CommandLine.ExitCode.OK;
  }

  @Command(name = "check",
      description = "Checks a history. Exits with 1 if it violates a promise or proves too little.")
  int checkHistory(@Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--outage", paramLabel = "FROM=TO", description = "ISO 8601 times, on the recorder's clock, "
          + "between which no majority was available. Repeatable.") @Nullable Map<Instant, Instant> outages)
      throws IOException {
    History history = History.readFile(file);
    if (outages != null) {
      outages.forEach(history::addOutage);
    }
    Report report = HistoryChecker.checkHistory(history);
    System.out.println(report.formatText());
    return report.isPassed() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  @Command(name = "local", description = "Starts five nodes, records a history under seeded faults, and checks it.")
  int runLocal(@Mixin LoadOptions load,
      @Option(names = "--output-directory", paramLabel = "DIRECTORY", description = "Where the nodes run, and the "
          + "history and their logs stay. By default a new one under /var/tmp.") @Nullable Path directory,
      @Option(names = "--base-port", paramLabel = "PORT",
          description = "The first of 15 ports. By default free ones.") @Nullable Integer basePort,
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
    LocalRun run = new LocalRun(directory != null
        ? directory
        : Files.createTempDirectory(TemporaryCluster.getDefaultParentDirectory(), "tidemark-faults-"),
        basePort != null ? basePort : TemporaryCluster.findFreeBasePort(ClusterOptions.DEFAULTS.nodeCount()),
        load.seed, load.duration, load.getRecordsPerSecond(), kinds, System.out::println);
    System.out.println("recording " + run.getHistoryFile());
    run.recordHistory();
    return checkHistory(run.getHistoryFile(), null);
  }
}
