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
import java.util.Optional;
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

  /** One request across its attempts. */
  static final class Task {
    final LogRequest request;
    final long sizeBytes;

    /** Present once the upload has succeeded. */
    Optional<List<ArchiveRef>> objects = Optional.empty();

    /** The node of the attempt in progress, or 0. */
    private int nodeId;
    private int failureCount;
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

  /** Starts an attempt if one is due, and abandons one whose node no longer answers. */
  void continueTask(Task task) {
    if (task.objects.isPresent()) {
      return;
    }
    List<NodeInfo> workers = listWorkers();
    if (task.nodeId != 0 && task.nodeId != replica.getNodeId()
        && workers.stream().noneMatch(worker -> worker.nodeId() == task.nodeId)) {
      failAttempt(task, task.failureCount, "node " + task.nodeId + " stopped answering during an upload");
    }
    if (task.nodeId == 0 && !workers.isEmpty()
        && (task.failureCount == 0 || replica.getNanoTime() - task.retryNanos >= 0)) {
      startAttempt(task, workers.get(Math.floorMod(attemptCount++, workers.size())));
    }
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
    replica.callPeer(worker, task.request, List.of(), timeout, (response, _) -> {
      if (response instanceof Failure failure) {
        failAttempt(task, attempt, failure.message());
        return;
      }
      if (!isCurrent.getAsBoolean()) {
        return;
      }
      List<ArchiveRef> objects = response instanceof ArchiveMessage.Uploaded uploaded ? uploaded.objects() : List.of();
      // The end of each object proves that it is complete, and that both nodes use the same store.
      archive.runOnTree(tree -> CompletableFuture.allOf(tree.checkStore(),
          Futures.runInParallel(objects, object -> SliceCache.loadSlice(tree.store(), object.slice()))), _ -> {
            task.objects = task.objects.or(() -> Optional.of(objects));
            onSuccess.run();
          }, failure -> failAttempt(task, attempt, failure.message() + ", after an upload by node " + worker.nodeId()
              + "; all nodes must share the store that holds the archive"));
    });
  }

  private void failAttempt(Task task, int attempt, String problem) {
    if (attempt == task.failureCount && task.objects.isEmpty()) {
      task.nodeId = 0;
      task.failureCount++;
      task.retryNanos = replica.getNanoTime() + computeRetryDelayNanos(task.failureCount);
      onFailure.accept(problem);
    }
  }
}
