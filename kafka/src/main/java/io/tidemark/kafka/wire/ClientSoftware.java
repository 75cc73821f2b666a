package io.tidemark.kafka.wire;

/** The software that a client names in ApiVersions. */
public enum ClientSoftware {
  /** kafkajs, and any other client that sends no name. */
  UNNAMED,
  /** kafka-clients. */
  JAVA,
  /** Any other name. It may be librdkafka, whose bindings and applications replace its name. */
  OTHER
}
