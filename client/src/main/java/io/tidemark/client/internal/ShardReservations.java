package io.tidemark.client.internal;

import io.tidemark.protocol.message.ConsumerResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The shards that an instance may read once any lease that an earlier leader gave to another one has expired. */
final class ShardReservations {
  private final Map<Integer, Long> deadlinesByShard = new TreeMap<>();
  private long term;

  Set<Integer> getShards() {
    return deadlinesByShard.keySet();
  }

  void clear() {
    deadlinesByShard.clear();
  }

  /** Records {@code assigned}, and returns its shards together with the reserved ones whose delay has passed. */
  List<Integer> selectReadableShards(ConsumerResponse.ShardAssignment assigned, long nowNanos) {
    // A leader to which this instance has not reported its reservations may have renewed the other lease.
    if (assigned.term() != term && assigned.term() != term + 1) {
      clear();
    }
    term = assigned.term();
    deadlinesByShard.keySet().retainAll(new HashSet<>(assigned.reservedShards()));
    assigned.reservedShards().forEach(
        shard -> deadlinesByShard.putIfAbsent(shard, nowNanos + TimeUnit.MILLISECONDS.toNanos(assigned.delayMillis())));
    return Stream.concat(assigned.shards().stream(), deadlinesByShard.entrySet().stream()
        .filter(reservation -> nowNanos - reservation.getValue() >= 0).map(Map.Entry::getKey)).sorted().toList();
  }
}
