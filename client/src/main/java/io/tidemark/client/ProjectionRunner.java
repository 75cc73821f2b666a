package io.tidemark.client;

import io.tidemark.protocol.model.RecordFilter;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a {@link Projection} current: registers its consumer, restores the newest snapshot of its kind, applies
 * records, publishes snapshots and checkpoints. It waits through outages of the cluster.
 *
 * <p>
 * The checkpoint is never beyond what a restart can recover from: the last snapshot, or the projection's
 * {@linkplain Projection#getDurableOffset() own storage}. A snapshot of another kind is never restored.
 */
public final class ProjectionRunner {
  private final ProjectionState state;
  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /** Creates a runner. Each run starts no earlier than the projection's durable offset at that time. */
  public ProjectionRunner(TidemarkClient client, ProjectionOptions options, Projection projection) {
    state = new ProjectionState(client, options, projection);
  }

  /**
   * Follows the log on the calling thread until {@link #stop()}. Fails with the code CONSUMER_FENCED if another
   * instance takes over, and with HISTORY_DIVERGED if the log does not have the records that were applied.
   *
   * @throws BelowFloorException if records that the projection needs are deleted, and no snapshot of its kind covers
   *         them
   * @throws ConsumerEvictedException if an operator evicts the protected consumer; running again registers it again
   * @throws IllegalStateException if an earlier run ended inside {@code applyRecord} or {@code restoreSnapshot}
   */
  public void run() {
    runWithRecovery(true);
  }

  /** Like {@link #run()}, but applies the records up to the current end, publishes a snapshot, and returns. */
  public void runToEnd() {
    runWithRecovery(false);
  }

  /** Makes the runner return after its current step, for good. Callable from any thread. */
  public void stop() {
    stopSignal.countDown();
  }

  /** Returns the offset of the first record that the projection does not reflect. Callable from any thread. */
  public long getNextOffset() {
    return state.getNextOffset();
  }

  private void runWithRecovery(boolean follow) {
    state.startRun();
    try {
      do {
        try {
          consumeRecords(follow);
          return;
        } catch (TidemarkException e) {
          if (!state.recoverFrom(e)) {
            throw e;
          }
        }
      } while (!stopSignal.await(ProjectionState.RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
      state.saveOnlyState(state.queryFloor());
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
  }

  private void consumeRecords(boolean follow) {
    RecordFilter filter = state.openConsumer().filter();
    try (LogReader reader = state.openReader(filter, follow)) {
      while (stopSignal.getCount() > 0 && !reader.isAtEnd()) {
        RecordBatch batch = reader.poll(ProjectionState.POLL_TIMEOUT);
        String history = reader.getHistory();
        state.startBatch(batch, history);
        batch.forEach(record -> state.applyRecord(record, history));
        state.finishBatch(batch, reader);
      }
      state.saveOnlyState(state.queryFloor());
      state.finishReading(reader);
    }
  }
}
