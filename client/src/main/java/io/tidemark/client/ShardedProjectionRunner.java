package io.tidemark.client;

import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.ShardMembership;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.RecordFilter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * One of the processes that share the projection of a consumer which is {@linkplain ConsumerRegistration#withShardCount
 * registered with shards}. Each assigned shard has its own {@link Projection}, {@link ProjectionRunner}, thread and
 * snapshot kind. A shard that moves continues from its last snapshot, or from the projection's own storage.
 */
public final class ShardedProjectionRunner {
  private static final long CHECK_INTERVAL_MILLIS = 100;

  private record ShardRun(long leaseId, ProjectionRunner runner, CompletableFuture<Void> result) {}

  private final TidemarkClient client;
  private final ProjectionOptions options;
  private final IntFunction<Projection> createProjection;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Map<Integer, ShardRun> runs = new HashMap<>();

  /** {@code createProjection} gets a shard's index whenever that shard is assigned to this process. */
  public ShardedProjectionRunner(TidemarkClient client, ProjectionOptions options,
      IntFunction<Projection> createProjection) {
    this.client = client;
    this.options = options;
    this.createProjection = createProjection;
  }

  /** Runs until {@link #stop()}, or until a shard fails as {@link ProjectionRunner#run()} does. */
  public void run() {
    BlockingClient calls = client.getBlockingClient();
    Response.LogLocation location = calls.resolveLog(options.logName());
    String firstName = ShardNames.formatName(options.consumerName(), 0);
    RecordFilter filter = ReadOptions.requireConsumer(
        calls.queryLog(location, new Query.FindStart(firstName), ConsumerResponse.StartPoint.class), location,
        firstName).filter();
    var membership = new ShardMembership(calls.async, location, options.consumerName(), filter.shardCount());
    try {
      while (!stopSignal.await(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)) {
        ShardMembership.Assignment assignment = membership.claimAssignment();
        runs.forEach((shard, run) -> {
          if (run.leaseId() != assignment.leaseId() || !assignment.shards().contains(shard)) {
            run.runner().stop();
          }
        });
        runs.values().removeIf(ShardedProjectionRunner::hasEnded);
        assignment.shards().forEach(shard -> runs.computeIfAbsent(shard,
            unused -> startShard(shard, filter.withShard(shard, filter.shardCount()), assignment.leaseId())));
        membership.releaseShardsExcept(runs.keySet());
      }
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    } finally {
      runs.values().forEach(run -> run.runner().stop());
      runs.values().forEach(run -> run.result().handle((unused, error) -> true).join());
      membership.leave().join();
    }
    runs.values().removeIf(ShardedProjectionRunner::hasEnded);
  }

  /** Makes {@link #run()} return, for good. Callable from any thread. */
  public void stop() {
    stopSignal.countDown();
  }

  private ShardRun startShard(int shard, RecordFilter filter, long leaseId) {
    String name = ShardNames.formatName(options.consumerName(), shard);
    var runner = new ProjectionRunner(client, new ProjectionOptions(options.logName(), name,
        filter.qualifySnapshotKind(options.snapshotKind()), options.evictable(), options.owner(),
        options.snapshotInterval()),
        createProjection.apply(shard));
    return new ShardRun(leaseId, runner,
        CompletableFuture.runAsync(runner::run, task -> new Thread(task, "tidemark-projection-" + name).start()));
  }

  /** Throws the failure of {@code run}, unless another process has fenced it. */
  private static boolean hasEnded(ShardRun run) {
    if (!run.result().isDone()) {
      return false;
    }
    try {
      run.result().join();
    } catch (CompletionException e) {
      if (Failures.unwrapFailure(e).code() != ErrorCode.CONSUMER_FENCED) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
    return true;
  }
}
