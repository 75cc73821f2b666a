package io.tidemark.client;

import io.tidemark.client.internal.ShardMembership;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.RecordMatcher;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shards and the subscription of one call of {@link ShardedProjectionRunner#run()}. */
final class ShardedProjectionRun implements AutoCloseable {
  private static final long REFUSAL_RETRY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final TidemarkClient client;
  private final ProjectionOptions options;
  private final IntFunction<Projection> createProjection;
  /** The registered filter of shard 0 when the run began. */
  private final RecordFilter filter;
  /** The last decision that had evicted a shard when the run began, or 0. */
  private final long maxDecisionId;
  private final ShardMembership membership;
  private final ReadHistory readHistory;
  private final Map<Integer, ProjectionState> shards = new TreeMap<>();
  /** The assigned shards that a full log does not open, because others hold its floor. */
  private final Map<Integer, ProjectionState> refusedShards = new TreeMap<>();
  private @Nullable LogReader reader;
  private long leaseId;
  private long refusalNanos;

  ShardedProjectionRun(TidemarkClient client, ProjectionOptions options, IntFunction<Projection> createProjection) {
    this.client = client;
    this.options = options;
    this.createProjection = createProjection;
    BlockingClient calls = client.getBlockingClient();
    Response.LogLocation location = calls.resolveLog(options.logName());
    String firstName = ShardNames.formatName(options.consumerName(), 0);
    filter = ReadOptions.requireConsumer(
        calls.queryLog(location, new Query.FindStart(firstName), ConsumerResponse.StartPoint.class), location,
        firstName).filter();
    maxDecisionId = calls.queryLog(location, new Query.ListConsumers(), ConsumerResponse.ConsumerList.class).consumers()
        .stream().mapToLong(ConsumerInfo::evictionDecisionId).max().orElse(0);
    readHistory = new ReadHistory(calls, location, SubscriptionSpec.followFrom(0), () -> {});
    membership = new ShardMembership(calls.async, location, options.consumerName(), filter.shardCount());
    membership.join();
  }

  /** Returns false if there is no shard, or after a failure that the next step recovers from. */
  boolean runStep() {
    try {
      updateShards();
      LogReader current = reader == null && readHistory.isVerified() ? openReader() : reader;
      if (current == null) {
        return false;
      }
      RecordBatch batch = current.poll(ProjectionState.POLL_TIMEOUT);
      readHistory.recordBatch(batch, current);
      applyRecords(batch, current);
      return true;
    } catch (TidemarkException e) {
      closeReader();
      if (shards.values().stream().anyMatch(ProjectionState::isApplying)) {
        throw e;
      }
      // A deleted range is recoverable for the shard whose snapshot the failure names. After a pause, it is one that
      // the shard's next holder has passed.
      if (shards.values().stream().anyMatch(shard -> shard.recoverFrom(e)) || ProjectionState.isRetried(e)
          || e instanceof BelowFloorException && !membership.hasLease(leaseId)) {
        return false;
      }
      if (e.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE) {
        readHistory.startVerification();
        readHistory.awaitVerification();
      }
      throw e;
    }
  }

  /** Saves the progress of the selected shards, and removes them. */
  void releaseShards(Predicate<Integer> isReleased) {
    List<ProjectionState> released = Stream.concat(shards.entrySet().stream(), refusedShards.entrySet().stream())
        .filter(shard -> isReleased.test(shard.getKey())).map(Map.Entry::getValue).toList();
    if (!released.isEmpty()) {
      long floorOffset = released.get(0).queryFloor();
      released.forEach(shard -> shard.saveOnlyState(floorOffset));
    }
    refusedShards.keySet().removeIf(isReleased);
    List<Integer> indexes = shards.keySet().stream().filter(isReleased).toList();
    LogReader current = reader;
    if (current != null) {
      forEachShard(indexes, shard -> shard.finishReading(current));
    }
    if (!indexes.isEmpty()) {
      indexes.forEach(shards::remove);
      closeReader();
    }
  }

  @Override
  public void close() {
    closeReader();
    membership.leave().join();
  }

  private void updateShards() {
    ShardMembership.Assignment assignment = membership.claimAssignment();
    releaseShards(index -> assignment.leaseId() != leaseId || !assignment.shards().contains(index));
    if (assignment.leaseId() != leaseId) {
      // The outage that ended the lease may have been a restore.
      readHistory.startVerification();
      leaseId = assignment.leaseId();
    }
    membership.releaseShardsExcept(assignment.shards());
    if (!refusedShards.isEmpty() && System.nanoTime() - refusalNanos >= REFUSAL_RETRY_NANOS) {
      closeReader();
      shards.putAll(refusedShards);
      refusedShards.clear();
    }
    for (int index : assignment.shards()) {
      if (!shards.containsKey(index) && !refusedShards.containsKey(index)) {
        closeReader();
        shards.put(index, createShard(index));
      }
    }
  }

  private ProjectionState createShard(int index) {
    RecordFilter shardFilter = filter.withShard(index, filter.shardCount());
    var shardOptions = new ProjectionOptions(options.logName(), ShardNames.formatName(options.consumerName(), index),
        shardFilter.qualifySnapshotKind(options.snapshotKind()), options.evictable(), options.owner(),
        options.snapshotInterval());
    return new ProjectionState(client, shardOptions, createProjection.apply(index),
        new ProjectionConsumer(client, shardOptions, shardFilter, maxDecisionId,
            () -> membership.isAssigned(leaseId, index)));
  }

  /** Subscribes from the lowest position of the shards. Each skips the records below its own. */
  private @Nullable LogReader openReader() {
    for (int index : List.copyOf(shards.keySet())) {
      // After a pause of the process, an opening would fence the shard's next holder.
      if (!membership.isAssigned(leaseId, index)) {
        return null;
      }
      openShard(index);
    }
    if (shards.isEmpty()) {
      return null;
    }
    LogReader opened = Collections.min(shards.values(), Comparator.comparingLong(ProjectionState::getNextOffset))
        .openReader(filter.withShards(shards.keySet(), filter.shardCount()), true);
    reader = opened;
    readHistory.startReader(opened);
    readHistory.awaitVerification();
    shards.values().forEach(shard -> readHistory.recordPosition(shard.getNextOffset(), shard.getLeaderEpochId()));
    return opened;
  }

  private void openShard(int index) {
    try {
      forEachShard(List.of(index), ProjectionState::openConsumer);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.DISK_FULL || shards.values().stream().anyMatch(ProjectionState::isApplying)) {
        throw e;
      }
      refusedShards.put(index, shards.remove(index));
      refusalNanos = System.nanoTime();
    }
  }

  private void applyRecords(RecordBatch batch, LogReader source) {
    // The process may have been paused during the poll, or at any record.
    if (!membership.hasLease(leaseId)) {
      return;
    }
    String history = source.getHistory();
    RecordMatcher matcher = new RecordMatcher(filter);
    forEachShard(List.copyOf(shards.keySet()), shard -> shard.startBatch(batch, history));
    for (BatchCursor cursor = batch.openCursor(); cursor.advance();) {
      ProjectionState shard = shards.get(cursor.computeShard(matcher));
      if (shard != null && cursor.getOffset() >= shard.getNextOffset()) {
        if (!membership.hasLease(leaseId)) {
          return;
        }
        shard.applyRecord(cursor.copyRecord(), history);
      }
    }
    forEachShard(List.copyOf(shards.keySet()), shard -> shard.finishBatch(batch, source));
  }

  /** Removes a shard that another process has fenced. If it is still assigned, the next step takes it over again. */
  private void forEachShard(List<Integer> indexes, Consumer<ProjectionState> action) {
    for (int index : indexes) {
      try {
        action.accept(shards.get(index));
      } catch (TidemarkException e) {
        if (e.getCode() != ErrorCode.CONSUMER_FENCED) {
          throw e;
        }
        shards.remove(index);
      }
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
