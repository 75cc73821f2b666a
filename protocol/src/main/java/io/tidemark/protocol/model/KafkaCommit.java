package io.tidemark.protocol.model;

/**
 * Marks a command that stands for a Kafka offset commit. A log of a format below 3 ignores it.
 *
 * @param metadata the client's text, which is kept until the checkpoint moves
 */
public record KafkaCommit(Sender sender, String metadata) {
  /** The default of Kafka's offset.metadata.max.bytes, which counts characters too. */
  public static final int MAX_METADATA_LENGTH = 4096;

  /** Encoded by ordinal. */
  public enum Sender {
    /** A group member, which its generation fences. */
    MEMBER,
    /** A reader without a generation. */
    READER,
    /** An admin client, which acts for an operator. */
    TOOL
  }
}
