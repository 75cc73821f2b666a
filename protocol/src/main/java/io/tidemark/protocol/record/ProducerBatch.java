package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * How a Kafka producer identifies a batch.
 *
 * @param producerId negative if the producer is not idempotent
 * @param sequence the number of the first record, modulo 2^31
 * @param contentHash covers keys, values and headers. The batch's checksum cannot serve, because kafkajs encodes a
 *        retry with new timestamps
 */
public record ProducerBatch(long producerId, int epoch, int sequence, int recordCount, long contentHash,
    int largestRecordBytes) {
  private static final int LEADER_EPOCH_INDEX = 12;
  private static final int PRODUCER_ID_INDEX = 43;
  private static final int PRODUCER_EPOCH_INDEX = 51;
  private static final int BASE_SEQUENCE_INDEX = 53;

  /**
   * Validates the batch as {@link RecordBatches#validateBatch} does, except for the maximum timestamp, which no reader
   * uses and kafkajs computes by sorting text. Clears the leader epoch, which lies outside the checksum and which
   * Kafka consumers would take for the server's.
   */
  public static ProducerBatch parseBatch(ByteBuf buffer) {
    ContentHasher hasher = new ContentHasher();
    int largestRecordBytes = RecordBatches.validateRecords(buffer, hasher);
    int index = buffer.readerIndex();
    long producerId = buffer.getLong(index + PRODUCER_ID_INDEX);
    int sequence = buffer.getInt(index + BASE_SEQUENCE_INDEX);
    if (producerId == Long.MAX_VALUE || producerId >= 0 && sequence < 0) {
      throw new MalformedDataException("record batch has producerId=" + producerId + " and sequence=" + sequence);
    }
    buffer.setInt(index + LEADER_EPOCH_INDEX, -1);
    return new ProducerBatch(producerId, buffer.getShort(index + PRODUCER_EPOCH_INDEX), sequence,
        RecordBatches.getRecordCount(buffer, index), hasher.getHash(), largestRecordBytes);
  }

  private static final class ContentHasher implements Consumer<RecordCursor> {
    private final CRC32C crc = new CRC32C();
    private int lengthHash;

    @Override
    public void accept(RecordCursor cursor) {
      lengthHash = 31 * (31 * lengthHash + cursor.getKeyLength()) + cursor.getContentBytes();
      crc.update(cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getEndIndex() - cursor.getKeyIndex()));
    }

    long getHash() {
      return (long) lengthHash << Integer.SIZE | crc.getValue();
    }
  }
}
