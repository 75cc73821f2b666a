package io.tidemark.protocol.model;

import io.tidemark.protocol.Partitions;

/**
 * A restored log's refusal of Kafka offsets above the restored records. Such an offset does not show whether its sender
 * read the discarded records or the new ones, so only an operator can end the suspension.
 *
 * @param id differs from that of every other restore of the log
 */
public record KafkaReadSuspension(long restoredEndOffset, long id) {
  /** Returns why {@code offset} is refused and the next step, as a clause. */
  public String formatRefusal(String logName, long offset) {
    return "log '" + logName + "' was restored to offset " + restoredEndOffset + ", so offset " + offset
        + " may follow discarded records; stop the Kafka readers that ran before the restore, then run "
        + "'tidemark log resume-kafka " + Partitions.getLogName(logName) + "'";
  }
}
