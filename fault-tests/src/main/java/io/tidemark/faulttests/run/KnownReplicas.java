package io.tidemark.faulttests.run;

import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The nodes that hold the log, for workers that read from a given one. As a worker, it follows moves. Thread-safe. */
final class KnownReplicas implements Worker {
  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(300);
  private static final Pattern NO_REPLICA_MESSAGE = Pattern.compile("node \\d+ has no replica of ");

  private volatile List<Integer> nodeIds = List.of();
  private volatile boolean canMove;

  void initialize(Response.LogLocation location, int clusterNodeCount) {
    nodeIds = listNodeIds(location);
    canMove = clusterNodeCount > nodeIds.size();
  }

  /** Returns whether the cluster has a node that the log can move to. */
  boolean canMove() {
    return canMove;
  }

  List<Integer> getNodeIds() {
    return nodeIds;
  }

  /** Returns a function that gives the replica at {@code index}, modulo their current number. */
  IntSupplier createSelector(int index) {
    return () -> {
      List<Integer> current = nodeIds;
      return current.get(index % current.size());
    };
  }

  int selectRandomNode(RandomGenerator random) {
    return createSelector(random.nextInt(Integer.MAX_VALUE)).getAsInt();
  }

  List<Integer> updateNodeIds(RecordingClient client) {
    List<Integer> current = listNodeIds(client.client.getClusterAdmin().locateLog(client.logName));
    nodeIds = current;
    return current;
  }

  /** Records a failure. A read from a node that the log has left is the one invalid request that the workload makes. */
  void recordFailure(RecordingClient client, TidemarkException failure) {
    String message = String.valueOf(failure.getMessage());
    if (canMove && failure.getCode() == ErrorCode.INVALID_ARGUMENT && NO_REPLICA_MESSAGE.matcher(message).find()) {
      client.history.writeEvent(new Event.Failure(client.history.measureInstant(), client.name, "MOVED", message));
    } else {
      client.recordFailure(failure);
    }
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    updateNodeIds(client);
    Thread.sleep(LOOKUP_INTERVAL);
  }

  private static List<Integer> listNodeIds(Response.LogLocation location) {
    return Stream.concat(location.replicas().stream().map(NodeInfo::nodeId), location.readReplicaIds().stream())
        .distinct().sorted().toList();
  }
}
