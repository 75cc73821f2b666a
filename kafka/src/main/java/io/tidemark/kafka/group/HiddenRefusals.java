package io.tidemark.kafka.group;

import io.tidemark.kafka.wire.KafkaError;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * Makes the application of a reader with {@code assign} see that its commits are refused. kafka-clients and librdkafka
 * only log error 44 of an automatic commit, but report error 82 from the next poll. One instance serves one connection.
 * Thread-safe.
 */
public final class HiddenRefusals {
  /** An application that commits for this long after error 44 has not seen it. */
  static final long MAX_HIDDEN_NANOS = Duration.ofSeconds(60).toNanos();
  private static final int MIN_REFUSAL_COUNT = 3;
  private static final int MAX_ENTRY_COUNT = 16_384;

  private record Key(String groupId, String partitionKey) {}

  private record Series(long startNanos, int count) {}

  private final SequencedMap<Key, Series> seriesByKey = new LinkedHashMap<>();
  private final LongSupplier nanoClock;

  public HiddenRefusals(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the error to send for a commit whose outcome is {@code error}. */
  synchronized KafkaError recordOutcome(String groupId, String partitionKey, KafkaError error) {
    var key = new Key(groupId, partitionKey);
    if (error == KafkaError.NONE) {
      seriesByKey.remove(key);
    }
    if (error != KafkaError.POLICY_VIOLATION) {
      return error;
    }
    long nowNanos = nanoClock.getAsLong();
    Series series = seriesByKey.merge(key, new Series(nowNanos, 1),
        (known, _) -> new Series(known.startNanos(), Math.min(known.count() + 1, MIN_REFUSAL_COUNT)));
    if (seriesByKey.size() > MAX_ENTRY_COUNT) {
      seriesByKey.pollFirstEntry();
    }
    return series.count() == MIN_REFUSAL_COUNT && nowNanos - series.startNanos() > MAX_HIDDEN_NANOS
        ? KafkaError.FENCED_INSTANCE_ID
        : error;
  }
}
