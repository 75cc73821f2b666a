package io.tidemark.bench.demo;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.FlushStallShim;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.bench.load.LoadOptions;
import io.tidemark.bench.load.LoadRun;
import io.tidemark.bench.load.RunClock;
import io.tidemark.bench.load.TaskGroup;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadParser;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkException;
import io.tidemark.server.config.NodeSetting;
import io.tidemark.transport.Credentials;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** Starts five nodes, runs {@link DemoScenario} under load, and reports whether every guarantee held. */
public final class Demo {
  static final String INDEXER_GROUP = "indexer";
  static final long RETAIN_BYTES = 8 << 20;

  /** The scenario stops the load; the duration is only an upper bound. */
  private static final String WORKLOAD = """
      {"duration_s": 3600, "warmup_s": 0, "payload": "json", "rate": 2000, "producers": {"count": 6},
       "readers": [{"name": "projection", "count": 4, "checkpoint_interval_ms": 500},
                   {"name": "%s", "count": 1, "checkpoint_interval_ms": 500}],
       "snapshots": {"interval_s": 1, "size_bytes": 65536}}""".formatted(INDEXER_GROUP);
  private static final Map<String, String> LOG_SETTINGS = Map.of("retain-bytes", Long.toString(RETAIN_BYTES),
      "segment-bytes", "2MiB");
  private static final int STATUS_INTERVAL_SECONDS = 2;

  private final Narrator narrator;
  private final Duration timeout;

  /**
   * Creates a demo that waits at most {@code timeout} for each expected change.
   *
   * @param events receives objects with the keys {@code event} and {@code message}, one at a time
   */
  public Demo(Consumer<ObjectNode> events, Duration timeout) {
    narrator = new Narrator(events);
    this.timeout = timeout;
  }

  /** Starts {@code cluster}, which the caller closes or keeps, and returns whether every check passed. */
  public boolean run(TemporaryCluster cluster, int basePort) throws IOException, InterruptedException {
    ClusterOptions options = ClusterOptions.DEFAULTS.withBasePort(basePort)
        .withSettings(Map.of(NodeSetting.DISK_CAPACITY.getKey(), "1GiB", NodeSetting.ARCHIVE_ROOTS.getKey(),
            cluster.getArchiveUri()));
    narrator.beginStep("Start five nodes in three racks");
    boolean canStall = enableFlushStalls(cluster, options.nodeCount());
    cluster.start(options, false, timeout);
    String bootstrap = cluster.getCluster().getBootstrap();
    narrator.addNote("The nodes are in " + cluster.getCluster().getDirectory() + ", from port " + basePort + ".");
    Workload workload = WorkloadParser.parse(WORKLOAD.getBytes(StandardCharsets.UTF_8), narrator::addNote);
    try (LoadRun run = new LoadRun(workload,
        new LoadOptions(bootstrap, Credentials.NONE, "payments", LOG_SETTINGS, timeout, true, narrator::addNote))) {
      run.prepare();
      run.start();
      TaskGroup statusTask = TaskGroup.ofPlatformThreads("status", run::recordFailure);
      statusTask.start(() -> printStatusLines(run));
      try {
        new DemoScenario(run, cluster.getFaults(), narrator, bootstrap, timeout).runSteps(canStall,
            cluster.getArchiveUri());
      } catch (TimeoutException | TidemarkException e) {
        run.recordFailure("the scenario stopped: " + e.getMessage());
      }
      run.stopLoad();
      statusTask.join(timeout);
      narrator.beginStep("Stop the load and read the log again from each of the five replicas");
      ObjectNode result = run.finish(() -> cluster.getFaults().takeUnexpectedExits().forEach(run::recordFailure));
      checkHistory(run, result);
      return narrator.printOutcome(run.getViolations(), result);
    }
  }

  private boolean enableFlushStalls(TemporaryCluster cluster, int nodeCount) throws IOException, InterruptedException {
    try {
      cluster.enableFlushStalls(nodeCount);
      return true;
    } catch (FlushStallShim.UnavailableException e) {
      narrator.addNote("The steps with stalled disks are skipped: " + e.getMessage());
      return false;
    }
  }

  private void printStatusLines(LoadRun run) throws InterruptedException {
    RunClock clock = run.getClock();
    long previousNanos = 0;
    long previousCount = 0;
    for (int second = 0; clock.waitUntil(TimeUnit.SECONDS.toNanos(second + STATUS_INTERVAL_SECONDS));) {
      LogStatus status = run.getClient().getAdmin().getLogStatus(run.getFirstLogName());
      long nowNanos = clock.getNanos();
      long count = run.getAppends().getAcknowledgedCount();
      second = Math.min((int) TimeUnit.NANOSECONDS.toSeconds(nowNanos), run.getTimeline().getSecondCount());
      narrator.printStatus(second, Math.round((count - previousCount) * 1e9 / (nowNanos - previousNanos)),
          run.getTimeline().describeSecond(second - 1), status);
      previousNanos = nowNanos;
      previousCount = count;
    }
  }

  private void checkHistory(LoadRun run, ObjectNode result) {
    long acknowledgedCount = result.path("acknowledged").asLong();
    long unreadCount = result.path("unread").asLong();
    long retainedCount = result.path("final_read_records").asLong();
    long endOffset = run.getEndOffset();
    narrator.check(Guarantee.DURABILITY, acknowledgedCount > 0 && unreadCount == 0,
        (acknowledgedCount - unreadCount) + " of " + acknowledgedCount + " acknowledged records were read back.");
    narrator.check(Guarantee.CONSISTENCY, retainedCount > 0,
        "Each replica returned the " + retainedCount + " retained records.");
    narrator.check(Guarantee.SESSION_ORDER, endOffset == acknowledgedCount,
        "The " + acknowledgedCount + " appends took " + endOffset + " offsets, retries included.");
  }
}
