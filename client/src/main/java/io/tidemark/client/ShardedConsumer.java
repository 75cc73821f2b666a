package io.tidemark.client;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.ShardMembership;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of the instances that share a consumer's key shards, or its log's partitions. Shards change hands only within
 * {@link #poll}, and continue at their checkpoints, so checkpoint before the next poll to avoid repetitions. It has one
 * subscription per partition. Not thread-safe.
 */
public final class ShardedConsumer implements AutoCloseable {
  private static final long ASSIGNMENT_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** A poll that has only skipped records returns after this time, so that the caller checkpoints them. */
  private static final long MAX_SKIP_NANOS = TimeUnit.SECONDS.toNanos(1);
  /** How long the first poll of a resumed instance waits for the partitions whose turn it is. */
  private static final long TURN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  /** How long a resumed instance waits for a partition's consumers once another partition has answered. */
  private static final long RESUME_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MIN_EPOCH_CHECK_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long EPOCH_CHECK_NANOS_PER_PARTITION = TimeUnit.MILLISECONDS.toNanos(10);

  private final BlockingClient client;
  private final List<PartitionShards> partitions;
  private final ReadyPartitions readyPartitions = new ReadyPartitions();
  /** The partition number of {@code partitions.get(0)}; above 0 only if the instance has joined one partition. */
  private final int firstPartition;
  private final int shardsPerPartition;
  private final ShardMembership membership;
  /** By partition, the suspended positions in those that have not answered. They are suspended again, unread. */
  private final NavigableMap<Integer, List<SuspendedInstance.ShardPosition>> deferredPositions = new TreeMap<>();
  private List<Integer> uncommittedShards = List.of();
  private ShardMembership.Assignment assignment = new ShardMembership.Assignment(0, List.of());
  private Map<Integer, Set<Integer>> assignedByPartition = Map.of();
  private long updateNanos;
  /** The index of the partition of the last records. */
  private int partition;
  /** The index of the partition that a resumed instance polls first. */
  private int nextPartition;
  private boolean isResumed;
  private boolean hasSkippedRecords;
  private boolean closed;

  ShardedConsumer(BlockingClient client, String logName, ReadOptions options, Optional<SuspendedInstance> suspended,
      @Nullable ReadMemory memory) {
    this.client = client;
    String name = options.getConsumerName();
    List<Response.LogLocation> locations = client.resolvePartitions(logName);
    Response.LogLocation first = locations.get(0);
    firstPartition = Partitions.findIndex(first.name()).orElse(0);
    Optional<ConsumerInfo> firstShard = findStart(first, ShardNames.formatName(name, 0)).consumer();
    if (firstShard.isEmpty()) {
      ReadOptions.requireConsumer(findStart(first, name), first, name);
    }
    var context = new PartitionShards.Context(client, options, firstShard.map(ConsumerInfo::filter),
        PartitionedReader.createMemory(client, locations.size(), memory),
        MIN_EPOCH_CHECK_NANOS + locations.size() * EPOCH_CHECK_NANOS_PER_PARTITION, locations.size() > 1);
    shardsPerPartition = context.getShardCount();
    ReadyPartitions ready = readyPartitions;
    partitions = IntStream.range(0, locations.size())
        .mapToObj(index -> new PartitionShards(context, locations.get(index), () -> ready.markReady(index))).toList();
    membership = new ShardMembership(client.async, first, name, shardsPerPartition * partitions.size());
    suspended.ifPresentOrElse(this::resumeInstance, membership::join);
  }

  /**
   * Returns the next records of this instance's shards in one partition. The batch is empty after {@code timeout}, or
   * earlier if the filter has skipped records. Fails with the code HISTORY_DIVERGED if a restore has discarded records
   * that this instance has returned.
   */
  public RecordBatch poll(Duration timeout) {
    if (closed) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the consumer is closed");
    }
    if (!timeout.isZero()) {
      client.checkMayBlock();
    }
    long startNanos = System.nanoTime();
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    partitions.get(partition).findReader().ifPresent(LogReader::releaseBatch);
    hasSkippedRecords = false;
    updateShards();
    Optional<RecordBatch> batch = isResumed ? pollInTurn() : Optional.empty();
    while (batch.isEmpty()) {
      long remainingNanos =
          Math.min(timeoutNanos, hasSkippedRecords ? MAX_SKIP_NANOS : timeoutNanos) - (System.nanoTime() - startNanos);
      int index = readyPartitions.takePartition(Math.min(remainingNanos, ASSIGNMENT_CHECK_NANOS));
      batch = index < 0 ? Optional.empty() : pollPartition(index);
      // A ready partition may have nothing, so even a poll without a timeout tries each of them.
      if (batch.isEmpty() && remainingNanos <= 0 && (index < 0 || hasSkippedRecords)) {
        return new RecordBatch(List.of(), 0);
      }
      if (batch.isEmpty()) {
        updateShardsIfDue();
      }
    }
    return batch.get();
  }

  /** Returns the partition of the last records; 0 in a log without partitions. */
  public int getPartition() {
    return firstPartition + partition;
  }

  /** Returns {@link LogReader#getPositionToken()} of the last records. */
  public PositionToken getPositionToken() {
    return partitions.get(partition).findReader()
        .orElseThrow(() -> new IllegalStateException("the last poll returned no records")).getPositionToken();
  }

  /**
   * Returns the shards of the last poll. Those of partition P are numbered from P times the number of key shards, or
   * from 0 if the instance has joined that partition by its name.
   */
  public List<Integer> listShards() {
    return IntStream.range(0, partitions.size()).boxed().flatMap(
        index -> partitions.get(index).shards.keySet().stream().map(shard -> index * shardsPerPartition + shard))
        .toList();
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
   * has taken over, which repeats those records. A full partition accepts only the checkpoints that free space. The
   * call then commits those, and fails with the code DISK_FULL; poll on, and the next call repeats the others. The same
   * holds for a partition without a majority, for which only the first call waits.
   */
  public void checkpoint() {
    client.await(checkpointAsync());
  }

  /** Like {@link #checkpoint}, without waiting. The result is the number of shards that had progress. */
  public CompletableFuture<Integer> checkpointAsync() {
    return commitCheckpoints(false).thenApply(count -> {
      if (!deferredPositions.isEmpty()) {
        throw TidemarkException.of(ErrorCode.NO_QUORUM, "log "
            + Names.quote(partitions.get(deferredPositions.firstKey()).location.name())
            + " did not answer when the instance was resumed, so its shards have no checkpoint; resume it again");
      }
      return count;
    });
  }

  /**
   * Returns the shards whose polled records a resumption could not checkpoint, because their partition is full or did
   * not answer. Their positions stay in the state of {@link #suspend}.
   */
  public List<Integer> listUncommittedShards() {
    return uncommittedShards;
  }

  /**
   * Closes this object, but keeps the instance's shards until its lease expires. Returns the state with which any
   * client can continue it, for a service that polls on behalf of others.
   *
   * @param endOffset the records of the last poll from this offset on will be returned again
   */
  public String suspend(long endOffset) {
    if (closed) {
      throw TidemarkException.of(ErrorCode.CLOSED, "the consumer is closed");
    }
    ShardMembership.Member member;
    try {
      stopReading();
    } finally {
      member = membership.suspend();
    }
    List<SuspendedInstance.ShardPosition> positions = new ArrayList<>();
    deferredPositions.values().forEach(positions::addAll);
    for (int index : listShards()) {
      PartitionShards.Shard shard = getShard(index);
      positions.add(new SuspendedInstance.ShardPosition(index, shard.consumer.epoch(),
          index / shardsPerPartition == partition ? Math.min(shard.nextOffset, endOffset) : shard.nextOffset,
          shard.leaderEpochId));
    }
    Map<Integer, ReadHistory.Position> histories = new TreeMap<>();
    IntStream.range(0, partitions.size()).forEach(
        index -> partitions.get(index).history.findPosition().ifPresent(position -> histories.put(index, position)));
    return new SuspendedInstance(partitions.get(0).location.logId(), member.instanceId(), member.sequence(), positions,
        histories, nextPartition, member.reservations(), System.currentTimeMillis() - member.leaseAgeMillis()).format();
  }

  /** Waits for the requested checkpoints, and hands the shards to the other instances. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    CompletableFuture<Response> departure;
    try {
      stopReading();
    } finally {
      partitions.forEach(held -> held.releaseShards(unused -> true));
      departure = membership.leave();
    }
    client.await(departure);
  }

  private CompletableFuture<Integer> commitCheckpoints(boolean ignoresFullLog) {
    List<CompletableFuture<Integer>> commits = partitions.stream().filter(held -> !closed && !held.shards.isEmpty())
        .map(held -> held.checkpointAsync(ignoresFullLog)).toList();
    return ConcurrentCalls.combineResults(commits).thenApply(counts -> counts.stream().reduce(0, Integer::sum));
  }

  private void stopReading() {
    closed = true;
    partitions.forEach(PartitionShards::closeReader);
    partitions.forEach(PartitionShards::stopReading);
  }

  /** Keeps the shards that no other instance has opened since. */
  private void resumeInstance(SuspendedInstance instance) {
    isResumed = true;
    nextPartition = Math.floorMod(instance.nextPartition(), partitions.size());
    instance.historiesByPartition().forEach((index, position) -> {
      if (index >= 0 && index < partitions.size()) {
        partitions.get(index).history.recordPosition(position.offset(), position.leaderEpochId());
      }
    });
    boolean isSameLog = instance.logId() == partitions.get(0).location.logId();
    // A restore changes the epochs of the shards, or the id of the log.
    List<PartitionShards> changed = isSameLog ? resumeShards(instance.shards()) : partitions;
    changed.forEach(held -> held.history.startVerification());
    changed.forEach(held -> held.history.awaitVerification());
    // A failure would keep the instance from the records of the full partition whose floor it holds.
    client.await(commitCheckpoints(true));
    uncommittedShards = Stream.concat(listShards().stream().filter(index -> getShard(index).hasProgress()),
        deferredPositions.values().stream().flatMap(List::stream).map(SuspendedInstance.ShardPosition::index)).sorted()
        .toList();
    client.await(membership.resume(instance.getMember(System.currentTimeMillis()), listShards()));
  }

  /** Returns the partitions of the shards that could not be resumed. */
  private List<PartitionShards> resumeShards(List<SuspendedInstance.ShardPosition> positions) {
    Map<Integer, List<SuspendedInstance.ShardPosition>> positionsByPartition = positions.stream()
        .filter(position -> position.index() >= 0 && position.index() / shardsPerPartition < partitions.size())
        .collect(Collectors.groupingBy(position -> position.index() / shardsPerPartition));
    Map<Integer, Response> responses = listConsumers(positionsByPartition.keySet());
    List<PartitionShards> changed = new ArrayList<>();
    positionsByPartition.forEach((index, partitionPositions) -> {
      Response response = responses.get(index);
      if (response == null || response instanceof Failure failure && Failures.isTransient(failure)) {
        deferredPositions.put(index, partitionPositions);
        return;
      }
      PartitionShards held = partitions.get(index);
      Map<String, ConsumerInfo> consumersByName = Failures.castResponse(response, ConsumerResponse.ConsumerList.class)
          .consumers().stream().collect(Collectors.toMap(ConsumerInfo::name, consumer -> consumer));
      boolean isUnchanged = true;
      for (SuspendedInstance.ShardPosition position : partitionPositions) {
        int shard = position.index() % shardsPerPartition;
        isUnchanged &= held.resumeShard(shard, position, consumersByName.get(held.formatShardName(shard)));
      }
      if (!isUnchanged) {
        changed.add(held);
      }
    });
    return changed;
  }

  /** Omits the partitions that are much slower than the first. Throws if none has answered. */
  private Map<Integer, Response> listConsumers(Set<Integer> indexes) {
    Map<Integer, Response> responses = new ConcurrentHashMap<>();
    CompletableFuture<Response> firstAnswer = new CompletableFuture<>();
    CompletableFuture<List<Boolean>> allAnswers = ConcurrentCalls.combineResults(indexes.stream()
        .map(index -> client.async.queryLog(partitions.get(index).location, new Query.ListConsumers(), client.timeout)
            .exceptionally(Failures::unwrapFailure).thenApply(response -> {
              responses.put(index, removeOtherConsumers(response, partitions.get(index)));
              return !(response instanceof Failure) && firstAnswer.complete(response);
            }))
        .toList());
    client.await(CompletableFuture.anyOf(firstAnswer, allAnswers));
    if (!firstAnswer.isDone()) {
      responses.values().forEach(response -> Failures.castResponse(response, ConsumerResponse.ConsumerList.class));
    }
    client.await(allAnswers.completeOnTimeout(List.of(), RESUME_TIMEOUT_NANOS, TimeUnit.NANOSECONDS));
    return Map.copyOf(responses);
  }

  /** The answers of all partitions are held together, so they must not grow with the log's other consumers. */
  private static Response removeOtherConsumers(Response response, PartitionShards held) {
    String name = ShardNames.getConsumerName(held.formatShardName(0));
    return response instanceof ConsumerResponse.ConsumerList list
        ? new ConsumerResponse.ConsumerList(list.consumers().stream()
            .filter(consumer -> ShardNames.getConsumerName(consumer.name()).equals(name)).toList())
        : response;
  }

  private PartitionShards.Shard getShard(int index) {
    PartitionShards.Shard shard = index < 0 || index / shardsPerPartition >= partitions.size() ? null
        : partitions.get(index / shardsPerPartition).shards.get(index % shardsPerPartition);
    if (shard == null) {
      throw new IllegalArgumentException("shard " + index + " is not among this instance's shards " + listShards());
    }
    return shard;
  }

  private void updateShardsIfDue() {
    if (System.nanoTime() - updateNanos >= ASSIGNMENT_CHECK_NANOS) {
      updateShards();
    }
  }

  private void updateShards() {
    updateNanos = System.nanoTime();
    ShardMembership.Assignment current = membership.claimAssignment();
    if (current.leaseId() != assignment.leaseId()) {
      for (PartitionShards held : partitions) {
        // The outage that ended the lease may have been a restore.
        if (!held.shards.isEmpty()) {
          held.history.startVerification();
        }
        held.releaseShards(unused -> true);
      }
    }
    if (!current.equals(assignment)) {
      assignment = current;
      assignedByPartition = current.shards().stream().collect(Collectors.groupingBy(index -> index / shardsPerPartition,
          Collectors.mapping(index -> index % shardsPerPartition, Collectors.toCollection(TreeSet::new))));
    }
    Set<Integer> heldShards = new HashSet<>(current.shards());
    for (int step = 0; step < partitions.size(); step++) {
      int index = (nextPartition + step) % partitions.size();
      updatePartition(index);
      partitions.get(index).streamReleasingShards()
          .forEach(shard -> heldShards.add(index * shardsPerPartition + shard));
    }
    membership.releaseShardsExcept(heldShards);
  }

  private void updatePartition(int index) {
    long leaseId = assignment.leaseId();
    partitions.get(index).updateShards(
        deferredPositions.containsKey(index) ? Set.of() : assignedByPartition.getOrDefault(index, Set.of()),
        shard -> membership.isAssigned(leaseId, index * shardsPerPartition + shard));
  }

  /** Returns the partition's received records, if any match. */
  private Optional<RecordBatch> pollPartition(int index) {
    PartitionShards held = partitions.get(index);
    updatePartition(index);
    Optional<RecordBatch> batch;
    try {
      batch = held.poll();
    } catch (TidemarkException e) {
      readyPartitions.markReady(index);
      throw e;
    }
    // The process may have been paused since it checked its lease.
    if (!membership.hasLease(assignment.leaseId())) {
      updateShards();
      return Optional.empty();
    }
    if (batch.isEmpty()) {
      return batch;
    }
    held.advanceShards();
    readyPartitions.markReady(index);
    if (batch.get().isEmpty()) {
      hasSkippedRecords = true;
      held.findReader().ifPresent(LogReader::releaseBatch);
      return Optional.empty();
    }
    partition = index;
    nextPartition = (index + 1) % partitions.size();
    return batch;
  }

  /**
   * Returns the records of the first partition from {@link #nextPartition} on that has any. A resumed instance opens
   * all subscriptions anew, so the order in which their records arrive would starve some partitions.
   */
  private Optional<RecordBatch> pollInTurn() {
    isResumed = false;
    long startNanos = System.nanoTime();
    int firstIndex = nextPartition;
    try {
      for (int step = 0; step < partitions.size(); step++) {
        int index = (firstIndex + step) % partitions.size();
        Optional<RecordBatch> batch = pollPartition(index);
        while (batch.isEmpty() && partitions.get(index).hasPendingRecords()
            && System.nanoTime() - startNanos < TURN_TIMEOUT_NANOS) {
          // If the time runs out, a partition that had only a part of it is the first of the next turn.
          nextPartition = step == 0 ? (index + 1) % partitions.size() : index;
          readyPartitions.takePartition(ASSIGNMENT_CHECK_NANOS);
          updateShardsIfDue();
          batch = pollPartition(index);
        }
        if (batch.isPresent()) {
          return batch;
        }
      }
      return Optional.empty();
    } finally {
      IntStream.range(0, partitions.size()).forEach(readyPartitions::markReady);
    }
  }

  private ConsumerResponse.StartPoint findStart(Response.LogLocation location, String name) {
    return client.queryLog(location, new Query.FindStart(name), ConsumerResponse.StartPoint.class);
  }
}
