package io.tidemark.protocol.model;

/**
 * A consumer's refusal of Kafka commits without a generation. Such a commit does not show whether its sender read
 * before or after a rewind or a restore, so only an operator can end the suspension.
 *
 * @param id differs from that of every other suspension of the consumer
 */
public record KafkaSuspension(Cause cause, long id) {
  /** Encoded by ordinal. */
  public enum Cause {
    /** A rewind, or a registration that may act as one. */
    REWIND,
    /** A restore, or a power loss that looks like one. */
    RESTORE,
    /** A rewind by a Kafka tool, after which such tools may still commit. */
    RESET
  }

  public boolean refusesSender(KafkaCommit.Sender sender) {
    return sender == KafkaCommit.Sender.READER || sender == KafkaCommit.Sender.TOOL && cause != Cause.RESET;
  }

  /** Returns the cause and the next step, as a clause. */
  public String formatDescription(String logName, String consumerName) {
    return "consumer '" + consumerName + "' refuses Kafka commits without a generation (readers with assign) since "
        + (cause == Cause.RESTORE ? "a restore or power loss"
            : "a rewind, and may refuse those of librdkafka members that ran then")
        + "; stop such readers, then run '"
        + formatResumeCommand(logName, consumerName) + "'";
  }

  public static String formatResumeCommand(String logName, String consumerName) {
    return "tidemark consumer resume " + logName + " " + consumerName;
  }
}
