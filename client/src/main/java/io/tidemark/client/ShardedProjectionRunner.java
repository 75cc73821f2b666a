package io.tidemark.client;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * One of the processes that share the projection of a consumer which is {@linkplain ConsumerRegistration#withShardCount
 * registered with shards}. Each assigned shard has its own {@link Projection} and snapshot kind, and all are fed from
 * one subscription on the thread of {@link #run()}. A shard that moves continues from its last snapshot, or from the
 * projection's own storage.
 */
public final class ShardedProjectionRunner {
  private final TidemarkClient client;
  private final ProjectionOptions options;
  private final IntFunction<Projection> createProjection;
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** {@code createProjection} gets a shard's index whenever that shard is assigned to this process. */
  public ShardedProjectionRunner(TidemarkClient client, ProjectionOptions options,
      IntFunction<Projection> createProjection) {
    this.client = client;
    this.options = options;
    this.createProjection = createProjection;
  }

  /** Runs until {@link #stop()}, or until a shard fails as {@link ProjectionRunner#run()} does. */
  public void run() {
    try (var run = new ShardedProjectionRun(client, options, createProjection)) {
      boolean hasProgress = true;
      while (!stopSignal.await(hasProgress ? 0 : ProjectionState.RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
        hasProgress = run.runStep();
      }
      run.releaseShards(unused -> true);
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
  }

  /** Makes {@link #run()} return, for good. Callable from any thread. */
  public void stop() {
    stopSignal.countDown();
  }
}
