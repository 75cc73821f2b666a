package io.tidemark.client;

import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.RecordMatcher;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shards of one partition that a {@link ShardedConsumer} holds, by their index within it, and their subscription.
 * It opens them in the background, so a partition without a majority or a refused shard delays no other.
 */
final class PartitionShards {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardedConsumer.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  /** How long after its start the departing instance waits for an opening, which would fence the next holder. */
  private static final long OPENING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** How long a checkpoint in a partition that is known to be unavailable delays the polls of the others. */
  private static final long OUTAGE_TIMEOUT_MILLIS = 200;

  /**
   * What all partitions of an instance share.
   *
   * @param firstFilter the registered filter of key shard 0 when the instance joined; empty without key shards
   * @param epochCheckNanos the interval at which an idle partition asks whether it is still the holder
   */
  record Context(BlockingClient client, ReadOptions options, Optional<RecordFilter> firstFilter, ReadMemory memory,
      long epochCheckNanos, boolean hasOtherPartitions) {
    int getShardCount() {
      return firstFilter.map(RecordFilter::shardCount).orElse(1);
    }
  }

  static final class Shard {
    final ConsumerInfo consumer;
    long nextOffset;
    long leaderEpochId;
    private final CheckpointWriter checkpoints;
    private CompletableFuture<Long> lastCheckpoint = CompletableFuture.completedFuture(0L);

    private Shard(ConsumerInfo consumer, CheckpointWriter checkpoints) {
      this.consumer = consumer;
      this.checkpoints = checkpoints;
      nextOffset = consumer.checkpointOffset();
    }

    boolean hasProgress() {
      return nextOffset > checkpoints.getCommittedOffset();
    }
  }

  final Response.LogLocation location;
  final ReadHistory history;
  final NavigableMap<Integer, Shard> shards = new TreeMap<>();
  private final Context context;
  private final BlockingClient client;
  private final Runnable onReady;
  /** Each completes with a {@link ConsumerResponse.ConsumerResult} or a {@link Failure}. */
  private final Map<Integer, CompletableFuture<Response>> openings = new TreeMap<>();
  /** The last command of each shard that was given up. The shard is not handed over before that has ended. */
  private final Map<Integer, CompletableFuture<?>> releases = new TreeMap<>();
  private @Nullable CompletableFuture<LogReader> subscription;
  private @Nullable LogReader reader;
  private long openingNanos;
  private long retryNanos = System.nanoTime();
  private long epochCheckNanos = System.nanoTime();
  private int checkedIndex;
  /** Whether the last checkpoint has failed in an outage. */
  private volatile boolean isUnavailable;
  private volatile @Nullable ErrorCode reportedCode;
  /** The start of the missing range for which the shards were last opened again, or -1. */
  private long missingOffset = -1;

  /** {@code onReady} runs on any thread when {@link #poll} may have a new result. */
  PartitionShards(Context context, Response.LogLocation location, Runnable onReady) {
    this.context = context;
    this.location = location;
    this.onReady = onReady;
    client = context.client();
    history = new ReadHistory(client, location, context.options().createSpec(client, location, 0), onReady);
  }

  /** Continues a shard at its position, unless {@code consumer} shows that it was opened or moved since. */
  boolean resumeShard(int index, SuspendedInstance.ShardPosition position, @Nullable ConsumerInfo consumer) {
    if (consumer == null || consumer.epoch() != position.epoch() || consumer.state() != ConsumerInfo.State.REGISTERED) {
      return false;
    }
    Shard shard = addShard(index, consumer);
    if (position.nextOffset() >= shard.nextOffset) {
      shard.nextOffset = position.nextOffset();
      shard.leaderEpochId = position.leaderEpochId();
    }
    return true;
  }

  String formatShardName(int index) {
    String name = context.options().getConsumerName();
    return context.firstFilter().isPresent() ? ShardNames.formatName(name, index) : name;
  }

  /**
   * Gives up the shards that are not {@code assigned} or were revoked, and starts to open the missing ones.
   *
   * @param isLeased tells on any thread whether the instance still has the lease of a shard
   */
  void updateShards(Set<Integer> assigned, IntPredicate isLeased) {
    if (shards.values().stream().anyMatch(shard -> shard.checkpoints.getRevocation() != null)) {
      // A rewind or an eviction of the consumer has revoked the other shards too.
      shards.values().forEach(PartitionShards::checkEpoch);
    }
    releaseShards(index -> !assigned.contains(index)
        || shards.containsKey(index) && shards.get(index).checkpoints.getRevocation() != null);
    releases.values().removeIf(CompletableFuture::isDone);
    adoptOpenedShards();
    if (openings.isEmpty() && System.nanoTime() - retryNanos >= 0) {
      openShards(assigned.stream().filter(index -> !shards.containsKey(index) && !releases.containsKey(index)).toList(),
          isLeased);
    }
    if (!shards.isEmpty() && System.nanoTime() - epochCheckNanos >= context.epochCheckNanos()) {
      epochCheckNanos = System.nanoTime();
      checkedIndex = Optional.ofNullable(shards.higherKey(checkedIndex)).orElseGet(shards::firstKey);
      checkEpoch(Objects.requireNonNull(shards.get(checkedIndex)));
    }
    if (subscription == null && openings.isEmpty() && !shards.isEmpty()) {
      subscribe();
    }
  }

  /** Stops reading the selected shards. They are {@linkplain #streamReleasingShards releasing} for a while. */
  void releaseShards(IntPredicate isReleased) {
    for (int index : List.copyOf(openings.keySet())) {
      if (isReleased.test(index)) {
        releases.put(index, openings.remove(index));
      }
    }
    for (int index : List.copyOf(shards.keySet())) {
      if (isReleased.test(index)) {
        closeReader();
        releases.put(index, Objects.requireNonNull(shards.remove(index)).lastCheckpoint);
      }
    }
  }

  Stream<Integer> streamReleasingShards() {
    return releases.keySet().stream();
  }

  /** Returns the received records without waiting, or empty if the position has not advanced. */
  Optional<RecordBatch> poll() {
    try {
      if (reader == null && subscription != null && subscription.isDone()) {
        reader = client.await(subscription);
        addSelector(reader);
        reader.setListener(onReady);
        history.startReader(reader);
      }
      if (!history.isVerified() || reader == null) {
        return Optional.empty();
      }
      RecordBatch batch = reader.poll(Duration.ZERO);
      history.recordBatch(batch, reader);
      return Optional.of(batch).filter(found -> found.nextOffset() > found.firstOffset());
    } catch (BelowFloorException e) {
      // No checkpoint of a registered shard is below the floor. So a shard has moved, or its opening is refused.
      closeReader();
      if (e.getMissingRange().fromOffset() == missingOffset) {
        throw e;
      }
      missingOffset = e.getMissingRange().fromOffset();
      releaseShards(unused -> true);
    } catch (TidemarkException e) {
      closeReader();
      requireTransient(e.getFailure());
    }
    return Optional.empty();
  }

  /** Counts the last batch as returned. */
  void advanceShards() {
    for (Shard shard : shards.values()) {
      if (reader != null && reader.getNextOffset() > shard.nextOffset) {
        shard.nextOffset = reader.getNextOffset();
        shard.leaderEpochId = reader.getLeaderEpochId();
      }
    }
  }

  /** Returns whether the partition is being opened, or has records that {@link #poll} has not returned. */
  boolean hasPendingRecords() {
    return reader == null ? subscription != null || !openings.isEmpty()
        : reader.getEndOffset() > reader.getNextOffset();
  }

  Optional<LogReader> findReader() {
    return Optional.ofNullable(reader);
  }

  /**
   * Checkpoints the shards that have progress, and completes with their number. It ignores a shard that is fenced. It
   * fails with the code DISK_FULL only if no checkpoint has another failure.
   */
  CompletableFuture<Integer> checkpointAsync(boolean ignoresFullLog) {
    List<CompletableFuture<Response>> outcomes = shards.values().stream().filter(Shard::hasProgress).map(shard -> {
      shard.lastCheckpoint = shard.checkpoints.commitCheckpoint(shard.nextOffset, shard.leaderEpochId);
      boolean wasUnavailable = isUnavailable;
      CompletableFuture<Response> outcome = shard.lastCheckpoint.handle((unused, error) -> {
        Response response = error == null ? Response.DONE : Failures.unwrapFailure(error);
        isUnavailable = response instanceof Failure failure && Failures.isTransient(failure);
        return response;
      });
      return wasUnavailable && context.hasOtherPartitions()
          ? outcome.copy().completeOnTimeout(Failure.of(ErrorCode.OUTCOME_UNKNOWN, "log " + Names.quote(location.name())
              + " has accepted no checkpoint since its outage; poll on, and repeat it"), OUTAGE_TIMEOUT_MILLIS,
              TimeUnit.MILLISECONDS)
          : outcome;
    }).toList();
    return combineFutures(outcomes).thenApply(ignored -> {
      Failure refusal = null;
      for (CompletableFuture<Response> outcome : outcomes) {
        Response response = outcome.join();
        if (response instanceof Failure failure && failure.code() == ErrorCode.DISK_FULL) {
          requireTransient(failure);
          refusal = failure;
        } else if (response instanceof Failure failure && failure.code() != ErrorCode.CONSUMER_FENCED) {
          throw TidemarkException.of(failure);
        }
      }
      if (refusal != null && !ignoresFullLog) {
        throw TidemarkException.of(refusal);
      }
      return outcomes.size();
    });
  }

  /** Ends the subscription, and waits for the requested checkpoints and briefly for the openings. */
  void stopReading() {
    closeReader();
    Stream.concat(openings.values().stream(), releases.values().stream())
        .map(future -> future.handle((result, error) -> 0)
            .completeOnTimeout(0, openingNanos + OPENING_TIMEOUT_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS))
        .toList().forEach(client::await);
    shards.values().forEach(shard -> client.await(shard.lastCheckpoint.exceptionally(ignored -> 0L)));
    openings.forEach((index, opening) -> {
      if (opening.getNow(Response.DONE) instanceof ConsumerResponse.ConsumerResult result) {
        addShard(index, result.consumer());
      }
    });
    openings.clear();
  }

  void closeReader() {
    if (subscription != null) {
      LogReader.cancelOpening(subscription);
      subscription = null;
      reader = null;
    }
  }

  private static CompletableFuture<Void> combineFutures(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Repeats the checkpoint of an idle shard. That adds no entry, and a refusal revokes the shard. */
  @SuppressWarnings("FutureReturnValueIgnored") // The writer records a revocation.
  private static void checkEpoch(Shard shard) {
    if (!shard.hasProgress() && shard.checkpoints.getRevocation() == null) {
      shard.checkpoints.commitCheckpoint(shard.nextOffset);
    }
  }

  private Shard addShard(int index, ConsumerInfo consumer) {
    closeReader();
    Shard shard = new Shard(consumer, new CheckpointWriter(client.async, location, consumer));
    shards.put(index, shard);
    return shard;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The outcomes are in the futures of the openings.
  private void openShards(List<Integer> indexes, IntPredicate isLeased) {
    if (indexes.isEmpty()) {
      return;
    }
    openingNanos = System.nanoTime();
    indexes.forEach(index -> openings.put(index, new CompletableFuture<>()));
    Map<Integer, CompletableFuture<Response>> results = Map.copyOf(openings);
    // After a pause of the process, an opening would fence the shard's next holder.
    ConcurrentCalls.callEach(List.copyOf(results.entrySet()), result -> (isLeased.test(result.getKey())
        ? client.async.commitCommand(location, createOpenCommand(result.getKey()), client.timeout)
            .exceptionally(Failures::unwrapFailure)
        : CompletableFuture.<Response>completedFuture(Response.DONE)).thenApply(result.getValue()::complete))
        .thenRun(onReady);
  }

  private ConsumerCommand.OpenConsumer createOpenCommand(int index) {
    return new ConsumerCommand.OpenConsumer(formatShardName(index), Optional.empty(),
        context.firstFilter().map(filter -> filter.withShard(index, filter.shardCount())).orElse(RecordFilter.ALL));
  }

  private void adoptOpenedShards() {
    if (!openings.values().stream().allMatch(CompletableFuture::isDone)) {
      return;
    }
    for (int index : List.copyOf(openings.keySet())) {
      Response response = Objects.requireNonNull(openings.remove(index)).join();
      if (response instanceof ConsumerResponse.ConsumerResult result) {
        addShard(index, result.consumer());
      } else if (response instanceof Failure failure) {
        // A full log opens a shard once that holds the floor.
        requireTransient(failure);
        retryNanos = System.nanoTime() + RETRY_DELAY_NANOS;
      }
    }
  }

  private void requireTransient(Failure failure) {
    if (!Failures.isTransient(failure) && failure.code() != ErrorCode.DISK_FULL) {
      throw TidemarkException.of(failure);
    }
    if (failure.code() != reportedCode) {
      reportedCode = failure.code();
      LOGGER.warn("Consumer {} is waiting for log {} after {}: {}", Names.quote(context.options().getConsumerName()),
          Names.quote(location.name()), failure.code(), failure.message());
    }
  }

  /** Subscribes from the lowest position of the shards. */
  @SuppressWarnings("FutureReturnValueIgnored") // The next poll reads the outcome.
  private void subscribe() {
    Shard lowest = Collections.min(shards.values(), Comparator.comparingLong(shard -> shard.nextOffset));
    RecordFilter filter = context.firstFilter().map(first -> first.withShards(shards.keySet(), first.shardCount()))
        .orElse(lowest.consumer.filter());
    SubscriptionSpec spec = context.options().createSpec(client, location, lowest.nextOffset)
        .withLeaderEpochId(lowest.leaderEpochId).withFilter(filter);
    subscription = LogReader.openAsync(client, location, spec, 0, null, context.memory(), unused -> {});
    subscription.whenComplete((opened, error) -> onReady.run());
  }

  /** Makes each shard skip the records below its own position. */
  private void addSelector(LogReader target) {
    context.firstFilter().map(RecordMatcher::new).ifPresent(matcher -> {
      long[] startOffsets = new long[context.getShardCount()];
      shards.forEach((index, shard) -> startOffsets[index] = shard.nextOffset);
      target.addSelector(record -> record.getOffset() >= startOffsets[matcher.computeShard(record)]);
    });
  }
}
