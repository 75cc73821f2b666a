package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;

/**
 * The fields of a batch's header that a Kafka producer sets.
 *
 * @param epoch 0 for a producer that is not idempotent
 * @param firstTimestamp at most the timestamp of the first record
 */
public record ProducerHeader(long producerId, int epoch, int sequence, int recordCount, long firstTimestamp,
    long maxTimestamp) {
  /** Stands for a batch in epoch 0 whose timestamps are unknown. */
  public static final ProducerHeader UNKNOWN = new ProducerHeader(-1, 0, 0, 0, 0, 0);

  private static final int PRODUCER_ID_INDEX = 43;
  private static final int PRODUCER_EPOCH_INDEX = 51;
  private static final int BASE_SEQUENCE_INDEX = 53;

  /** Sets the producer, epoch and sequence of the batch at {@code index}. Its checksum must be set afterwards. */
  void writeProducer(ByteBuf buffer, int index, int firstSequence) {
    buffer.setLong(index + PRODUCER_ID_INDEX, producerId).setShort(index + PRODUCER_EPOCH_INDEX, epoch)
        .setInt(index + BASE_SEQUENCE_INDEX, firstSequence);
  }

  /** Reads the header that starts at {@code index}, without validating it. */
  public static ProducerHeader readHeader(ByteBuf buffer, int index) {
    long firstTimestamp = buffer.getLong(index + RecordBatches.BASE_TIMESTAMP_INDEX);
    return new ProducerHeader(buffer.getLong(index + PRODUCER_ID_INDEX),
        Math.max(0, buffer.getShort(index + PRODUCER_EPOCH_INDEX)), buffer.getInt(index + BASE_SEQUENCE_INDEX),
        RecordBatches.getRecordCount(buffer, index), firstTimestamp,
        buffer.getLong(index + RecordBatches.MAX_TIMESTAMP_INDEX));
  }
}
