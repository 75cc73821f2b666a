package io.tidemark.bench.load;

import io.tidemark.bench.verify.LogVerifier;
import io.tidemark.bench.verify.RetentionVerifier;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;
import tools.jackson.databind.node.ObjectNode;

/** Creates, finally verifies and deletes the logs of a run. */
final class RunLogs {
  private static final int MAX_CONCURRENT_REQUESTS = 16;

  private final RunContext context;
  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final Deque<String> createdNames = new ConcurrentLinkedDeque<>();
  /** Creations share it, so that a concurrent deletion sees every log that exists. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private Duration creationTime = Duration.ZERO;
  private long initialTermSum;
  private boolean deleted;

  RunLogs(RunContext context, TidemarkClient client) {
    this.context = context;
    this.client = client;
    admin = client.getAdmin();
  }

  void createLogs() throws IOException, InterruptedException {
    LogSettings settings = LogSettings.DEFAULTS.withChanges(context.options.logSettings());
    RandomGenerator random = new SecureRandom();
    for (int index = 0; index < context.workload.logs().count(); index++) {
      String name = context.options.logPrefix() + "-" + index;
      LogVerifier history = new LogVerifier(name, random.nextInt(), context.violations);
      context.logs.add(new BenchLog(name, history,
          new RetentionVerifier(history, settings.snapshotPolicy() == LogSettings.SnapshotPolicy.REQUIRED)));
    }
    long startNanos = System.nanoTime();
    TaskGroup.runForEach(context.logs, MAX_CONCURRENT_REQUESTS, log -> () -> createLog(log.name()));
    creationTime = Duration.ofNanos(System.nanoTime() - startNanos);
    initialTermSum = sumTerms();
  }

  Duration getCreationTime() {
    return creationTime;
  }

  /** Reads each log again, and adds what the cluster reports about the logs to {@code result}. */
  void verifyLogs(ObjectNode result) throws InterruptedException {
    try {
      result.put("elections", sumTerms() - initialTermSum);
      long floorAdvanceCount = 0;
      long recordCount = 0;
      FinalRead finalRead = new FinalRead(context, client);
      for (BenchLog log : context.logs) {
        floorAdvanceCount += admin.listDecisions(log.name()).stream()
            .filter(decision -> decision.type() == Decision.Type.FLOOR_ADVANCE).count();
        recordCount += finalRead.verifyLog(log);
      }
      result.put("floor_advances", floorAdvanceCount).put("final_read_records", recordCount);
    } catch (IOException | TidemarkException | IllegalStateException e) {
      context.recordFailure("the final read failed: " + e);
    }
  }

  void deleteLogs() {
    lock.writeLock().lock();
    try {
      deleted = true;
      for (; !createdNames.isEmpty(); createdNames.removeFirst()) {
        String name = createdNames.getFirst();
        admin.listConsumers(name).forEach(consumer -> admin.unregisterConsumer(name, consumer.name()));
        admin.deleteLog(name);
      }
    } catch (TidemarkException e) {
      context.options.notices().accept("warning: " + createdNames.size() + " logs named " + context.options.logPrefix()
          + "-N remain; unregister their consumers and run 'tidemark log delete'. Cause: " + e.getMessage());
      createdNames.clear();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void createLog(String name) {
    lock.readLock().lock();
    try {
      if (deleted) {
        throw TidemarkException.of(ErrorCode.CLOSED, "the run was cancelled");
      }
      admin.createLog(name, context.options.logSettings());
      createdNames.add(name);
    } finally {
      lock.readLock().unlock();
    }
  }

  private long sumTerms() {
    return context.logs.stream().mapToLong(log -> admin.getLogStatus(log.name()).term()).sum();
  }
}
