package io.tidemark.client;

import io.tidemark.client.internal.ShardMembership;
import io.tidemark.client.internal.ShardReservations;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.codec.Codec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What {@link ShardedConsumer#suspend} returns, so that any client can continue the instance.
 *
 * @param sequence that of the instance's next lease renewal
 * @param nextPartition the index of the partition whose turn it is
 * @param renewalTimeMillis the wall-clock time of the last renewal
 */
record SuspendedInstance(long logId, long instanceId, long sequence, List<ShardPosition> shards,
    Map<Integer, ReadHistory.Position> historiesByPartition, int nextPartition,
    Optional<ShardReservations.Image> reservations, long renewalTimeMillis) {
  private static final Codec<SuspendedInstance> CODEC = Codec.of(SuspendedInstance.class);

  /** The records of shard {@code index} below {@code nextOffset} were returned in the consumer's {@code epoch}. */
  record ShardPosition(int index, long epoch, long nextOffset, long leaderEpochId) {}

  static SuspendedInstance parse(String text) {
    try {
      return CODEC.decode(Base64.getUrlDecoder().decode(text.strip()));
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException("instance " + Names.quote(text) + " is not the state of a joined consumer", e);
    }
  }

  ShardMembership.Member getMember(long nowMillis) {
    return new ShardMembership.Member(instanceId, sequence, reservations, Math.abs(nowMillis - renewalTimeMillis));
  }

  String format() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(this));
  }
}
