package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link Projection} current: registers its consumer, restores the newest snapshot of its kind, applies
 * records, publishes snapshots and checkpoints. It waits through outages of the cluster.
 *
 * <p>
 * The checkpoint is never beyond what a restart can recover from: the last snapshot, or the projection's
 * {@linkplain Projection#getDurableOffset() own storage}. A snapshot of another kind is never restored.
 */
public final class ProjectionRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProjectionRunner.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final Set<ErrorCode> RETRIED_CODES = Set.of(ErrorCode.NO_QUORUM, ErrorCode.UNREACHABLE,
      ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNKNOWN_SNAPSHOT);

  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final ProjectionOptions options;
  private final Projection projection;
  private final ProjectionSnapshots snapshots;
  private final ProjectionHistory history;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  /** The projection reflects exactly the records below this offset. */
  private volatile long nextOffset;
  /** The offset of the newest snapshot that a restart could restore, or 0. */
  private long snapshotOffset;
  private long snapshotNanos = System.nanoTime();
  private OptionalLong logId = OptionalLong.empty();
  /** Whether a call that changes the projection is in progress or has thrown, so that its state is unknown. */
  private boolean applying;
  private boolean hasRun;

  /** Creates a runner. Each run starts no earlier than the projection's durable offset at that time. */
  public ProjectionRunner(TidemarkClient client, ProjectionOptions options, Projection projection) {
    this.client = client;
    this.options = options;
    this.projection = projection;
    admin = client.getAdmin();
    history = new ProjectionHistory(client, options, projection);
    snapshots = new ProjectionSnapshots(client.getSnapshots(), options, projection);
    nextOffset = projection.getDurableOffset();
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
    return nextOffset;
  }

  private void runWithRecovery(boolean follow) {
    if (applying) {
      throw new IllegalStateException("the projection failed at offset " + nextOffset + ", so its state is unknown; "
          + "reset it to its durable offset, and create a new runner");
    }
    ProjectionConsumer registration = new ProjectionConsumer(client, options);
    try {
      do {
        try (LogConsumer consumer = openConsumer(registration, follow)) {
          consumeRecords(registration, consumer);
          return;
        } catch (TidemarkException e) {
          if (applying || !isRecoverable(e)) {
            throw e;
          }
          LOGGER.warn("Projection {} is recovering from {}: {}", options.consumerName(), e.getCode(), e.getMessage());
        }
      } while (!stopSignal.await(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
  }

  /** Adopts the offset of storage that another instance may have advanced. Returns whether it did. */
  private boolean loadDurableOffset() {
    long durableOffset = projection.getDurableOffset();
    if (hasRun && durableOffset <= nextOffset) {
      return false;
    }
    hasRun = true;
    nextOffset = durableOffset;
    history.loadDurableHistory();
    return true;
  }

  private boolean isRecoverable(TidemarkException exception) {
    if (exception instanceof BelowFloorException belowFloor) {
      return belowFloor.getSnapshot().filter(snapshots::isRestorable).isPresent();
    }
    return exception instanceof ConsumerEvictedException
        ? options.evictable()
        : RETRIED_CODES.contains(exception.getCode());
  }

  /** Returns the consumer at a checkpoint that holds what a restart needs, with the projection at or beyond it. */
  private LogConsumer openConsumer(ProjectionConsumer registration, boolean follow) {
    loadDurableOffset();
    Optional<SnapshotInfo> snapshot = snapshots.findNewest();
    snapshotOffset = snapshot.map(SnapshotInfo::offset).orElse(0L);
    Response.LogLocation location = checkLogIdentity();
    long recoverableOffset = location.resolveOffset(getRecoverableOffset());
    // After an eviction the state in memory may be all that is left; the next snapshot makes it recoverable again.
    long checkpointOffset = recoverableOffset >= admin.getOffsets(options.logName()).floorOffset()
        ? recoverableOffset
        : Math.max(nextOffset, snapshotOffset);
    LogConsumer consumer = registration.openConsumerAt(checkpointOffset, follow);
    try {
      // The previous instance ran until the takeover, which an outage may have delayed.
      if (loadDurableOffset()) {
        history.verifyHistory(nextOffset, location.firstOffset(), snapshotOffset);
      }
      nextOffset = location.resolveOffset(nextOffset);
      if (snapshot.isPresent() && (snapshotOffset > nextOffset || history.mayBeStale())) {
        LOGGER.info("Projection {} restores snapshot {} at offset {}", options.consumerName(),
            snapshot.get().snapshotId(), snapshotOffset);
        String snapshotHistory = history.findHistory(snapshotOffset);
        snapshots.restore(snapshot.get(), () -> {
          applying = true;
          history.setHistory(snapshotHistory);
        });
        applying = false;
        nextOffset = snapshotOffset;
      }
      return consumer;
    } catch (RuntimeException e) {
      consumer.close();
      throw e;
    }
  }

  private void consumeRecords(ProjectionConsumer registration, LogConsumer consumer) {
    long checkpointNanos = System.nanoTime();
    while (stopSignal.getCount() > 0 && !consumer.isAtEnd()) {
      RecordBatch batch = consumer.poll(POLL_TIMEOUT);
      if (batch.nextOffset() > batch.firstOffset() && history.isUnstoredChange(consumer.getHistory())) {
        registration.confirmHistory(consumer.getHistory());
      }
      applyRecords(batch, consumer.getHistory());
      boolean isSnapshotDue = hasElapsed(snapshotNanos, options.snapshotInterval());
      if (isSnapshotDue) {
        publishPeriodicSnapshot();
      }
      if (isSnapshotDue || hasElapsed(checkpointNanos, CHECKPOINT_INTERVAL)) {
        checkpointNanos = System.nanoTime();
        moveCheckpoint(consumer);
      }
    }
    if (consumer.isAtEnd()) {
      publishSnapshot();
    } else if (consumer.isAboveRestore(projection.getDurableOffset()) && projection.getDurableHistory().isEmpty()) {
      // The next run cannot verify the stored state, so it needs a snapshot that covers it.
      publishPeriodicSnapshot();
    }
    moveCheckpoint(consumer);
  }

  private void applyRecords(RecordBatch batch, String batchHistory) {
    if (batch.firstOffset() > nextOffset || batch.nextOffset() <= nextOffset) {
      return;
    }
    for (LogRecord record : batch) {
      if (record.offset() >= nextOffset) {
        applying = true;
        history.setHistory(batchHistory);
        projection.applyRecord(record);
        applying = false;
        nextOffset = record.offset() + 1;
      }
    }
    history.setHistory(batchHistory);
    nextOffset = batch.nextOffset();
  }

  private void publishPeriodicSnapshot() {
    try {
      publishSnapshot();
    } catch (TidemarkException e) {
      // The checkpoint stays behind, so nothing is lost; the projection keeps serving until the next attempt.
      LOGGER.warn("Projection {} could not publish a snapshot: {}", options.consumerName(), e.getMessage());
    }
    snapshotNanos = System.nanoTime();
  }

  private void publishSnapshot() {
    if (nextOffset > snapshotOffset) {
      checkLogIdentity();
      snapshots.publish(nextOffset, history.getLeaderEpochId());
      snapshotOffset = nextOffset;
    }
  }

  /** Does not wait through an outage by reopening, which would fence an instance that has taken over meanwhile. */
  private void moveCheckpoint(LogConsumer consumer) {
    long offset = Math.min(getRecoverableOffset(), consumer.getNextOffset());
    try {
      if (offset > consumer.getCheckpointOffset()) {
        consumer.checkpoint(offset);
      }
    } catch (TidemarkException e) {
      // A full log refuses the checkpoints of consumers that do not hold its floor yet.
      if (!RETRIED_CODES.contains(e.getCode()) && e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      LOGGER.warn("Projection {} could not checkpoint: {}", options.consumerName(), e.getMessage());
    }
  }

  private long getRecoverableOffset() {
    return Math.max(snapshotOffset, Math.min(projection.getDurableOffset(), nextOffset));
  }

  /** Returns the log, unless it is another than the one whose records were applied. */
  private Response.LogLocation checkLogIdentity() {
    Response.LogLocation location = admin.resolveLog(options.logName());
    long currentId = location.logId();
    if (logId.isPresent() && logId.getAsLong() != currentId) {
      throw TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log " + Names.quote(options.logName())
          + " was deleted and created again; start the projection with an empty state");
    }
    logId = OptionalLong.of(currentId);
    history.verifyHistory(nextOffset, location.firstOffset(), snapshotOffset);
    return location;
  }

  private static boolean hasElapsed(long startNanos, Duration duration) {
    return System.nanoTime() - startNanos >= TimeUnit.NANOSECONDS.convert(duration);
  }
}
