package io.tidemark.faulttests.run;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.HistoryWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardNames;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Runs the workload against a cluster and writes its history. Workers retry through outages of any length. */
final class Recorder {
  /** The short timeout ends in an election or outage, which yields refused records and unknown outcomes. */
  private static final Duration SHORT_APPEND_TIMEOUT = Duration.ofMillis(500);
  private static final Duration LONG_APPEND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);
  private static final int PRODUCER_COUNT = 4;
  /** Five voters and two more replicas. */
  private static final int MAX_READ_NODE_COUNT = 7;
  private static final int MAX_PAUSED_PROBE_GAP_MILLIS = 6_000;
  private static final String PROBE_PREFIX = "probe";
  private static final String OUTAGE_PRODUCER_NAME = "outage-producer";
  private static final Map<String, Integer> CHECKPOINT_GAPS_MILLIS = Map.of("auditor", 300, "indexer", 3_000);

  private final Workload workload;
  private final HistoryWriter history;
  private final RetentionOperator operator;
  private final List<Thread> threads = new ArrayList<>();
  private final KnownReplicas replicas = new KnownReplicas();
  /** The offset at which the shards were registered, or -1 if the log has none. */
  private long shardStartOffset = -1;
  private volatile boolean running = true;
  private volatile boolean majorityDown;

  Recorder(Workload workload, HistoryWriter history) {
    this.workload = workload;
    this.history = history;
    operator = new RetentionOperator(workload);
  }

  /** Creates the log and its consumers, and starts the load. The cluster has to stay available until this returns. */
  void startLoad(boolean recreatesLog) {
    // Conditions and shards need format 3, as does the recreation. Even seeds cover a log that uses neither.
    boolean usesKeys = recreatesLog && workload.seed() % 2 != 0;
    int nodeCount;
    try (TidemarkClient client =
        workload.connectClient(ClientOptions.builder().requestTimeout(workload.finalTimeout()))) {
      nodeCount = client.getClusterAdmin().listNodes().nodes().size();
      long firstOffset = recreatesLog ? deletePredecessor(client) : 0;
      replicas.initialize(workload.createLog(client.getAdmin()), nodeCount);
      history.writeEvent(new Event.Begin(history.measureInstant(), Event.FORMAT_VERSION, history.getOriginEpochMicros(),
          workload.logName(), replicas.getNodeIds(), Workload.REQUIRED_KIND));
      if (recreatesLog) {
        history.writeEvent(new Event.Recreation(history.measureInstant(), firstOffset));
      }
      if (usesKeys) {
        client.getAdmin().updateSettings(workload.getWholeLogName(), Map.of("key-conditions", "true"));
        registerShards(client, firstOffset);
      }
      for (String name : CHECKPOINT_GAPS_MILLIS.keySet()) {
        long start = history.getTimeMicros();
        client.getAdmin().registerConsumer(workload.logName(), ConsumerRegistration.fromOffset(name, 0));
        history.writeEvent(new Event.Register(history.measureSince(start), name, firstOffset, false));
      }
    }
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      startWorker("producer" + index, index % 2 == 0 ? SHORT_APPEND_TIMEOUT : LONG_APPEND_TIMEOUT,
          new Producer(index < 2 ? "" : "outbox-" + index, (double) workload.recordsPerSecond() / PRODUCER_COUNT));
    }
    Map<String, Worker> workers = new HashMap<>();
    workers.put(OUTAGE_PRODUCER_NAME,
        (client, _) -> new Producer("", 0).appendInNextOutage(client, () -> running, () -> majorityDown));
    for (int index = 0; index < Math.min(nodeCount, MAX_READ_NODE_COUNT); index++) {
      workers.put("follower" + index, Readers.createFollower(replicas.createSelector(index)));
      workers.put(PROBE_PREFIX + index, Readers.createProbe(replicas.createSelector(index)));
    }
    if (replicas.canMove()) {
      workers.put("locator", replicas);
    }
    CHECKPOINT_GAPS_MILLIS.forEach((name, gapMillis) -> workers.put(name, new CheckpointingConsumer(name, gapMillis)));
    workers.put("offsets", Readers.createOffsetQuery());
    workers.put("unpinned", Readers.createUnpinnedReader());
    workers.put("scanner", Readers.createScanner(replicas));
    workers.put("lagging", new LaggingConsumer());
    workers.put("rewound", new RewoundConsumer());
    workers.put("restoring", new RestoringConsumer(replicas));
    workers.put("operator", operator);
    for (int index = 0; usesKeys && index < 2; index++) {
      workers.put("conditional" + index, new ConditionalProducer());
      workers.put("shards" + index, new ShardInstance());
    }
    addWorkers(workers);
  }

  private void registerShards(TidemarkClient client, long firstOffset) {
    shardStartOffset = firstOffset;
    long start = history.getTimeMicros();
    client.getAdmin().registerConsumer(workload.logName(),
        ConsumerRegistration.fromFloor(ShardInstance.CONSUMER_NAME).withShardCount(ShardInstance.SHARD_COUNT));
    for (int index = 0; index < ShardInstance.SHARD_COUNT; index++) {
      history.writeEvent(new Event.Register(history.measureSince(start),
          ShardNames.formatName(ShardInstance.CONSUMER_NAME, index), firstOffset, false));
    }
  }

  /**
   * Returns once every shard has advanced its checkpoint, or after the workload's final timeout. A shard at the first
   * offset prevents every cut, and the faults may leave too little time for its first assignment.
   */
  void waitForShardCheckpoints() throws InterruptedException {
    if (shardStartOffset < 0) {
      return;
    }
    List<String> shardNames = IntStream.range(0, ShardInstance.SHARD_COUNT)
        .mapToObj(index -> ShardNames.formatName(ShardInstance.CONSUMER_NAME, index)).toList();
    long deadlineNanos = System.nanoTime() + workload.finalTimeout().toNanos();
    try (TidemarkClient client =
        workload.connectClient(ClientOptions.builder().requestTimeout(workload.finalTimeout()))) {
      while (System.nanoTime() - deadlineNanos < 0 && client.getAdmin().listConsumers(workload.logName()).stream()
          .anyMatch(shard -> shardNames.contains(shard.name()) && shard.checkpointOffset() <= shardStartOffset)) {
        Thread.sleep(RecordingClient.POLL_TIMEOUT);
      }
    }
  }

  /** Starts workers beside those of {@link #startLoad}. */
  void addWorkers(Map<String, Worker> workers) {
    workers.forEach((name, worker) -> startWorker(name, LONG_APPEND_TIMEOUT, worker));
  }

  void setMajorityDown(boolean majorityDown) {
    this.majorityDown = majorityDown;
  }

  void stopLoad() {
    running = false;
  }

  /** Waits for the stopped load to end and for the cluster to serve, and reads its final state from every replica. */
  void finishHistory() throws InterruptedException {
    Instant stopDeadline = Instant.now().plus(STOP_TIMEOUT);
    for (Thread thread : threads) {
      if (!thread.join(Duration.between(Instant.now(), stopDeadline))) {
        recordDefect(thread.getName() + " did not stop within " + STOP_TIMEOUT + ": "
            + Arrays.toString(thread.getStackTrace()));
      }
    }
    long deadlineNanos = System.nanoTime() + workload.finalTimeout().toNanos();
    try (RecordingClient client = new RecordingClient("final", workload, history, LONG_APPEND_TIMEOUT)) {
      if (replicas.canMove()) {
        retryUntil(deadlineNanos, client, "lookup of the replicas", () -> client.recordResult(
            () -> replicas.updateNodeIds(client), (time, nodeIds) -> new Event.FinalReplicas(time, nodeIds)));
      }
      Map<String, Runnable> steps = new LinkedHashMap<>();
      // The commit of a new entry also decides every entry that an earlier leader left uncommitted.
      steps.put("append", () -> appendFinalRecord(client));
      steps.put("read below the floor", () -> new RestoringConsumer(replicas).readBelowFloor(client));
      replicas.getNodeIds().forEach(nodeId -> steps.put("read from node " + nodeId, () -> client.recordResult(
          () -> client.readToEnd(nodeId, false), (time, endOffset) -> new Event.FinalRead(time, nodeId, endOffset))));
      steps.put("fetch of snapshots",
          () -> client.listSnapshots().forEach(snapshot -> client.fetchSnapshot(snapshot, false)));
      steps.put("read of decisions", () -> client.readDecisions(1));
      if (!workload.archiveUri().isEmpty()) {
        steps.put("read of the archive", new ArchiveReadback(client, workload.archiveUri())::readArchive);
      }
      for (Map.Entry<String, Runnable> step : steps.entrySet()) {
        retryUntil(deadlineNanos, client, step.getKey(), step.getValue());
      }
    }
    history.writeEvent(new Event.End(history.measureInstant()));
  }

  /** A stopped worker may have left the log full, which is correct behaviour and must not fail the run. */
  private void appendFinalRecord(RecordingClient client) {
    try {
      new Producer("", 0).appendOnce(client);
    } catch (TidemarkException e) {
      if (e.getCode() == ErrorCode.DISK_FULL) {
        client.admin.updateSettings(workload.getWholeLogName(),
            Map.of("max-bytes", Long.toString(2 * workload.getBudgetBytes())));
      }
      throw e;
    }
  }

  private void retryUntil(long deadlineNanos, RecordingClient client, String description, Runnable step)
      throws InterruptedException {
    while (true) {
      try {
        step.run();
        return;
      } catch (TidemarkException e) {
        // No move is in progress, so no replica may be denied.
        client.recordFailure(e);
        if (System.nanoTime() - deadlineNanos > 0) {
          recordDefect("the final " + description + " did not succeed within " + workload.finalTimeout() + ": " + e);
          return;
        }
        Thread.sleep(RecordingClient.POLL_TIMEOUT);
      }
    }
  }

  private void startWorker(String name, Duration appendTimeout, Worker worker) {
    threads.add(Thread.ofPlatform().name(name).daemon().start(() -> {
      try (RecordingClient client = new RecordingClient(name, workload, history, appendTimeout)) {
        while (running) {
          long placementVersion = replicas.getPlacementVersion();
          try {
            waitWhilePaused(client);
            worker.runStep(client, () -> running && !workload.isPaused(history.getTimeMicros()));
          } catch (TidemarkException e) {
            replicas.recordFailure(client, e, placementVersion);
            Thread.sleep(RecordingClient.POLL_TIMEOUT);
          }
        }
      } catch (InterruptedException | RuntimeException e) {
        recordDefect(name + " stopped with " + e + " at " + Arrays.toString(e.getStackTrace()));
      }
    }));
  }

  /** A probe sometimes returns early, so that replicas are also asked while they sleep. */
  private void waitWhilePaused(RecordingClient client) throws InterruptedException {
    if (client.name.equals(OUTAGE_PRODUCER_NAME)) {
      return;
    }
    long endMicros = client.name.startsWith(PROBE_PREFIX)
        ? history.getTimeMicros() + 1_000L * client.random.nextInt(MAX_PAUSED_PROBE_GAP_MILLIS)
        : Long.MAX_VALUE;
    while (running && workload.isPaused(history.getTimeMicros()) && history.getTimeMicros() < endMicros) {
      Thread.sleep(RecordingClient.POLL_TIMEOUT);
    }
  }

  private void recordDefect(String description) {
    history.writeEvent(new Event.Defect(history.measureInstant(), description));
  }

  /** Creates and deletes a log of the workload's name, and returns its end offset. */
  private long deletePredecessor(TidemarkClient client) {
    workload.createLog(client.getAdmin());
    long endOffset;
    try (AppendSession session = client.openSession(workload.logName())) {
      endOffset = session.append(null, new byte[0]).join() + 1;
    }
    client.getAdmin().deleteLog(workload.getWholeLogName());
    return endOffset;
  }
}
