package io.tidemark.client;

import io.tidemark.client.internal.CheckpointWriter;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.ShardMembership;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.RecordMatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One of the instances that share a consumer's key shards, or its log's partitions. Shards change hands only within
 * {@link #poll}, and continue at their checkpoints, so checkpoint before the next poll to avoid repetitions. It has one
 * subscription per partition. Not thread-safe.
 */
public final class ShardedConsumer implements AutoCloseable {
  private static final long ASSIGNMENT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Shard {
    final ConsumerInfo consumer;
    final CheckpointWriter checkpoints;
    long nextOffset;
    long leaderEpochId;
    CompletableFuture<Long> lastCheckpoint = CompletableFuture.completedFuture(0L);

    Shard(ConsumerInfo consumer, CheckpointWriter checkpoints) {
      this.consumer = consumer;
      this.checkpoints = checkpoints;
      nextOffset = consumer.checkpointOffset();
    }
  }

  private final BlockingClient client;
  private final String logName;
  private final ReadOptions options;
  private final List<Response.LogLocation> partitions;
  /** The partition number of {@code partitions.get(0)}; above 0 only if {@code logName} names one partition. */
  private final int firstPartition;
  private final boolean hasKeyShards;
  /** The registered filter of the first key shard when this instance joined. */
  private final RecordFilter firstFilter;
  private final int shardsPerPartition;
  private final ShardMembership membership;
  private final NavigableMap<Integer, Shard> shards = new TreeMap<>();
  private final @Nullable ReadMemory memory;
  private @Nullable PartitionedReader reader;
  private long leaseId;
  private int partition;
  private boolean closed;

  ShardedConsumer(BlockingClient client, String logName, ReadOptions options, Optional<SuspendedInstance> suspended,
      @Nullable ReadMemory memory) {
    this.memory = memory;
    this.client = client;
    this.logName = logName;
    this.options = options;
    String name = options.getConsumerName();
    partitions = client.resolvePartitions(logName);
    firstPartition = Partitions.findIndex(partitions.get(0).name()).orElse(0);
    Optional<ConsumerInfo> firstShard = findStart(ShardNames.formatName(name, 0)).consumer();
    if (firstShard.isEmpty()) {
      ReadOptions.requireConsumer(findStart(name), partitions.get(0), name);
    }
    hasKeyShards = firstShard.isPresent();
    firstFilter = firstShard.map(ConsumerInfo::filter).orElse(RecordFilter.ALL);
    shardsPerPartition = firstShard.map(shard -> shard.filter().shardCount()).orElse(1);
    membership = new ShardMembership(client.async, partitions.get(0), name, shardsPerPartition * partitions.size());
    suspended.filter(instance -> instance.logId() == partitions.get(0).logId()).ifPresentOrElse(this::resumeInstance,
        membership::join);
  }

  /** Returns the next records of this instance's shards in one partition, or none after {@code timeout}. */
  public RecordBatch poll(Duration timeout) {
    long startNanos = System.nanoTime();
    long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
    do {
      try {
        updateShards();
        Optional<PartitionBatch> batch = pollReader(Duration.ofNanos(Math.min(remainingNanos, ASSIGNMENT_CHECK_NANOS)));
        if (batch.isPresent()) {
          partition = batch.get().partition();
          return batch.get().records();
        }
      } catch (TidemarkException e) {
        closeReader();
        if (!Failures.isTransient(e.getFailure())) {
          throw e;
        }
      }
      remainingNanos = TimeUnit.NANOSECONDS.convert(timeout) - (System.nanoTime() - startNanos);
    } while (remainingNanos > 0);
    return new RecordBatch(List.of(), 0);
  }

  /** Returns the partition of the last records; 0 in a log without partitions. */
  public int getPartition() {
    return firstPartition + partition;
  }

  /** Returns {@link LogReader#getPositionToken()} of the last records. */
  public PositionToken getPositionToken() {
    return Objects.requireNonNull(reader, "the last poll returned no records").getPositionToken(partition);
  }

  /**
   * Returns the shards of the last poll. Those of partition P are numbered from P times the number of key shards, or
   * from 0 if the instance has joined that partition by its name.
   */
  public List<Integer> listShards() {
    return List.copyOf(shards.keySet());
  }

  /**
   * Returns one of {@link #listShards()} as it was when this instance opened it. Its epoch exceeds that of each earlier
   * holder, so an external store can fence them with it.
   */
  public ConsumerInfo getShardInfo(int index) {
    return getShard(index).consumer;
  }

  /** Returns the offset below which {@link #poll} has returned all records of one of {@link #listShards()}. */
  public long getNextOffset(int index) {
    return getShard(index).nextOffset;
  }

  /**
   * Checkpoints all polled records, and those that the filter has skipped. It ignores a shard that another instance
   * has taken over, which repeats those records.
   */
  public void checkpoint() {
    client.await(checkpointAsync());
  }

  /** Like {@link #checkpoint}, without waiting. The result is the number of shards that had progress. */
  public CompletableFuture<Integer> checkpointAsync() {
    List<CompletableFuture<Long>> commits = new ArrayList<>();
    for (Shard shard : shards.values()) {
      if (shard.nextOffset > shard.checkpoints.getCommittedOffset()) {
        shard.lastCheckpoint = shard.checkpoints.commitCheckpoint(shard.nextOffset, shard.leaderEpochId);
        commits.add(shard.lastCheckpoint.exceptionallyCompose(
            error -> Failures.unwrapFailure(error).code() == ErrorCode.CONSUMER_FENCED
                ? CompletableFuture.completedFuture(0L) : CompletableFuture.failedFuture(error)));
      }
    }
    return CompletableFuture.allOf(commits.toArray(new CompletableFuture<?>[0])).thenApply(unused -> commits.size());
  }

  /**
   * Closes this object, but keeps the instance's shards until its lease expires. Returns the state with which any
   * client can continue it, for a service that polls on behalf of others.
   *
   * @param endOffset the records of the last poll from this offset on will be returned again
   */
  public String suspend(long endOffset) {
    requireOpen();
    closed = true;
    closeReader();
    List<SuspendedInstance.ShardPosition> positions = new ArrayList<>();
    shards.forEach((index, shard) -> positions.add(new SuspendedInstance.ShardPosition(index, shard.consumer.epoch(),
        index / shardsPerPartition == partition ? Math.min(shard.nextOffset, endOffset) : shard.nextOffset,
        shard.leaderEpochId)));
    ShardMembership.Member member = membership.suspend();
    return new SuspendedInstance(partitions.get(0).logId(), member.instanceId(), member.sequence(), positions).format();
  }

  /** Waits for the requested checkpoints, and hands the shards to the other instances. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    CompletableFuture<Response> departure;
    try {
      closeReader();
      listShards().forEach(this::removeShard);
    } finally {
      departure = membership.leave();
    }
    client.await(departure);
  }

  /** Keeps the shards that no other instance has opened since. */
  private void resumeInstance(SuspendedInstance instance) {
    Map<Integer, List<ConsumerInfo>> consumersByPartition = new TreeMap<>();
    for (SuspendedInstance.ShardPosition position : instance.shards()) {
      int partitionIndex = Math.floorDiv(position.index(), shardsPerPartition);
      if (partitionIndex < 0 || partitionIndex >= partitions.size()) {
        continue;
      }
      Response.LogLocation location = partitions.get(partitionIndex);
      consumersByPartition.computeIfAbsent(partitionIndex,
          unused -> client.queryLog(location, new Query.ListConsumers(), ConsumerResponse.ConsumerList.class)
              .consumers())
          .stream().filter(consumer -> consumer.epoch() == position.epoch()
              && consumer.state() == ConsumerInfo.State.REGISTERED
              && consumer.name().equals(formatShardName(position.index())))
          .forEach(consumer -> {
            Shard shard = new Shard(consumer, new CheckpointWriter(client.async, location, consumer));
            shard.nextOffset = Math.max(shard.nextOffset, position.nextOffset());
            shard.leaderEpochId = position.leaderEpochId();
            shards.put(position.index(), shard);
          });
    }
    checkpoint();
    client
        .await(membership.resume(new ShardMembership.Member(instance.instanceId(), instance.sequence()), listShards()));
  }

  private String formatShardName(int index) {
    String name = options.getConsumerName();
    return hasKeyShards ? ShardNames.formatName(name, index % shardsPerPartition) : name;
  }

  private Shard getShard(int index) {
    Shard shard = shards.get(index);
    if (shard == null) {
      throw new IllegalArgumentException("shard " + index + " is not among this instance's shards " + shards.keySet());
    }
    return shard;
  }

  private void requireOpen() {
    if (closed) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the consumer is closed");
    }
  }

  private void updateShards() {
    requireOpen();
    ShardMembership.Assignment assignment = membership.claimAssignment();
    new TreeMap<>(shards).forEach((index, shard) -> {
      if (assignment.leaseId() != leaseId || !assignment.shards().contains(index)
          || shard.checkpoints.getRevocation() != null) {
        removeShard(index);
      }
    });
    leaseId = assignment.leaseId();
    membership.releaseShardsExcept(assignment.shards());
    for (int index : assignment.shards()) {
      if (!shards.containsKey(index)) {
        closeReader();
        Response.LogLocation location = partitions.get(index / shardsPerPartition);
        var open = new ConsumerCommand.OpenConsumer(formatShardName(index), Optional.empty(),
            hasKeyShards ? firstFilter.withShard(index % shardsPerPartition, shardsPerPartition) : RecordFilter.ALL);
        ConsumerInfo consumer = client.commitCommand(location, open, ConsumerResponse.ConsumerResult.class).consumer();
        shards.put(index, new Shard(consumer, new CheckpointWriter(client.async, location, consumer)));
      }
    }
  }

  private void removeShard(int index) {
    closeReader();
    client.await(Objects.requireNonNull(shards.remove(index)).lastCheckpoint.exceptionally(ignored -> 0L));
  }

  private Optional<PartitionBatch> pollReader(Duration timeout) {
    PartitionedReader current = reader == null ? PartitionedReader.open(client, logName, this::openPartition) : reader;
    reader = current;
    Optional<PartitionBatch> batch = current.poll(timeout);
    // The process may have been paused during the poll.
    if (membership.claimAssignment().leaseId() != leaseId) {
      return Optional.empty();
    }
    shards.forEach((index, shard) -> {
      if (current.getNextOffset(index / shardsPerPartition) > shard.nextOffset) {
        shard.nextOffset = current.getNextOffset(index / shardsPerPartition);
        shard.leaderEpochId = current.getPositionToken(index / shardsPerPartition).getLeaderEpochId();
      }
    });
    return batch;
  }

  /** Subscribes from the lowest position of the partition's shards. Each shard skips the records below its own. */
  private void openPartition(PartitionedReader target, Response.LogLocation location) {
    int index = Partitions.findIndex(location.name()).orElse(0) - firstPartition;
    Map<Integer, Shard> held = shards.subMap(index * shardsPerPartition, (index + 1) * shardsPerPartition);
    if (held.isEmpty()) {
      return;
    }
    Shard lowest = Collections.min(held.values(), Comparator.comparingLong(shard -> shard.nextOffset));
    RecordFilter filter = !hasKeyShards ? lowest.consumer.filter() : lowest.consumer.filter()
        .withShards(held.keySet().stream().map(shard -> shard % shardsPerPartition).toList(), shardsPerPartition);
    SubscriptionSpec spec = options.createSpec(location, lowest.nextOffset, client.timeout)
        .withLeaderEpochId(lowest.leaderEpochId).withFilter(filter);
    LogReader opened = LogReader.open(client, location, spec, 0, null, target.selectMemory(memory), unused -> {});
    if (hasKeyShards) {
      long[] startOffsets = new long[shardsPerPartition];
      held.forEach((shardIndex, shard) -> startOffsets[shardIndex % shardsPerPartition] = shard.nextOffset);
      RecordMatcher matcher = new RecordMatcher(filter);
      opened.addSelector(record -> record.getOffset() >= startOffsets[matcher.computeShard(record)]);
    }
    target.addReader(index, opened);
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private ConsumerResponse.StartPoint findStart(String name) {
    return client.queryLog(partitions.get(0), new Query.FindStart(name), ConsumerResponse.StartPoint.class);
  }
}
