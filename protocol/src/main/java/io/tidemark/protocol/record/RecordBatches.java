package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.BatchTooLargeException;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The header of a record batch. Each method takes the index at which the batch starts. The producer's checksum covers
 * neither the base offset nor the length, so a leader assigns offsets without recomputing it.
 */
public final class RecordBatches {
  public static final int HEADER_BYTES = 61;

  static final int LENGTH_INDEX = 8;
  static final int LENGTH_END_INDEX = 12;
  static final int MAGIC_INDEX = 16;
  static final int CRC_INDEX = 17;
  static final int ATTRIBUTES_INDEX = 21;
  static final int LAST_OFFSET_DELTA_INDEX = 23;
  static final int BASE_TIMESTAMP_INDEX = 27;
  static final int MAX_TIMESTAMP_INDEX = 35;
  static final int RECORD_COUNT_INDEX = 57;
  static final byte MAGIC = 2;

  private RecordBatches() {}

  public static long getBaseOffset(ByteBuf buffer, int index) {
    return buffer.getLong(index);
  }

  public static void setBaseOffset(ByteBuf buffer, int index, long baseOffset) {
    buffer.setLong(index, baseOffset);
  }

  /** Returns the size of the batch, header included. */
  public static int getSize(ByteBuf buffer, int index) {
    return buffer.getInt(index + LENGTH_INDEX) + LENGTH_END_INDEX;
  }

  public static int getRecordCount(ByteBuf buffer, int index) {
    return buffer.getInt(index + RECORD_COUNT_INDEX);
  }

  /** Returns the end of the offsets that the batch covers. A filtered batch lacks the records of some. */
  public static long getEndOffset(ByteBuf buffer, int index) {
    return isGap(buffer, index) ? buffer.getLong(index + BASE_TIMESTAMP_INDEX)
        : getBaseOffset(buffer, index) + buffer.getInt(index + LAST_OFFSET_DELTA_INDEX) + 1;
  }

  /** Returns whether the batch stands for a lost range. It has no records, and no producer can append one. */
  public static boolean isGap(ByteBuf buffer, int index) {
    return buffer.getInt(index + LAST_OFFSET_DELTA_INDEX) == -1;
  }

  /** Writes a gap batch. Its end does not fit the field for the last offset, so the base timestamp holds it. */
  public static ByteBuf writeGap(ByteBuf output, long fromOffset, long toOffset) {
    int index = output.writerIndex();
    var builder = new RecordBatchBuilder(output);
    builder.setBaseTimestamp(toOffset);
    setBaseOffset(builder.finishBatch(), index, fromOffset);
    return output;
  }

  /** Returns how many of the offsets from {@code fromOffset} up to {@code toOffset} are in the readable gap batches. */
  public static long countGapOffsets(ByteBuf batches, long fromOffset, long toOffset) {
    long count = 0;
    for (int index = batches.readerIndex(); index < batches.writerIndex(); index += getSize(batches, index)) {
      if (isGap(batches, index)) {
        count += Math.max(0,
            Math.min(toOffset, getEndOffset(batches, index)) - Math.max(fromOffset, getBaseOffset(batches, index)));
      }
    }
    return count;
  }

  /** Returns whether the batch at the reader index, which may be invalid, claims to be compressed. */
  public static boolean isCompressed(ByteBuf buffer) {
    return buffer.readableBytes() >= HEADER_BYTES && buffer.getShort(buffer.readerIndex() + ATTRIBUTES_INDEX) != 0;
  }

  /** Returns how the batch's records are compressed. */
  public static Compression getCompression(ByteBuf buffer, int index) {
    return Compression.fromAttributes(buffer.getShort(index + ATTRIBUTES_INDEX));
  }

  /** Compresses the uncompressed batch that ends at the writer index, in place, unless that would not shrink it. */
  public static void compressBatch(ByteBuf buffer, int index, Compression compression) {
    if (compression == Compression.NONE) {
      return;
    }
    int recordsIndex = index + HEADER_BYTES;
    byte[] records = ByteBufUtil.getBytes(buffer, recordsIndex, buffer.writerIndex() - recordsIndex);
    ByteBuffer compressed;
    try {
      compressed = compression.getCodec().compress(records);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot compress " + records.length + " bytes with " + compression, e);
    }
    if (compressed.remaining() < records.length) {
      buffer.writerIndex(recordsIndex).writeBytes(compressed);
      buffer.setShort(index + ATTRIBUTES_INDEX, compression.toAttributes());
      setLengthAndChecksum(buffer, index);
    }
  }

  /**
   * Writes a batch of the records of {@code batch} whose indexes are not in {@code removedIndexes}; one must remain.
   * It keeps the base timestamp, so no record grows, and the result is within the limits that {@code batch} is.
   */
  public static ByteBuf copyBatchWithout(ByteBuf batch, BitSet removedIndexes, ByteBuf output) {
    int startIndex = output.writerIndex();
    RecordBatchBuilder builder = new RecordBatchBuilder(output);
    builder.setBaseTimestamp(batch.getLong(batch.readerIndex() + BASE_TIMESTAMP_INDEX));
    RecordCursor cursor = new RecordCursor(batch.nioBuffer());
    for (int index = 0; cursor.advance(); index++) {
      if (!removedIndexes.get(index)) {
        builder.copyRecord(cursor);
      }
    }
    compressBatch(builder.finishBatch(), startIndex, getCompression(batch, batch.readerIndex()));
    return output;
  }

  /** Returns the uncompressed form of a compressed batch, for a {@link RecordCursor}. Its checksum is invalid. */
  public static byte[] decompressBatch(ByteBuf batch) {
    return addHeader(batch,
        new DecompressionBuffer(false).decompress(getCompression(batch, batch.readerIndex()), copyRecordBytes(batch)));
  }

  /** Like {@link #decompressBatch}, but empty if the batch is invalid or exceeds {@code limitBytes} in either form. */
  public static Optional<byte[]> tryDecompressBatch(ByteBuf batch, int limitBytes) {
    return batch.readableBytes() > limitBytes ? Optional.empty()
        : Optional.ofNullable(DecompressionBuffer.tryDecompress(getCompression(batch, batch.readerIndex()),
            copyRecordBytes(batch), limitBytes)).map(records -> addHeader(batch, records));
  }

  /**
   * Returns the uncompressed form of a stored batch that some Kafka client cannot decompress. It is empty for any other
   * batch, and for one that this process cannot decompress either.
   */
  public static Optional<ByteBuf> convertIfUnportable(ByteBuf batch) {
    try {
      if (!isCompressed(batch) || isPortable(batch)) {
        return Optional.empty();
      }
      ByteBuf converted = Unpooled.wrappedBuffer(decompressBatch(batch));
      setLengthAndChecksum(converted, 0);
      return Optional.of(converted);
    } catch (MalformedDataException | CodecUnavailableException e) {
      return Optional.empty();
    }
  }

  private static boolean isPortable(ByteBuf batch) {
    try {
      new DecompressionBuffer(true).decompress(getCompression(batch, batch.readerIndex()), copyRecordBytes(batch));
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private static byte[] copyRecordBytes(ByteBuf batch) {
    return ByteBufUtil.getBytes(batch, batch.readerIndex() + HEADER_BYTES, batch.readableBytes() - HEADER_BYTES);
  }

  private static byte[] addHeader(ByteBuf batch, ByteBuffer records) {
    int index = batch.readerIndex();
    ByteBuffer result = ByteBuffer.allocate(HEADER_BYTES + records.limit());
    return result.put(batch.nioBuffer(index, HEADER_BYTES)).put(records.position(0))
        .putInt(LENGTH_INDEX, result.capacity() - LENGTH_END_INDEX).putShort(ATTRIBUTES_INDEX, (short) 0).array();
  }

  /** Completes the batch that ends at the writer index. */
  static void setLengthAndChecksum(ByteBuf buffer, int index) {
    int size = buffer.writerIndex() - index;
    buffer.setInt(index + LENGTH_INDEX, size - LENGTH_END_INDEX);
    buffer.setInt(index + CRC_INDEX, Checksums.computeCrc(buffer, index + ATTRIBUTES_INDEX, size - ATTRIBUTES_INDEX));
  }

  /**
   * Checks that a whole batch with a matching checksum starts at {@code index}, and returns its size.
   *
   * @throws MalformedDataException otherwise
   */
  public static int verifyChecksum(ByteBuf buffer, int index) {
    int availableBytes = buffer.writerIndex() - index;
    int size = availableBytes < HEADER_BYTES ? 0 : getSize(buffer, index);
    if (size < HEADER_BYTES || size > availableBytes) {
      throw new MalformedDataException("record batch size " + size + " is invalid for " + availableBytes + " bytes");
    }
    if (buffer.getByte(index + MAGIC_INDEX) != MAGIC) {
      throw new MalformedDataException("record batch magic is " + buffer.getByte(index + MAGIC_INDEX) + ", expected 2");
    }
    int crc = Checksums.computeCrc(buffer, index + ATTRIBUTES_INDEX, size - ATTRIBUTES_INDEX);
    if (crc != buffer.getInt(index + CRC_INDEX)) {
      throw new MalformedDataException("the checksum of a record batch of " + size + " bytes does not match");
    }
    return size;
  }

  /**
   * Checks that the readable bytes are exactly one batch that every reader can decode. A compressed batch is
   * decompressed for this, and must not exceed {@link Limits#MAX_BATCH_BYTES} in either form.
   *
   * @return the largest {@link RecordCursor#getContentBytes()} of its records
   * @throws MalformedDataException otherwise
   */
  public static int validateBatch(ByteBuf buffer) {
    long[] largestTimestamp = {Long.MIN_VALUE};
    int largestContentBytes = validateRecords(buffer,
        cursor -> largestTimestamp[0] = Math.max(largestTimestamp[0], cursor.getTimestamp()));
    long maxTimestamp = buffer.getLong(buffer.readerIndex() + MAX_TIMESTAMP_INDEX);
    if (maxTimestamp != largestTimestamp[0]) {
      throw new MalformedDataException(
          "record batch has maxTimestamp=" + maxTimestamp + ", but its largest timestamp is " + largestTimestamp[0]);
    }
    return largestContentBytes;
  }

  /** Checks all but the maximum timestamp. Showing each record to {@code visitor} saves a second decompression. */
  static int validateRecords(ByteBuf buffer, Consumer<RecordCursor> visitor) {
    int index = buffer.readerIndex();
    int size = verifyChecksum(buffer, index);
    if (size != buffer.readableBytes()) {
      throw new MalformedDataException(
          "expected one record batch, found a batch of " + size + " in " + buffer.readableBytes() + " bytes");
    }
    if (size > Limits.MAX_BATCH_BYTES) {
      throw new BatchTooLargeException(
          "expected one record batch of at most " + Limits.MAX_BATCH_BYTES + " bytes, found " + size);
    }
    int recordCount = getRecordCount(buffer, index);
    int lastOffsetDelta = buffer.getInt(index + LAST_OFFSET_DELTA_INDEX);
    if (recordCount < 1 || lastOffsetDelta != recordCount - 1) {
      throw new MalformedDataException("record batch has recordCount=" + recordCount + " and lastOffsetDelta="
          + lastOffsetDelta + "; expected n >= 1 and n - 1");
    }
    int largestContentBytes = 0;
    for (RecordCursor cursor = new RecordCursor(buffer.nioBuffer(), true); cursor.advance();) {
      largestContentBytes = Math.max(largestContentBytes, cursor.getContentBytes());
      visitor.accept(cursor);
    }
    return largestContentBytes;
  }
}
