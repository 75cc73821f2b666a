package io.tidemark.client;

import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.model.SnapshotInfo;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One projection with its consumer and snapshots. A runner feeds it from a subscription, which may start below its
 * position and serve other projections too. One thread uses it.
 */
final class ProjectionState {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private static final Logger LOGGER = LoggerFactory.getLogger(ProjectionRunner.class);
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FLOOR_TIMEOUT = Duration.ofSeconds(5);
  private static final Set<ErrorCode> RETRIED_CODES = Set.of(ErrorCode.NO_QUORUM, ErrorCode.UNREACHABLE,
      ErrorCode.OVERLOADED, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNKNOWN_SNAPSHOT);

  private final TidemarkClient client;
  private final TidemarkAdmin admin;
  private final ProjectionOptions options;
  private final Projection projection;
  private final ProjectionSnapshots snapshots;
  private final ProjectionHistory history;
  private ProjectionConsumer registration;
  private @Nullable OpenedConsumer opened;
  private long checkpointNanos;
  /** The projection reflects exactly the records below this offset. */
  private volatile long nextOffset;
  /** The offset of the newest snapshot that a restart could restore, or 0. */
  private long snapshotOffset;
  private long firstOffset;
  private long snapshotNanos = System.nanoTime();
  private OptionalLong logId = OptionalLong.empty();
  /** Whether a call that changes the projection is in progress or has thrown, so that its state is unknown. */
  private boolean applying;
  private boolean hasRun;

  private record OpenedConsumer(Response.LogLocation location, ConsumerInfo info, CheckpointWriter checkpoints) {}

  ProjectionState(TidemarkClient client, ProjectionOptions options, Projection projection) {
    this(client, options, projection, new ProjectionConsumer(client, options, null, Long.MAX_VALUE, null));
  }

  ProjectionState(TidemarkClient client, ProjectionOptions options, Projection projection,
      ProjectionConsumer registration) {
    this.client = client;
    this.options = options;
    this.projection = projection;
    admin = client.getAdmin();
    history = new ProjectionHistory(client, options, projection);
    snapshots = new ProjectionSnapshots(client.getSnapshots(), options, projection);
    nextOffset = projection.getDurableOffset();
    this.registration = registration;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the id of the history of the records below {@link #getNextOffset()}, or 0 if it is unknown. */
  long getLeaderEpochId() {
    return history.getLeaderEpochId();
  }

  boolean isApplying() {
    return applying;
  }

  /** Makes the next {@link #openConsumer} take the consumer over, whoever holds it. */
  void startRun() {
    if (applying) {
      throw new IllegalStateException("the projection failed at offset " + nextOffset + ", so its state is unknown; "
          + "reset it to its durable offset, and create a new runner");
    }
    registration = new ProjectionConsumer(client, options, null, Long.MAX_VALUE, null);
  }

  /** Returns whether {@code exception} is that of an outage, which a runner waits through. */
  static boolean isRetried(TidemarkException exception) {
    return RETRIED_CODES.contains(exception.getCode());
  }

  /** Returns whether {@link #openConsumer} can continue after {@code exception}. */
  boolean recoverFrom(TidemarkException exception) {
    if (applying || !isRecoverable(exception)) {
      return false;
    }
    LOGGER.warn("Projection {} is recovering from {}: {}", options.consumerName(), exception.getCode(),
        exception.getMessage());
    return true;
  }

  /** Holds the consumer at a checkpoint that keeps what a restart needs, with the projection at or beyond it. */
  ConsumerInfo openConsumer() {
    opened = null;
    loadDurableOffset();
    Optional<SnapshotInfo> snapshot = snapshots.findNewest();
    snapshotOffset = snapshot.map(SnapshotInfo::offset).orElse(0L);
    Response.LogLocation location = checkLogIdentity();
    firstOffset = location.firstOffset();
    long recoverableOffset = location.resolveOffset(getRecoverableOffset());
    // After an eviction the state in memory may be all that is left; the next snapshot makes it recoverable again.
    long floorOffset = admin.getOffsets(options.logName()).floorOffset();
    long checkpointOffset = recoverableOffset >= floorOffset ? recoverableOffset : Math.max(nextOffset, snapshotOffset);
    ConsumerInfo consumer = registration.openConsumerAt(checkpointOffset);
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
        registration.requireLease();
        applying = true;
        history.setHistory(snapshotHistory);
      });
      applying = false;
      nextOffset = snapshotOffset;
    }
    opened = new OpenedConsumer(location, consumer,
        new CheckpointWriter(client.getBlockingClient().async, location, consumer));
    checkpointNanos = System.nanoTime();
    saveOnlyState(floorOffset);
    return consumer;
  }

  /** Subscribes at the projection's position, in its history. The caller closes the result. */
  LogReader openReader(RecordFilter filter, boolean follow) {
    OpenedConsumer consumer = Objects.requireNonNull(opened);
    BlockingClient calls = client.getBlockingClient();
    SubscriptionSpec spec = ReadOptions.fromCheckpoint(options.consumerName()).follow(follow)
        .createSpec(calls, consumer.location(), nextOffset).withFilter(filter)
        .withLeaderEpochId(history.getLeaderEpochId());
    return client.openReader(consumer.location(), spec, consumer.info().epoch(), null);
  }

  /** Call it for each batch, before its records are applied. */
  void startBatch(RecordBatch batch, String batchHistory) {
    if (batch.nextOffset() > nextOffset && history.isUnstoredChange(batchHistory)) {
      registration.confirmHistory(batchHistory);
    }
  }

  /** Applies a record at or beyond {@link #getNextOffset()}. */
  void applyRecord(LogRecord record, String batchHistory) {
    applying = true;
    history.setHistory(batchHistory);
    projection.applyRecord(record);
    applying = false;
    nextOffset = record.offset() + 1;
  }

  /** Passes the records that the filter has omitted, and publishes a snapshot or checkpoints if that is due. */
  void finishBatch(RecordBatch batch, LogReader reader) {
    if (batch.nextOffset() > nextOffset) {
      history.setHistory(reader.getHistory());
      nextOffset = batch.nextOffset();
    }
    boolean isSnapshotDue = hasElapsed(snapshotNanos, options.snapshotInterval());
    if (isSnapshotDue) {
      publishPeriodicSnapshot();
    }
    if (isSnapshotDue || hasElapsed(checkpointNanos, CHECKPOINT_INTERVAL)) {
      checkpointNanos = System.nanoTime();
      moveCheckpoint(reader);
    }
  }

  /** Saves the progress before the runner stops or gives the consumer up. */
  void finishReading(LogReader reader) {
    if (reader.isAtEnd()) {
      publishSnapshot();
    } else if (reader.isAboveRestore(projection.getDurableOffset()) && projection.getDurableHistory().isEmpty()) {
      // The next run cannot verify the stored state, so it needs a snapshot that covers it.
      publishPeriodicSnapshot();
    }
    try {
      moveCheckpoint(reader);
    } catch (ConsumerEvictedException e) {
      // The next holder registers an evictable consumer again, but a run to the end must leave it registered.
      if (!options.evictable() || reader.isAtEnd()) {
        throw e;
      }
    }
  }

  /** Returns the log's floor, or 0 if it is unavailable, so that an outage hardly delays a stop or a handover. */
  long queryFloor() {
    BlockingClient calls = client.getBlockingClient();
    Response response = calls.await(calls.async.resolveLog(options.logName(), FLOOR_TIMEOUT)
        .thenCompose(location -> calls.async.queryLog(location, new Query.GetOffsets(), FLOOR_TIMEOUT))
        .exceptionally(Failures::unwrapFailure));
    return response instanceof Response.Offsets offsets ? offsets.floorOffset() : 0;
  }

  /** Publishes a snapshot if nothing else can restore the state, as after an eviction and a cut. */
  void saveOnlyState(long floorOffset) {
    if (!applying && Math.max(firstOffset, getRecoverableOffset()) < floorOffset && nextOffset >= floorOffset) {
      publishPeriodicSnapshot();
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
        : isRetried(exception);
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
  private void moveCheckpoint(LogReader reader) {
    CheckpointWriter checkpoints = Objects.requireNonNull(opened).checkpoints();
    long offset = Math.min(getRecoverableOffset(), reader.getNextOffset());
    try {
      if (offset > checkpoints.getCommittedOffset()) {
        client.getBlockingClient().await(checkpoints.commitCheckpoint(offset, reader.getLeaderEpochId()));
      }
    } catch (TidemarkException e) {
      // A full log refuses the checkpoints of consumers that do not hold its floor yet.
      if (!isRetried(e) && e.getCode() != ErrorCode.DISK_FULL) {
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
