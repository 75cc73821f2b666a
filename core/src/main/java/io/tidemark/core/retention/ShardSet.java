package io.tidemark.core.retention;

import io.tidemark.protocol.ShardNames;
import io.tidemark.protocol.model.RecordFilter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The shards of the consumer {@code name}, by index. Any other consumer has none. */
record ShardSet(String name, List<ConsumerRecord> shards) {
  static ShardSet findShards(RetentionData data, String name) {
    return new ShardSet(name, IntStream.range(0, RecordFilter.MAX_SHARD_COUNT)
        .mapToObj(index -> Optional.ofNullable(data.consumers.get(ShardNames.formatName(name, index))))
        .takeWhile(Optional::isPresent).map(Optional::orElseThrow).toList());
  }

  /** Returns the consumer {@code name}, or the {@linkplain #createSummary() summary} of its shards. */
  static Optional<ConsumerRecord> findConsumer(RetentionData data, String name) {
    return Optional.ofNullable(data.consumers.get(name)).or(() -> findShards(data, name).createSummary());
  }

  /**
   * Returns the evicted shard that explains why the consumer {@code name} may not read at {@code offset}: all its
   * shards are evicted, or the offset is below the floor.
   */
  static Optional<ConsumerRecord> findEvictedShard(RetentionData data, String name, long offset) {
    boolean isBelowFloor = offset >= 0 && offset < data.floorOffset;
    ConsumerRecord first = data.consumers.get(ShardNames.formatName(name, 0));
    if (first == null || first.isRegistered() && !isBelowFloor) {
      return Optional.empty();
    }
    List<ConsumerRecord> shards = findShards(data, name).shards();
    return shards.stream().filter(shard -> !shard.isRegistered())
        .min(Comparator.comparingLong(ConsumerRecord::getCheckpointOffset))
        .filter(_ -> isBelowFloor || shards.stream().noneMatch(ConsumerRecord::isRegistered));
  }

  /** Returns the shards as one consumer: it is registered while any shard is, at the lowest of their checkpoints. */
  Optional<ConsumerRecord> createSummary() {
    return shards.stream().min(Comparator.comparing((ConsumerRecord shard) -> !shard.isRegistered())
        .thenComparingLong(ConsumerRecord::getCheckpointOffset)).map(this::createSummary);
  }

  /** Returns a summary with the state of {@code shard}. Its epochs are the newest, so they change with any shard's. */
  ConsumerRecord createSummary(ConsumerRecord shard) {
    ConsumerRecord newest = shards.stream().max(Comparator.comparingLong(ConsumerRecord::epoch)).orElseThrow();
    long takeoverEpoch = shards.stream().mapToLong(other -> other.getOwnership().takeoverEpoch()).max().orElseThrow();
    return new ConsumerRecord(name, newest.epoch(), shard.evictable(),
        shard.filter().unqualifySnapshotKind(shard.snapshotKind()), shard.owner(), shard.evictionDecisionId(),
        shard.current(), shard.recent(), shard.baseline(),
        Optional.of(shard.getOwnership().withTakeoverEpoch(takeoverEpoch)), newest.epochBase(), Optional.empty(),
        Optional.empty(), shard.filter().withShards(IntStream.range(0, shards.size()).boxed().toList(), shards.size()));
  }
}
