package io.tidemark.kafka.group;

import static io.tidemark.kafka.wire.KafkaError.COORDINATOR_LOAD_IN_PROGRESS;
import static io.tidemark.kafka.wire.KafkaError.FENCED_INSTANCE_ID;
import static io.tidemark.kafka.wire.KafkaError.NONE;
import static io.tidemark.kafka.wire.KafkaError.POLICY_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.kafka.wire.KafkaError;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HiddenRefusalsTest {
  private long nowNanos;
  private final HiddenRefusals refusals = new HiddenRefusals(() -> nowNanos);

  @Test
  void reportsASeriesOfRefusalsThatOutlastsTheLimitUntilACommitSucceeds() {
    assertThat(recordOutcomes(POLICY_VIOLATION, POLICY_VIOLATION, POLICY_VIOLATION)).containsOnly(POLICY_VIOLATION);
    nowNanos += HiddenRefusals.MAX_HIDDEN_NANOS + 1;

    assertThat(refusals.recordOutcome("indexer", "orders:1", POLICY_VIOLATION)).isEqualTo(POLICY_VIOLATION);
    assertThat(recordOutcomes(COORDINATOR_LOAD_IN_PROGRESS, POLICY_VIOLATION, NONE, POLICY_VIOLATION))
        .containsExactly(COORDINATOR_LOAD_IN_PROGRESS, FENCED_INSTANCE_ID, NONE, POLICY_VIOLATION);
  }

  private Stream<KafkaError> recordOutcomes(KafkaError... errors) {
    return Stream.of(errors).map(error -> refusals.recordOutcome("indexer", "orders", error));
  }
}
