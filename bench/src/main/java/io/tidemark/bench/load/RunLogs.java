package io.tidemark.bench.load;

import io.tidemark.bench.verify.FilterVerifier;
import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Creates, finally verifies and deletes the logs of a run. */
final class RunLogs {
  private static final int MAX_CONCURRENT_READS = 8;

  private final RunContext context;
  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final Deque<String> createdNames = new ArrayDeque<>();
  private Duration creationTime = Duration.ZERO;
  private long initialTermSum;
  private boolean deleted;

  /** What the coordinator chooses for all processes. */
  private record Identity(String logPrefix, long tagSeed) {}

  RunLogs(RunContext context, TidemarkClient client) {
    this.context = context;
    this.client = client;
    admin = client.getAdmin();
  }

  /** Returns once the coordinator has created the logs. */
  void prepareLogs() throws IOException, InterruptedException {
    Identity identity = context.group
        .exchangeValues("logs", new Identity(context.options.logPrefix(), new SecureRandom().nextLong()),
            Identity.class)
        .get(context.assignment.getCoordinatorIndex());
    boolean isCoordinator = context.assignment.isCoordinator();
    LogSettings settings = LogSettings.DEFAULTS.withChanges(context.options.logSettings());
    RandomGenerator random = new SplittableRandom(identity.tagSeed);
    for (int index = 0; index < context.workload.logs().count(); index++) {
      String name = context.workload.partitioned()
          ? Partitions.formatName(identity.logPrefix, index)
          : identity.logPrefix + "-" + index;
      LogVerifier history = new LogVerifier(name, random.nextInt(), context.violations);
      context.logs.add(new BenchLog(name, history,
          new RetentionVerifier(history,
              isCoordinator && settings.snapshotPolicy() == LogSettings.SnapshotPolicy.REQUIRED),
          new FilterVerifier(history)));
    }
    if (isCoordinator) {
      createLogs();
    }
    context.group.waitForAll("created");
  }

  private void createLogs() {
    long startNanos = System.nanoTime();
    createLogs(context.logs.stream().map(BenchLog::name).toList());
    creationTime = Duration.ofNanos(System.nanoTime() - startNanos);
    if (context.options.readReplicaCount() > 0) {
      ReadReplicaSetup.addReadReplicas(client, context.logs.stream().map(BenchLog::name).toList(),
          context.options.readReplicaCount(), context.options.timeout());
    }
    initialTermSum = sumTerms();
  }

  /** Reads each log again, and adds what the cluster reports about the logs to {@code result}. */
  void verifyLogs(ObjectNode result) throws InterruptedException {
    result.put("create_logs_s", Latencies.round(creationTime.toMillis() / 1e3));
    try {
      result.put("elections", sumTerms() - initialTermSum);
      AtomicLong floorAdvanceCount = new AtomicLong();
      AtomicLong recordCount = new AtomicLong();
      FinalRead finalRead = new FinalRead(context, client);
      TaskGroup.runForEach(context.logs, MAX_CONCURRENT_READS, log -> () -> {
        floorAdvanceCount.addAndGet(admin.listDecisions(log.name()).stream()
            .filter(decision -> decision.type() == Decision.Type.FLOOR_ADVANCE).count());
        recordCount.addAndGet(finalRead.verifyLog(log));
      });
      result.put("floor_advances", floorAdvanceCount.get()).put("final_read_records", recordCount.get());
    } catch (IOException | TidemarkException | IllegalStateException e) {
      context.recordFailure("the final read failed: " + e);
    }
  }

  void checkEvictions() {
    try {
      context.logs.forEach(log -> log.retention().checkEvictions(name -> log.isEvicted(admin, name)));
    } catch (TidemarkException e) {
      context.recordFailure("the consumers could not be listed: " + e);
    }
  }

  /** The coordinator deletes the logs. If the run was {@code aborted} it may be dead, so every process does. */
  synchronized void deleteLogs(boolean aborted) {
    if (aborted && !context.assignment.isCoordinator()) {
      context.logs.forEach(log -> createdNames.add(log.name()));
    }
    deleted = true;
    // After a signal, the checks of other threads continue during this cleanup.
    context.logs.forEach(log -> log.retention().noteConsumerRemoval());
    try {
      for (; !createdNames.isEmpty(); createdNames.removeFirst()) {
        deleteLog(createdNames.getFirst());
      }
    } catch (TidemarkException e) {
      context.options.notices().accept("warning: " + createdNames.size() + " logs such as " + createdNames.getFirst()
          + " remain; unregister their consumers and run 'tidemark log delete'. Cause: " + e.getMessage());
      createdNames.clear();
    }
  }

  private void deleteLog(String name) {
    ignoreIfRemoved(() -> {
      admin.listConsumers(name)
          .stream().map(consumer -> ShardNames.getConsumerName(consumer.name())).distinct()
          .forEach(consumerName -> ignoreIfRemoved(() -> admin.unregisterConsumer(name, consumerName)));
      // A partitioned log is deleted once its last partition has no consumers.
      if (!context.workload.partitioned() || name.equals(context.logs.getLast().name())) {
        admin.deleteLog(Partitions.getLogName(name));
      }
    });
  }

  private static void ignoreIfRemoved(Runnable removal) {
    try {
      removal.run();
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNKNOWN_LOG && e.getCode() != ErrorCode.UNKNOWN_CONSUMER) {
        throw e;
      }
    }
  }

  /** The lock lets a concurrent deletion see every log that exists. */
  private synchronized void createLogs(List<String> names) {
    if (deleted) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the run was cancelled");
    }
    Map<String, String> settings = new TreeMap<>(context.options.logSettings());
    if (context.workload.keyConditions()) {
      settings.put("key-conditions", "true");
    }
    if (context.workload.partitioned()) {
      admin.createPartitionedLog(Partitions.getLogName(names.getFirst()), names.size(), settings);
      createdNames.addAll(names);
      return;
    }
    try {
      admin.createLogs(names, settings);
      createdNames.addAll(names);
    } catch (TidemarkException e) {
      Set<String> requestedNames = Set.copyOf(names);
      try {
        admin.listLogs().stream().map(Response.LogLocation::name).filter(requestedNames::contains)
            .forEach(createdNames::add);
      } catch (TidemarkException listFailure) {
        e.addSuppressed(listFailure);
      }
      throw e;
    }
  }

  private long sumTerms() {
    return context.logs.stream().mapToLong(log -> admin.getLogStatus(log.name()).term()).sum();
  }
}
