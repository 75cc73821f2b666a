package io.tidemark.client.internal;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.ConsumerResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The shards that an instance may read once any lease that an earlier leader gave to another one has expired. */
public final class ShardReservations {
  /**
   * A leader keeps the reservations of an instance for one lease. The rest of that time covers the difference between
   * the clocks of the processes that suspend and resume the instance.
   */
  private static final long MAX_IMAGE_AGE_MILLIS = Limits.SHARD_LEASE.toMillis() * 2 / 3;

  /** The reserved {@code shards} of a suspended instance, and the longest delay that remained for any of them. */
  public record Image(long term, List<Integer> shards, long delayMillis) {}

  private final Map<Integer, Long> deadlinesByShard = new TreeMap<>();
  private long term;
  /** Present until a leader has answered for the restored reservations. */
  private OptionalLong imageExpiryNanos = OptionalLong.empty();

  ShardReservations() {}

  Optional<Image> createImage(long nowNanos) {
    return deadlinesByShard.values().stream().map(deadlineNanos -> deadlineNanos - nowNanos).max(Long::compare).map(
        delayNanos -> new Image(term, List.copyOf(getShards()), TimeUnit.NANOSECONDS.toMillis(delayNanos) + 1));
  }

  /** The time of the suspension does not shorten the delay, so that no other process's clock can. */
  void restoreImage(Image image, int shardCount, long ageMillis, long nowNanos) {
    if (ageMillis < MAX_IMAGE_AGE_MILLIS) {
      term = image.term();
      imageExpiryNanos = OptionalLong.of(nowNanos + TimeUnit.MILLISECONDS.toNanos(MAX_IMAGE_AGE_MILLIS - ageMillis));
      image.shards().stream().filter(shard -> shard >= 0 && shard < shardCount)
          .forEach(shard -> deadlinesByShard.put(shard, nowNanos + TimeUnit.MILLISECONDS.toNanos(image.delayMillis())));
    }
  }

  Set<Integer> getShards() {
    return deadlinesByShard.keySet();
  }

  void clear() {
    deadlinesByShard.clear();
  }

  /** Records {@code assigned}, and returns its shards together with the reserved ones whose delay has passed. */
  List<Integer> selectReadableShards(ConsumerResponse.ShardAssignment assigned, long nowNanos) {
    // A leader to which this instance has not reported its reservations may have renewed the other lease.
    if (assigned.term() != term && assigned.term() != term + 1 || nowNanos - imageExpiryNanos.orElse(nowNanos) > 0) {
      clear();
    }
    imageExpiryNanos = OptionalLong.empty();
    term = assigned.term();
    deadlinesByShard.keySet().retainAll(new HashSet<>(assigned.reservedShards()));
    assigned.reservedShards().forEach(
        shard -> deadlinesByShard.putIfAbsent(shard, nowNanos + TimeUnit.MILLISECONDS.toNanos(assigned.delayMillis())));
    return Stream.concat(assigned.shards().stream(), deadlinesByShard.entrySet().stream()
        .filter(reservation -> nowNanos - reservation.getValue() >= 0).map(Map.Entry::getKey)).sorted().toList();
  }
}
