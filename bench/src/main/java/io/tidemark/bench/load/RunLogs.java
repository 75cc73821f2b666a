package io.tidemark.bench.load;

import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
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

  RunLogs(RunContext context, TidemarkClient client) {
    this.context = context;
    this.client = client;
    admin = client.getAdmin();
  }

  void createLogs() {
    LogSettings settings = LogSettings.DEFAULTS.withChanges(context.options.logSettings());
    RandomGenerator random = new SecureRandom();
    for (int index = 0; index < context.workload.logs().count(); index++) {
      String name = context.options.logPrefix() + "-" + index;
      LogVerifier history = new LogVerifier(name, random.nextInt(), context.violations);
      context.logs.add(new BenchLog(name, history,
          new RetentionVerifier(history, settings.snapshotPolicy() == LogSettings.SnapshotPolicy.REQUIRED)));
    }
    long startNanos = System.nanoTime();
    createLogs(context.logs.stream().map(BenchLog::name).toList());
    creationTime = Duration.ofNanos(System.nanoTime() - startNanos);
    if (context.options.readReplicaCount() > 0) {
      ReadReplicaSetup.addReadReplicas(client, context.logs.stream().map(BenchLog::name).toList(),
          context.options.readReplicaCount(), context.options.timeout());
    }
    initialTermSum = sumTerms();
  }

  Duration getCreationTime() {
    return creationTime;
  }

  /** Reads each log again, and adds what the cluster reports about the logs to {@code result}. */
  void verifyLogs(ObjectNode result) throws InterruptedException {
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

  synchronized void deleteLogs() {
    deleted = true;
    try {
      for (; !createdNames.isEmpty(); createdNames.removeFirst()) {
        String name = createdNames.getFirst();
        admin.listConsumers(name).forEach(consumer -> admin.unregisterConsumer(name, consumer.name()));
        admin.deleteLog(name);
      }
    } catch (TidemarkException e) {
      context.options.notices().accept("warning: " + createdNames.size() + " logs named " + context.options.logPrefix()
          + "-N remain; unregister their consumers and run 'tidemark log delete'. Cause: " + e.getMessage());
      createdNames.clear();
    }
  }

  /** The lock lets a concurrent deletion see every log that exists. */
  private synchronized void createLogs(List<String> names) {
    if (deleted) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the run was cancelled");
    }
    try {
      admin.createLogs(names, context.options.logSettings());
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
