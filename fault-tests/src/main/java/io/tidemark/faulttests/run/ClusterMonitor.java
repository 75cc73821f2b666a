package io.tidemark.faulttests.run;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Asks a cluster for the leader of the workload's log, and for the nodes that have rejoined. */
final class ClusterMonitor implements AutoCloseable {
  private static final String METADATA_LOG_NAME = "tidemark.metadata";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final TidemarkClient client;
  private final String logName;

  ClusterMonitor(Workload workload) {
    client = TidemarkClient.connect(workload.bootstrap(),
        ClientOptions.builder().requestTimeout(REQUEST_TIMEOUT).build());
    logName = workload.logName();
  }

  /** Returns the leader's node id, or 0 if there is none. */
  int findLeader() {
    return findStatus(logName).map(LogStatus::leaderId).orElse(0);
  }

  /** Returns the nodes whose replicas of the workload's log and of the metadata log are both active. */
  Set<Integer> findActiveNodes() {
    Set<Integer> nodeIds = findActiveReplicas(logName);
    nodeIds.retainAll(findActiveReplicas(METADATA_LOG_NAME));
    return nodeIds;
  }

  /** Returns whether there is a leader and {@code nodeCount} nodes are active before {@code timeout}. */
  boolean waitUntilActive(int nodeCount, Duration timeout) throws InterruptedException {
    return waitUntil(timeout, () -> findLeader() != 0 && findActiveNodes().size() >= nodeCount);
  }

  /** Returns whether the log commits an entry before {@code timeout}. Opening a session adds no record. */
  boolean waitUntilCommit(Duration timeout) throws InterruptedException {
    return waitUntil(timeout, () -> {
      try {
        client.openSession(logName).close();
        return true;
      } catch (TidemarkException _) {
        return false;
      }
    });
  }

  String describeLogs() {
    return findStatus(logName) + "\n" + findStatus(METADATA_LOG_NAME);
  }

  @Override
  public void close() {
    client.close();
  }

  private static boolean waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private Set<Integer> findActiveReplicas(String name) {
    return findStatus(name).stream().flatMap(status -> status.replicas().stream())
        .flatMap(replica -> replica.status().stream()).filter(status -> status.state() == ReplicaStatus.State.ACTIVE)
        .map(ReplicaStatus::nodeId).collect(Collectors.toCollection(TreeSet::new));
  }

  private Optional<LogStatus> findStatus(String name) {
    try {
      return Optional.of(client.getAdmin().getLogStatus(name));
    } catch (TidemarkException _) {
      return Optional.empty();
    }
  }
}
