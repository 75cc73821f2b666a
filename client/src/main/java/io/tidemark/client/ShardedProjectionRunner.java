package io.tidemark.client;

import io.tidemark.client.internal.ShardMembership;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.RecordMatcher;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
  private final Map<Integer, ProjectionState> shards = new TreeMap<>();
  private @Nullable LogReader reader;
  private long leaseId;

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
    membership.join();
    try {
      boolean hasProgress = true;
      while (!stopSignal.await(hasProgress ? 0 : ProjectionState.RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS)) {
        hasProgress = runStep(membership, filter);
      }
      releaseShards(unused -> true);
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    } finally {
      closeReader();
      shards.clear();
      membership.leave().join();
    }
  }

  /** Makes {@link #run()} return, for good. Callable from any thread. */
  public void stop() {
    stopSignal.countDown();
  }

  /** Returns false if there is no shard, or after a failure that the next step recovers from. */
  private boolean runStep(ShardMembership membership, RecordFilter filter) {
    try {
      updateShards(membership, filter);
      LogReader current = reader == null ? openReader(filter) : reader;
      if (current == null) {
        return false;
      }
      RecordBatch batch = current.poll(ProjectionState.POLL_TIMEOUT);
      // The process may have been paused during the poll.
      if (membership.claimAssignment().leaseId() == leaseId) {
        applyRecords(batch, current, new RecordMatcher(filter));
      }
      return true;
    } catch (TidemarkException e) {
      closeReader();
      // A deleted range is recoverable for the shard whose snapshot the failure names.
      if (shards.values().stream().anyMatch(ProjectionState::isApplying)
          || shards.values().stream().noneMatch(shard -> shard.recoverFrom(e))) {
        throw e;
      }
      return false;
    }
  }

  private void updateShards(ShardMembership membership, RecordFilter filter) {
    ShardMembership.Assignment assignment = membership.claimAssignment();
    releaseShards(index -> assignment.leaseId() != leaseId || !assignment.shards().contains(index));
    leaseId = assignment.leaseId();
    membership.releaseShardsExcept(assignment.shards());
    for (int index : assignment.shards()) {
      if (!shards.containsKey(index)) {
        closeReader();
        shards.put(index, new ProjectionState(client,
            new ProjectionOptions(options.logName(), ShardNames.formatName(options.consumerName(), index),
                filter.withShard(index, filter.shardCount()).qualifySnapshotKind(options.snapshotKind()),
                options.evictable(), options.owner(), options.snapshotInterval()),
            createProjection.apply(index)));
      }
    }
  }

  private void releaseShards(Predicate<Integer> isReleased) {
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

  /** Subscribes from the lowest position of the shards. Each skips the records below its own. */
  private @Nullable LogReader openReader(RecordFilter filter) {
    forEachShard(List.copyOf(shards.keySet()), ProjectionState::openConsumer);
    reader = shards.isEmpty() ? null
        : findLowestShard().openReader(filter.withShards(shards.keySet(), filter.shardCount()), true);
    return reader;
  }

  private void applyRecords(RecordBatch batch, LogReader source, RecordMatcher matcher) {
    String history = source.getHistory();
    forEachShard(List.copyOf(shards.keySet()), shard -> shard.startBatch(batch, history));
    for (BatchCursor cursor = batch.openCursor(); cursor.advance();) {
      ProjectionState shard = shards.get(cursor.computeShard(matcher));
      if (shard != null && cursor.getOffset() >= shard.getNextOffset()) {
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

  private ProjectionState findLowestShard() {
    return Collections.min(shards.values(), Comparator.comparingLong(ProjectionState::getNextOffset));
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
