package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.MalformedDataException;
import java.util.BitSet;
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

  /**
   * Validates the batch as {@link RecordBatches#validateBatch} does, but corrects a wrong maximum timestamp, as kafkajs
   * sends. Clears the leader epoch, which lies outside the checksum and which Kafka consumers would take for the
   * server's.
   */
  public static ProducerBatch parseBatch(ByteBuf buffer) {
    ContentHasher hasher = new ContentHasher();
    int largestRecordBytes = RecordBatches.validateRecords(buffer, hasher);
    int index = buffer.readerIndex();
    ProducerHeader header = ProducerHeader.readHeader(buffer, index);
    long producerId = header.producerId();
    int sequence = header.sequence();
    if (producerId == Long.MAX_VALUE || producerId >= 0 && sequence < 0) {
      throw new MalformedDataException("record batch has producerId=" + producerId + " and sequence=" + sequence);
    }
    buffer.setInt(index + LEADER_EPOCH_INDEX, -1);
    if (header.maxTimestamp() != hasher.maxTimestamp) {
      buffer.setLong(index + RecordBatches.MAX_TIMESTAMP_INDEX, hasher.maxTimestamp);
      RecordBatches.setLengthAndChecksum(buffer, index);
    }
    return new ProducerBatch(producerId, header.epoch(), sequence, header.recordCount(), hasher.getHash(),
        largestRecordBytes);
  }

  /** Writes the batch that its producer would have sent for the records of {@code batch} from {@code firstIndex} on. */
  public static ByteBuf copySuffix(ByteBuf batch, int firstIndex, ByteBuf output) {
    BitSet removedIndexes = new BitSet();
    removedIndexes.set(0, firstIndex);
    int startIndex = output.writerIndex();
    RecordBatches.copyBatchWithout(batch, removedIndexes, output);
    ProducerHeader header = ProducerHeader.readHeader(batch, batch.readerIndex());
    header.writeProducer(output, startIndex, (header.sequence() + firstIndex) & Integer.MAX_VALUE);
    RecordBatches.setLengthAndChecksum(output, startIndex);
    return output;
  }

  /** Returns this batch under an id and a sequence other than those in its header. */
  public ProducerBatch withSequence(long newProducerId, int newSequence) {
    return new ProducerBatch(newProducerId, epoch, newSequence, recordCount, contentHash, largestRecordBytes);
  }

  private static final class ContentHasher implements Consumer<RecordCursor> {
    private final CRC32C crc = new CRC32C();
    private int lengthHash;
    private long maxTimestamp = Long.MIN_VALUE;

    @Override
    public void accept(RecordCursor cursor) {
      maxTimestamp = Math.max(maxTimestamp, cursor.getTimestamp());
      lengthHash = 31 * (31 * lengthHash + cursor.getKeyLength()) + cursor.getContentBytes();
      crc.update(cursor.getBuffer().slice(cursor.getKeyIndex(), cursor.getEndIndex() - cursor.getKeyIndex()));
    }

    long getHash() {
      return (long) lengthHash << Integer.SIZE | crc.getValue();
    }
  }
}
