package io.tidemark.faulttests.run;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.cluster.LocalProcess;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.Report;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs one cluster for a long time. One archived log is recorded throughout. Each round creates a busy log, a quiet
 * one and a partitioned one, loads them under faults, deletes them, checks their histories, and samples the resources.
 */
final class SoakRun {
  private static final int NODE_COUNT = 5;
  private static final int PROXY_COUNT = 3;
  static final int PROCESS_COUNT = NODE_COUNT + PROXY_COUNT;
  /** Three nodes remain that can be killed, which is a majority. */
  private static final Set<String> PERSISTENT_PROCESS_NAMES = Set.of("node 1", "node 2", "proxy 1");
  private static final String PERSISTENT_LOG_NAME = "persistent";
  private static final int PERSISTENT_RECORDS_PER_SECOND = 100;
  private static final int ROUND_LOG_COUNT = 3;
  private static final int ROUND_RECORDS_PER_SECOND = 1_000;
  /** Less than one busy log appends, so its leader has to use a relay. */
  private static final long LIMITED_BYTES_PER_SECOND = 400_000;
  private static final long MIN_RELAYED_BYTES = 10_000_000;
  private static final int FAULT_KINDS_PER_ROUND = 7;
  private static final Duration ROUND_DURATION = Duration.ofSeconds(60);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path outputDirectory;
  private final Path archiveRoot;
  private final long seed;
  private final Consumer<String> progress;
  private final ResourceSampler sampler;
  private final List<String> failures = new ArrayList<>();
  private long totalRelayedBytes;

  /** {@code outputDirectory} keeps the samples, the processes' logs, and each history that violates a promise. */
  SoakRun(Path outputDirectory, long seed, Consumer<String> progress) {
    this.outputDirectory = outputDirectory;
    this.seed = seed;
    this.progress = progress;
    archiveRoot = outputDirectory.resolve("archive");
    sampler = new ResourceSampler(outputDirectory);
  }

  /** Returns whether every history passed, relays were used, and no resource grew. */
  boolean runRounds(int basePort, Duration duration) throws IOException, InterruptedException {
    Path historyFile = Files.createDirectories(outputDirectory).resolve(PERSISTENT_LOG_NAME + ".jsonl");
    progress.accept("recording " + historyFile);
    try (Recording recording = new Recording(historyFile, 1);
        PowerLossDisks disks = new PowerLossDisks(Files.createTempDirectory(outputDirectory, "disks-"));
        TemporaryCluster cluster = new TemporaryCluster(outputDirectory)) {
      cluster.enableFlushStalls(NODE_COUNT);
      cluster.start(new ClusterOptions(NODE_COUNT, ClusterOptions.DEFAULTS.rackCount(), basePort,
          Map.of("witness-directory", disks.getWitnessDirectory().toString(), "event-loops", "2", "archive-roots",
              archiveRoot.toUri().toString()),
          false, PROXY_COUNT), true, START_TIMEOUT);
      try {
        runWorkload(cluster, disks, recording, duration);
      } finally {
        for (LocalProcess process : listProcesses(cluster.getCluster())) {
          Files.copy(process.getLogFile(), outputDirectory.resolve(process.getName().replace(' ', '-') + ".log"));
        }
      }
    }
    DirectoryTrees.delete(archiveRoot);
    checkHistory(historyFile);
    if (totalRelayedBytes < MIN_RELAYED_BYTES) {
      failures.add("relays carried " + totalRelayedBytes + " bytes, expected at least " + MIN_RELAYED_BYTES);
    }
    progress.accept("medians of the first, second and last third of the rounds:");
    sampler.listSeries().forEach(series -> progress.accept(series.formatVerdict()));
    sampler.listSeries().stream().filter(series -> !series.isFlat()).map(ResourceSeries::formatVerdict)
        .forEach(failures::add);
    progress.accept(failures.isEmpty() ? "SOAK PASSED" : "SOAK FAILED\n" + String.join("\n", failures));
    return failures.isEmpty();
  }

  private void runWorkload(TemporaryCluster temporaryCluster, PowerLossDisks disks, Recording recording,
      Duration duration) throws IOException, InterruptedException {
    LocalCluster cluster = temporaryCluster.getCluster();
    var actions =
        new FaultActions(cluster, temporaryCluster.getFaults(), recording, progress, PERSISTENT_PROCESS_NAMES);
    recording.startLoad(new Workload(cluster.getBootstrap(), Credentials.NONE, PERSISTENT_LOG_NAME,
        PERSISTENT_RECORDS_PER_SECOND, 2 * seed + 1, START_TIMEOUT, false, getArchiveUri(PERSISTENT_LOG_NAME)),
        Map.of(), true);
    // One instance for all rounds keeps the count of damaged disks, and restores copies that have deleted logs.
    var diskFaults = new DiskFaults(cluster, temporaryCluster.getFaults(), disks);
    var random = new SplittableRandom(seed);
    long endNanos = System.nanoTime() + duration.toNanos();
    try {
      for (int round = 1; round <= ResourceSeries.MIN_SAMPLE_COUNT || System.nanoTime() - endNanos < 0; round++) {
        runRound(cluster, actions, diskFaults, disks, recording, round, random.split());
        sampleResources(cluster, round);
      }
    } catch (IOException | RuntimeException e) {
      actions.recordDefect("the soak stopped: " + e + " at " + Arrays.toString(e.getStackTrace()));
    } finally {
      recording.finishHistories();
    }
    temporaryCluster.getFaults().takeUnexpectedExits().forEach(actions::recordDefect);
  }

  private void runRound(LocalCluster cluster, FaultActions actions, DiskFaults diskFaults, PowerLossDisks disks,
      Recording persistentRecording, int round, SplittableRandom random) throws IOException, InterruptedException {
    String roundName = "round-" + round;
    Path firstFile = outputDirectory.resolve(roundName + ".jsonl");
    // Consecutive seeds alternate between logs with and without conditions and shards.
    var workload = new Workload(cluster.getBootstrap(), Credentials.NONE, "busy", ROUND_RECORDS_PER_SECOND,
        seed * 1_000 + round, START_TIMEOUT, false, round % 4 < 2 ? getArchiveUri(roundName) : "");
    List<FaultKind> kinds =
        new ArrayList<>(Arrays.stream(FaultKind.values()).filter(kind -> !kind.isPowerLoss()).toList());
    Collections.shuffle(kinds, random);
    long initialRelayedBytes = measureRelayedBytes(cluster);
    try (Recording recording = persistentRecording.openNestedRecording(firstFile, ROUND_LOG_COUNT)) {
      recording.startLoad(workload, Map.of(), true);
      actions.limitLinks(random.nextInt(1, NODE_COUNT), LIMITED_BYTES_PER_SECOND);
      List<String> logNames = Stream.concat(recording.getLogNames().stream(), Stream.of(PERSISTENT_LOG_NAME)).toList();
      try (ClusterMonitor monitor = new ClusterMonitor(workload, logNames, NODE_COUNT);
          ProxyFaults _ = new ProxyFaults(cluster.getProxies(), actions, random.nextLong())) {
        new RandomFaults(cluster, actions, diskFaults, disks, monitor)
            .injectFaults(kinds.subList(0, FAULT_KINDS_PER_ROUND), random.nextLong(), ROUND_DURATION);
      } finally {
        actions.limitLinks(0, 0);
        recording.finishHistories();
      }
      deleteLogs(workload, recording.getLogNames());
    }
    DirectoryTrees.delete(archiveRoot.resolve(roundName));
    long relayedBytes = measureRelayedBytes(cluster) - initialRelayedBytes;
    progress.accept(roundName + ": the persistent nodes received " + relayedBytes + " bytes through relays");
    totalRelayedBytes += relayedBytes;
    for (Path file : Recording.listFiles(firstFile, ROUND_LOG_COUNT)) {
      checkHistory(file);
    }
  }

  private void checkHistory(Path file) throws IOException {
    Report report = HistoryChecker.checkHistory(History.readFile(file));
    Files.writeString(Files.createDirectories(outputDirectory.resolve("reports")).resolve(file.getFileName() + ".txt"),
        report.formatText() + "\n");
    progress.accept(file.getFileName() + (report.isPassed() ? ": PASSED" : "\n" + report.formatText()));
    if (report.isPassed()) {
      Files.delete(file);
    } else {
      failures.add(file + " violates " + report.getViolatedPromises());
    }
  }

  private void sampleResources(LocalCluster cluster, int round) throws IOException {
    for (LocalProcess process : listProcesses(cluster)) {
      if (PERSISTENT_PROCESS_NAMES.contains(process.getName())) {
        sampler.sampleProcess(round, process);
      }
    }
    for (LocalNode node : cluster.getNodes()) {
      sampler.sampleDirectory(round, node.getName(), node.loadConfig().dataDirectory());
    }
    sampler.sampleDirectory(round, "archive", archiveRoot);
  }

  private String getArchiveUri(String directoryName) {
    return archiveRoot.resolve(directoryName).toUri().toString();
  }

  private static void deleteLogs(Workload workload, List<String> logNames) {
    try (TidemarkClient client = workload.connectClient(ClientOptions.builder().requestTimeout(START_TIMEOUT))) {
      for (String logName : logNames) {
        client.getAdmin().listConsumers(logName).stream().map(consumer -> ShardNames.getConsumerName(consumer.name()))
            .distinct().forEach(consumerName -> client.getAdmin().unregisterConsumer(logName, consumerName));
        client.getAdmin().deleteLog(Partitions.getLogName(logName));
      }
    }
  }

  /** A restart resets the counter, so only the persistent nodes are asked. */
  private static long measureRelayedBytes(LocalCluster cluster) throws IOException {
    long totalBytes = 0;
    for (LocalNode node : cluster.getNodes()) {
      if (PERSISTENT_PROCESS_NAMES.contains(node.getName())) {
        URI uri = URI.create("http://" + node.getStatus().httpAddress().orElseThrow() + "/metrics");
        try (InputStream metrics = uri.toURL().openStream()) {
          totalBytes += ResourceSampler.parseNumber(new String(metrics.readAllBytes(), StandardCharsets.UTF_8),
              "^tidemark_relayed_bytes_total (\\S+)");
        }
      }
    }
    return totalBytes;
  }

  private static List<LocalProcess> listProcesses(LocalCluster cluster) {
    return Stream.<LocalProcess>concat(cluster.getNodes().stream(), cluster.getProxies().stream()).toList();
  }
}
