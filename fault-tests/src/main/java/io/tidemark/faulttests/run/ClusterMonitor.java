package io.tidemark.faulttests.run;

import io.tidemark.client.ClientOptions;
import io.tidemark.client.ClusterAdmin;
import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Asks a cluster for the leaders of the workload's logs, and for the nodes that have rejoined. */
final class ClusterMonitor implements AutoCloseable {
  private static final String METADATA_LOG_NAME = "tidemark.metadata";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Set<ReplicaStatus.State> SERVING_STATES =
      Set.of(ReplicaStatus.State.ACTIVE, ReplicaStatus.State.READ_REPLICA);

  private final TidemarkClient client;
  private final List<String> workloadLogNames;
  private final List<String> logNames;
  private final int nodeCount;

  ClusterMonitor(Workload workload, List<String> workloadLogNames, int nodeCount) {
    client = workload.connectClient(ClientOptions.builder().requestTimeout(REQUEST_TIMEOUT));
    this.workloadLogNames = workloadLogNames;
    this.nodeCount = nodeCount;
    logNames = Stream.concat(workloadLogNames.stream(), Stream.of(METADATA_LOG_NAME)).toList();
  }

  /** Returns the names of the workload's logs and of the metadata log. */
  List<String> getLogNames() {
    return logNames;
  }

  ClusterAdmin getClusterAdmin() {
    return client.getClusterAdmin();
  }

  /** Returns the node id of the leader of one of the workload's logs, or 0 if it has none. */
  int findLeader(RandomGenerator random) {
    return findLeader(workloadLogNames.get(random.nextInt(workloadLogNames.size())));
  }

  /** Returns the nodes all of whose replicas serve, that of the metadata log included. */
  Set<Integer> findActiveNodes() {
    Set<Integer> nodeIds = IntStream.rangeClosed(1, nodeCount).boxed().collect(Collectors.toCollection(TreeSet::new));
    for (String logName : logNames) {
      Optional<LogStatus> logStatus = findStatus(logName);
      if (logStatus.isEmpty()) {
        return Set.of();
      }
      logStatus.get().replicas().stream()
          .filter(replica -> replica.status().filter(status -> SERVING_STATES.contains(status.state())).isEmpty())
          .forEach(replica -> nodeIds.remove(replica.node().nodeId()));
    }
    return nodeIds;
  }

  /** Returns whether every log has a leader and {@code activeCount} nodes are active before {@code timeout}. */
  boolean waitUntilActive(int activeCount, Duration timeout) throws InterruptedException {
    return waitUntil(timeout, () -> workloadLogNames.stream().allMatch(logName -> findLeader(logName) != 0)
        && findActiveNodes().size() >= activeCount);
  }

  /** Returns whether every log commits an entry before {@code timeout}. Opening a session adds no record. */
  boolean waitUntilCommit(Duration timeout) throws InterruptedException {
    return waitUntil(timeout, () -> {
      workloadLogNames.forEach(logName -> client.openSession(logName).close());
      return true;
    });
  }

  /** Returns whether all moves finish before {@code timeout}. */
  boolean waitUntilMoved(Duration timeout) throws InterruptedException {
    return waitUntil(timeout, () -> {
      Response.MoveList list = getClusterAdmin().listMoves();
      return list.moves().isEmpty() && list.pendingCount() == 0;
    });
  }

  String describeLogs() {
    return logNames.stream().map(logName -> logName + ": " + findStatus(logName)).collect(Collectors.joining("\n"));
  }

  @Override
  public void close() {
    client.close();
  }

  private static boolean waitUntil(Duration timeout, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!isSatisfied(condition)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }

  private static boolean isSatisfied(BooleanSupplier condition) {
    try {
      return condition.getAsBoolean();
    } catch (TidemarkException _) {
      return false;
    }
  }

  private int findLeader(String logName) {
    return findStatus(logName).map(LogStatus::leaderId).orElse(0);
  }

  private Optional<LogStatus> findStatus(String name) {
    try {
      return Optional.of(client.getAdmin().getLogStatus(name));
    } catch (TidemarkException _) {
      return Optional.empty();
    }
  }
}
