package io.tidemark.protocol.model;

/**
 * The mark of a restore. Release 0.4.0 refuses Kafka offsets above it until {@code log resume-kafka}. Later releases
 * use only that of the metadata log, to suspend the restored rights.
 *
 * @param id differs from that of every other restore of the log
 */
public record KafkaReadSuspension(long restoredEndOffset, long id) {}
