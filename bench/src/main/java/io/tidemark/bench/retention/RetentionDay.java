package io.tidemark.bench.retention;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.DirectoryTrees;
import io.tidemark.bench.cluster.LocalCluster;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.protocol.model.RetentionExplanation;
import io.tidemark.server.config.NodeSetting;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs 25 hours of a log that takes 150 MB/s on disks of 4 TB, scaled to disks of 256 MiB and hours of a few seconds,
 * and checks what retention does with each lagging reader.
 */
public final class RetentionDay {
  private static final String LOG = "events";
  private static final long DISK_BYTES = 256 << 20;
  private static final double DISK_FRACTION_PER_HOUR = 150e6 * 3600 / 4e12;
  private static final int SAMPLES_PER_HOUR = 12;
  private static final int SNAPSHOT_BYTES = 64 << 10;

  /** The outcome of one expectation. */
  public record Check(double hour, String expectation, boolean passed) {}

  private final Duration hourLength;
  private final Duration timeout;
  private final Consumer<Check> onCheck;
  private final DayPlot plot = new DayPlot();
  private final List<Future<?>> tasks = new ArrayList<>();
  private long startNanos;
  private long peakDiskBytes;
  private boolean allPassed = true;

  public RetentionDay(Duration hourLength, Duration timeout, Consumer<Check> onCheck) {
    this.hourLength = hourLength;
    this.timeout = timeout;
    this.onCheck = onCheck;
  }

  /** Returns the plot of the part of the day that has run. */
  public String renderPlot() {
    return plot.renderSvg();
  }

  /** Starts {@code temporary}, runs the day on it, and returns whether every check passed. */
  public boolean runDay(TemporaryCluster temporary, int basePort) throws IOException, InterruptedException {
    temporary.start(ClusterOptions.DEFAULTS.withBasePort(basePort)
        .withSettings(Map.of(NodeSetting.DISK_CAPACITY.getKey(), Long.toString(DISK_BYTES))), false, timeout);
    ExecutorService executor = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
    try (TidemarkClient client = TidemarkClient.connect(temporary.getCluster().getBootstrap())) {
      client.getAdmin().createLog(LOG);
      new Run(temporary.getCluster(), client, executor).runSchedule();
    } catch (ExecutionException e) {
      throw new IOException("a producer or consumer failed: " + e.getCause(), e);
    } finally {
      executor.shutdownNow();
    }
    return allPassed;
  }

  private double getHour() {
    return (double) (System.nanoTime() - startNanos) / hourLength.toNanos();
  }

  private void reportCheck(String expectation, boolean passed) {
    allPassed &= passed;
    onCheck.accept(new Check(getHour(), expectation, passed));
  }

  private final class Run {
    private final LocalCluster cluster;
    private final TidemarkClient client;
    private final TidemarkAdmin admin;
    private final ExecutorService executor;
    private final DayProducer producer;
    private final DayConsumer projection;
    private final DayConsumer indexer;
    private final DayConsumer exporter;
    private long sampleCount;

    Run(LocalCluster cluster, TidemarkClient client, ExecutorService executor) {
      this.cluster = cluster;
      this.client = client;
      this.executor = executor;
      admin = client.getAdmin();
      producer = new DayProducer(client, LOG, DISK_BYTES * DISK_FRACTION_PER_HOUR / hourLength.toMillis());
      projection = new DayConsumer(client, LOG,
          ConsumerRegistration.fromFloor("projection").withSnapshotKind("ledger"));
      indexer = new DayConsumer(client, LOG, ConsumerRegistration.fromFloor("indexer").withEvictable(true));
      exporter = new DayConsumer(client, LOG, ConsumerRegistration.fromFloor("exporter"));
    }

    void runSchedule() throws IOException, InterruptedException, ExecutionException {
      startNanos = System.nanoTime();
      startTask(producer::appendUntilStopped);
      List.of(projection, indexer, exporter).forEach(consumer -> startTask(consumer::consumeUntilStopped));
      runLaggingIndexer();
      runAbsentReplica();
      runDeadConsumers();
      producer.stop();
      projection.stop();
      for (Future<?> task : tasks) {
        task.get();
      }
      reportCheck("the decision records form an intact hash chain",
          DecisionChain.findDefect(admin.listDecisions(LOG)).isEmpty());
      reportCheck("the data directory stayed within the disk; its peak was " + 100 * peakDiskBytes / DISK_BYTES + "%",
          peakDiskBytes <= DISK_BYTES);
    }

    private void runLaggingIndexer() throws IOException, InterruptedException, ExecutionException {
      runUntil(2, "indexer pauses");
      indexer.setPaused(true);
      runUntil(8, "indexer resumes");
      long endOffset = admin.getOffsets(LOG).endOffset();
      indexer.setPaused(false);
      runUntil(10, "replica stops");
      reportCheck("an indexer 6 hours behind catches up; nothing is evicted or refused", indexer
          .getNextOffset() > endOffset && producer.getRefusalCount() == 0 && listEvictedNames().isEmpty());
    }

    private void runAbsentReplica() throws IOException, InterruptedException, ExecutionException {
      // Node 1 stays up, because its disk is the one that is measured.
      LocalNode absent = cluster.getNode(admin.getLogStatus(LOG).leaderId() == 2 ? 3 : 2);
      absent.kill();
      runUntil(12, "trim; replica restarts");
      long floorOffset = admin.trimLog(LOG).floorOffset();
      reportCheck("the cut that passes a replica 2 hours behind names it", admin.findDecision(LOG, floorOffset - 1)
          .filter(decision -> decision.replicasLeftBehind().contains(absent.getNodeId())).isPresent());
      startTask(() -> absent.start(timeout));
      runUntil(13, "indexer stops");
      indexer.stop();
      long endOffset = admin.getOffsets(LOG).endOffset();
      runUntil(16, "exporter stops");
      reportCheck("that replica recovers from a checkpoint under full load",
          admin.getLogStatus(LOG).replicas().stream().flatMap(replica -> replica.status().stream())
              .anyMatch(status -> status.nodeId() == absent.getNodeId() && status.visibleOffset() > endOffset
                  && status.state() == ReplicaStatus.State.ACTIVE && status.firstStoredOffset() > 0));
    }

    private void runDeadConsumers() throws IOException, InterruptedException, ExecutionException {
      exporter.stop();
      runUntil(21, "");
      reportCheck("an evictable consumer that never returns is evicted, and appends never stop",
          listEvictedNames().equals(List.of("indexer")) && producer.getRefusalCount() == 0);
      runUntil(24, "operator evicts exporter");
      reportCheck("a protected consumer that never returns stops appends, and the refusal names it",
          producer.getLastRefusal().contains("'exporter'") && listEvictedNames().equals(List.of("indexer")));
      long endOffset = admin.getOffsets(LOG).endOffset();
      admin.evictConsumer(LOG, "exporter", "its owner confirmed that it is retired");
      runUntil(25, "");
      reportCheck("appends resume after an operator evicts it", projection.getNextOffset() > endOffset);
    }

    /** Samples until {@code hour}, and then marks the next step in the plot unless {@code event} is empty. */
    private void runUntil(int hour, String event) throws IOException, InterruptedException, ExecutionException {
      for (; sampleCount <= (long) hour * SAMPLES_PER_HOUR; sampleCount++) {
        TimeUnit.NANOSECONDS
            .sleep(startNanos + hourLength.toNanos() * sampleCount / SAMPLES_PER_HOUR - System.nanoTime());
        for (Future<?> task : tasks) {
          if (task.isDone()) {
            task.get();
          }
        }
        if (sampleCount % (SAMPLES_PER_HOUR / 2) == 0) {
          long offset = projection.getNextOffset();
          startTask(() -> client.getSnapshots().publishSnapshot(LOG, offset, "ledger", new byte[SNAPSHOT_BYTES]));
        }
        // A sample that is already late is skipped, so that slow samples do not delay the schedule.
        if (getHour() * SAMPLES_PER_HOUR < sampleCount + 1) {
          takeSample();
        }
      }
      if (!event.isEmpty()) {
        plot.addEvent(event, getHour());
      }
    }

    private void takeSample() throws IOException {
      double hour = getHour();
      RetentionExplanation explanation = admin.explainRetention(LOG);
      long diskBytes = DirectoryTrees.measureBytes(cluster.getNode(1).getStatus().dataDirectory());
      peakDiskBytes = Math.max(peakDiskBytes, diskBytes);
      plot.addPercentage("files on node 1", hour, 100.0 * diskBytes / DISK_BYTES);
      plot.addPercentage("use of the budget", hour, 100.0 * explanation.usedBytes() / DISK_BYTES);
      plot.addPercentage("refusal threshold", hour, 100.0 * explanation.refusalBytes() / DISK_BYTES);
      plot.addPercentage("eviction threshold", hour, 100.0 * explanation.evictionBytes() / DISK_BYTES);
      plot.addPercentage("retain-bytes", hour, 100.0 * explanation.retainBytes() / DISK_BYTES);
      plot.addOffset("end", hour, explanation.endOffset());
      plot.addOffset("floor", hour, explanation.floorOffset());
      for (ConsumerInfo consumer : admin.listConsumers(LOG)) {
        if (consumer.state() == ConsumerInfo.State.REGISTERED) {
          plot.addOffset(consumer.name() + " checkpoint", hour, consumer.checkpointOffset());
        } else if (consumer.evictable()) {
          plot.addEvent(consumer.name() + " is evicted", hour);
        }
      }
      if (explanation.refusingAppends()) {
        plot.addEvent("appends are refused", hour);
      }
    }

    private List<String> listEvictedNames() {
      return admin.listDecisions(LOG).stream().filter(decision -> decision.type() == Decision.Type.EVICTION)
          .map(Decision::subject).toList();
    }

    private void startTask(Task task) {
      tasks.add(executor.submit((Callable<Boolean>) () -> {
        task.run();
        return true;
      }));
    }
  }

  private interface Task {
    void run() throws IOException, InterruptedException;
  }
}
