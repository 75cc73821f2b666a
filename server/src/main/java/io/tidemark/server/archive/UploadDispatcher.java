package io.tidemark.server.archive;

import io.tidemark.archive.ArchiveTree;
import io.tidemark.archive.Futures;
import io.tidemark.archive.SliceCache;
import io.tidemark.core.consensus.FollowerStatus;
import io.tidemark.core.consensus.Leader;
import io.tidemark.protocol.message.ArchiveMessage;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.service.ReplicaAccess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
/** Sends a leader's upload requests to its followers in turn, and repeats each until one succeeds. */
final class UploadDispatcher {
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_BYTES_PER_SECOND = 2 << 20;
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_BACKOFF_EXPONENT = 5;

  /** An attempt has stalled once it has taken this many times as long as a later one on another node. */
  private static final int STALL_FACTOR = 4;
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For this long, a node with a stalled attempt gets only the tasks that the others cannot do. */
  private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Success(int nodeId, long startNanos, long durationNanos, long sizeBytes) {}

  /** One request across its attempts. */
  static final class Task {
    final LogRequest request;
    final long sizeBytes;

    /** Present once the upload has succeeded. */
    Optional<List<ArchiveRef>> objects = Optional.empty();

    /** The node of the attempt in progress, or 0. */
    private int nodeId;
    private int failureCount;
    private long startNanos;
    private long retryNanos;

    Task(LogRequest request, long sizeBytes) {
      this.request = request;
      this.sizeBytes = sizeBytes;
    }

    int getFailureCount() {
      return failureCount;
    }
  }

  private final ArchiveAccess archive;
  private final ReplicaAccess replica;
  private final Leader leader;
  private final BooleanSupplier isCurrent;
  private final Runnable onSuccess;
  private final Consumer<String> onFailure;
  private final Map<Integer, Long> stallNanosByNodeId = new TreeMap<>();
  private Optional<Success> lastSuccess = Optional.empty();
  private int attemptCount;

  UploadDispatcher(ArchiveAccess archive, Leader leader, BooleanSupplier isCurrent, Runnable onSuccess,
      Consumer<String> onFailure) {
    this.archive = archive;
    this.leader = leader;
    this.isCurrent = isCurrent;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
    replica = archive.replica();
  }

  static long computeRetryDelayNanos(int failureCount) {
    return MIN_RETRY_DELAY_NANOS << Math.min(failureCount - 1, MAX_BACKOFF_EXPONENT);
  }

  /** Starts an attempt if one is due, and abandons one whose node no longer answers or is far slower than another. */
  void continueTask(Task task) {
    if (task.objects.isPresent()) {
      return;
    }
    List<NodeInfo> workers = listWorkers();
    if (task.nodeId != 0 && task.nodeId != replica.getNodeId()
        && workers.stream().noneMatch(worker -> worker.nodeId() == task.nodeId)) {
      failAttempt(task, task.failureCount, "node " + task.nodeId + " stopped answering during an upload");
    }
    if (task.nodeId != 0 && lastSuccess.filter(success -> hasStalled(task, success)).isPresent()) {
      failAttempt(task, task.failureCount, "an upload by node " + task.nodeId + " stalled");
    }
    if (task.nodeId == 0 && !workers.isEmpty()
        && (task.failureCount == 0 || replica.getNanoTime() - task.retryNanos >= 0)) {
      startAttempt(task, selectWorker(task, workers));
    }
  }

  /** Commits are in order, so one node whose store hangs would otherwise delay all of them by its timeouts. */
  private boolean hasStalled(Task task, Success success) {
    double sizeRatio = Math.max(1, (double) task.sizeBytes / Math.max(1, success.sizeBytes));
    long stallNanos = Math.max(MIN_STALL_NANOS, (long) (STALL_FACTOR * sizeRatio * success.durationNanos));
    return success.nodeId != task.nodeId && success.startNanos - task.startNanos >= 0
        && replica.getNanoTime() - task.startNanos > stallNanos;
  }

  /** The other nodes may lack what {@code task} needs, so it goes to any node once it has failed on all of them. */
  private NodeInfo selectWorker(Task task, List<NodeInfo> workers) {
    stallNanosByNodeId.values().removeIf(stallNanos -> replica.getNanoTime() - stallNanos > EXCLUSION_NANOS);
    List<NodeInfo> preferred =
        workers.stream().filter(worker -> !stallNanosByNodeId.containsKey(worker.nodeId())).toList();
    List<NodeInfo> candidates = preferred.isEmpty() || task.failureCount > preferred.size() ? workers : preferred;
    return candidates.get(Math.floorMod(attemptCount++, candidates.size()));
  }

  /** The leader's links carry the appends, so it uploads only if it is the only voter. */
  private List<NodeInfo> listWorkers() {
    return replica.context().nodeDirectory().listDialedNodes(replica.getRaft().getMembership().voters().size() == 1
        ? List.of(replica.getNodeId())
        : leader.getFollowers().stream().filter(follower -> follower.active() && follower.responsive())
            .map(FollowerStatus::nodeId).toList());
  }

  private void startAttempt(Task task, NodeInfo worker) {
    int attempt = task.failureCount;
    task.nodeId = worker.nodeId();
    task.startNanos = replica.getNanoTime();
    if (attempt == 0) {
      sendRequest(task, attempt, worker);
    } else {
      // Otherwise each retry would add an unreachable object to a replaced store, such as an empty mount point.
      archive.runOnTree(ArchiveTree::checkStore, _ -> sendRequest(task, attempt, worker),
          failure -> failAttempt(task, attempt, failure.message()));
    }
  }

  private void sendRequest(Task task, int attempt, NodeInfo worker) {
    // The timeout grows, so that a store of any speed succeeds in the end.
    Duration timeout = BASE_TIMEOUT.plusSeconds(task.sizeBytes / MIN_BYTES_PER_SECOND)
        .multipliedBy(1 + Math.min(attempt / 2, MAX_BACKOFF_EXPONENT));
    long startNanos = replica.getNanoTime();
    replica.callPeer(worker, task.request, List.of(), timeout, (response, _) -> {
      if (response instanceof Failure failure) {
        failAttempt(task, attempt, failure.message());
        return;
      }
      if (!isCurrent.getAsBoolean()) {
        return;
      }
      List<ArchiveRef> objects = response instanceof ArchiveMessage.Uploaded uploaded ? uploaded.objects() : List.of();
      // The size of an entry task is only an upper bound.
      long sizeBytes = objects.isEmpty()
          ? task.sizeBytes
          : objects.stream().mapToLong(object -> object.slice().position()).sum();
      // The end of each object proves that it is complete, and that both nodes use the same store.
      archive.runOnTree(tree -> CompletableFuture.allOf(tree.checkStore(),
          Futures.runInParallel(objects, object -> SliceCache.loadSlice(tree.store(), object.slice()))), _ -> {
            task.objects = task.objects.or(() -> Optional.of(objects));
            stallNanosByNodeId.remove(worker.nodeId());
            lastSuccess = Optional.of(
                new Success(worker.nodeId(), startNanos, replica.getNanoTime() - startNanos, sizeBytes));
            onSuccess.run();
          }, failure -> failAttempt(task, attempt, failure.message() + ", after an upload by node " + worker.nodeId()
              + "; all nodes must share the store that holds the archive"));
    });
  }

  private void failAttempt(Task task, int attempt, String problem) {
    if (attempt == task.failureCount && task.objects.isEmpty()) {
      if (replica.getNanoTime() - task.startNanos > MIN_STALL_NANOS) {
        stallNanosByNodeId.put(task.nodeId, replica.getNanoTime());
      }
      task.nodeId = 0;
      task.failureCount++;
      task.retryNanos = replica.getNanoTime() + computeRetryDelayNanos(task.failureCount);
      onFailure.accept(problem);
    }
  }
}
