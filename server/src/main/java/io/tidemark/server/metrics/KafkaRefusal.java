package io.tidemark.server.metrics;

/** A refusal by the Kafka listener that its client may not report. */
public enum KafkaRefusal {
  PRODUCE, NON_IDEMPOTENT, ACKS_ZERO, FETCH, JOIN, OFFSET_FETCH, OFFSET_COMMIT
}
