package io.tidemark.kafka.data;

import io.tidemark.kafka.wire.ClientSoftware;
import io.tidemark.kafka.wire.KafkaError;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Detects a client that repeats a refused fetch. aiokafka only logs POLICY_VIOLATION and fetches again at once; the one
 * error that it raises without moving its position is TOPIC_AUTHORIZATION_FAILED. Used on the connection's loop.
 */
final class RepeatedRefusals {
  /** The delay of a response that has a repeated refusal and no records. */
  static final long DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final int MAX_IGNORED_COUNT = 3;
  private static final int MAX_TOPIC_COUNT = 4096;

  private record Refusal(long offset, long count) {}

  private final ClientSoftware software;
  private final SequencedMap<String, Refusal> refusalsByTopic = new LinkedHashMap<>();

  RepeatedRefusals(ClientSoftware software) {
    this.software = software;
  }

  /** Records the outcome of a fetch at {@code offset}, and returns the error to send for it. */
  KafkaError recordOutcome(String topic, long offset, KafkaError error) {
    Refusal previous = refusalsByTopic.remove(topic);
    if (error != KafkaError.POLICY_VIOLATION && error != KafkaError.TOPIC_AUTHORIZATION_FAILED) {
      return error;
    }
    long count = previous != null && previous.offset() == offset ? previous.count() + 1 : 1;
    refusalsByTopic.put(topic, new Refusal(offset, count));
    if (refusalsByTopic.size() > MAX_TOPIC_COUNT) {
      refusalsByTopic.pollFirstEntry();
    }
    return software == ClientSoftware.UNNAMED && count > MAX_IGNORED_COUNT ? KafkaError.TOPIC_AUTHORIZATION_FAILED
        : error;
  }

  /** Returns whether the last two fetches of {@code topic} were refused at the same offset. */
  boolean isRepeated(String topic) {
    Refusal refusal = refusalsByTopic.get(topic);
    return refusal != null && refusal.count() > 1;
  }
}
