package io.tidemark.faulttests.run;

import io.tidemark.client.TidemarkException;
import io.tidemark.faulttests.history.Event;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The nodes that hold the log, for workers that read from a given one. As a worker, it follows moves. Thread-safe. */
final class KnownReplicas implements Worker {
  private static final Duration LOOKUP_INTERVAL = Duration.ofMillis(300);
  private static final Pattern NO_REPLICA_MESSAGE = Pattern.compile("node \\d+ has no replica of ");

  /** A failure that denied a replica on a node, in a step that began at {@code placementVersion} or later. */
  private record Denial(long placementVersion, String message) {}

  private final Queue<Denial> denials = new ConcurrentLinkedQueue<>();
  private volatile List<Integer> nodeIds = List.of();
  private volatile long placementVersion;
  private volatile boolean canMove;

  void initialize(Response.LogLocation location, int clusterNodeCount) {
    nodeIds = listNodeIds(location);
    placementVersion = location.placementVersion();
    canMove = clusterNodeCount > nodeIds.size();
  }

  /** Returns whether the cluster has a node that the log can move to. */
  boolean canMove() {
    return canMove;
  }

  List<Integer> getNodeIds() {
    return nodeIds;
  }

  /** Returns a version that is not newer than the replicas that later calls select. */
  long getPlacementVersion() {
    return placementVersion;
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
    updateLocation(() -> client.client.getClusterAdmin().locateLog(client.logName)).forEach(
        message -> client.history.writeEvent(new Event.Defect(client.history.measureInstant(),
            "a read failed although the log did not move: " + message)));
    return nodeIds;
  }

  /** Looks the log up, and returns the messages of earlier denials that the unchanged replicas prove wrong. */
  List<String> updateLocation(Supplier<Response.LogLocation> lookup) {
    int earlierCount = denials.size();
    Response.LogLocation location = lookup.get();
    nodeIds = listNodeIds(location);
    placementVersion = location.placementVersion();
    return Stream.generate(denials::remove).limit(earlierCount)
        .filter(denial -> denial.placementVersion() == location.placementVersion()).map(Denial::message).toList();
  }

  /** Returns whether a move may explain {@code failure}. The next lookup checks that. */
  boolean registerDenial(TidemarkException failure, long initialVersion) {
    String message = String.valueOf(failure.getMessage());
    return canMove && failure.getCode() == ErrorCode.INVALID_ARGUMENT && NO_REPLICA_MESSAGE.matcher(message).find()
        && denials.add(new Denial(initialVersion, message));
  }

  /**
   * Records a failure. A read from a node that the log has left is the one invalid request that the workload makes.
   *
   * @param initialVersion the result of {@link #getPlacementVersion} before the failed step
   */
  void recordFailure(RecordingClient client, TidemarkException failure, long initialVersion) {
    String message = String.valueOf(failure.getMessage());
    if (registerDenial(failure, initialVersion)) {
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
