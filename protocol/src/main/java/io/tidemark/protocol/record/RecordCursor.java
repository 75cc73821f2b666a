package io.tidemark.protocol.record;

import io.tidemark.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the records of consecutive batches without copying or allocating per record. A compressed batch is
 * decompressed into an array that the cursor reuses. It checks the structure of every record, but not the checksums.
 * Not thread-safe.
 */
public final class RecordCursor {
  private static final int MAX_VARINT_BYTES = 5;
  private static final int MAX_VARLONG_BYTES = 10;
  private static final int HEAP_BYTES_PER_HEADER = 96;

  private final boolean requiresPortable;
  private @Nullable DecompressionBuffer decompressionBuffer;
  private ByteBuffer batches;
  private int nextBatchIndex;
  /** The records of the current batch: {@code batches} itself, or their decompressed form. */
  private ByteBuffer buffer;
  private int position;
  private int batchEnd;
  private int recordEnd;
  private int recordCount;
  private int nextRecordIndex;
  private long baseOffset;
  /** The number of offsets that the batch covers, which exceeds {@code recordCount} if a filter removed records. */
  private int offsetCount;
  private long offsetDelta;
  private long baseTimestamp;

  private long timestamp;
  private int fieldsIndex;
  private int keyIndex;
  private int keyLength;
  private int valueIndex;
  private int valueLength;
  private int headersIndex;
  private int headerCount;

  /** Creates a cursor before the first record between the position and the limit of {@code batches}. */
  public RecordCursor(ByteBuffer batches) {
    this(batches, false);
  }

  /** With {@code requiresPortable}, compressed data that some Kafka client cannot decode counts as malformed. */
  RecordCursor(ByteBuffer batches, boolean requiresPortable) {
    this.requiresPortable = requiresPortable;
    this.batches = batches;
    buffer = batches;
    nextBatchIndex = batches.position();
  }

  /** Moves before the first record of {@code nextBatches}, and keeps the array for decompression. */
  public void reset(ByteBuffer nextBatches) {
    batches = nextBatches;
    nextBatchIndex = nextBatches.position();
    recordEnd = batchEnd;
    nextRecordIndex = recordCount;
  }

  /**
   * Moves to the next record, and returns whether there is one.
   *
   * @throws MalformedDataException if the record is invalid
   */
  public boolean advance() {
    position = recordEnd;
    while (nextRecordIndex == recordCount) {
      checkFormat(position == batchEnd, "bytes follow the last record");
      if (nextBatchIndex == batches.limit()) {
        recordEnd = batchEnd;
        return false;
      }
      readBatchHeader();
    }
    readRecord();
    return true;
  }

  public long getOffset() {
    return baseOffset + offsetDelta;
  }

  /** Returns the producer's timestamp in milliseconds since the epoch. */
  public long getTimestamp() {
    return timestamp;
  }

  /** Returns the buffer to which the key and value indexes refer. It may differ from batch to batch. */
  public ByteBuffer getBuffer() {
    return buffer;
  }

  public int getKeyIndex() {
    return keyIndex;
  }

  /** Returns the length of the key, or -1 if there is none. */
  public int getKeyLength() {
    return keyLength;
  }

  public int getValueIndex() {
    return valueIndex;
  }

  /** Returns the length of the value, or -1 if there is none. */
  public int getValueLength() {
    return valueLength;
  }

  /** Returns the index that follows the record's last header. */
  public int getEndIndex() {
    return recordEnd;
  }

  /** Returns the size that the setting {@code max-record-bytes} limits: key, value and encoded headers. */
  public int getContentBytes() {
    return Math.max(keyLength, 0) + Math.max(valueLength, 0) + recordEnd - headersIndex;
  }

  /** Returns about the heap that this cursor and a copy of its record need, including their temporary arrays. */
  public long estimateHeapBytes() {
    long decompressionBytes = decompressionBuffer == null ? 0 : 2L * decompressionBuffer.getArray().length;
    return decompressionBytes + getContentBytes() + 2L * (recordEnd - headersIndex)
        + (long) HEAP_BYTES_PER_HEADER * headerCount;
  }

  public byte @Nullable [] copyKey() {
    return copyField(keyIndex, keyLength);
  }

  public byte @Nullable [] copyValue() {
    return copyField(valueIndex, valueLength);
  }

  public List<Header> copyHeaders() {
    if (headerCount == 0) {
      return List.of();
    }
    List<Header> headers = new ArrayList<>(headerCount);
    position = headersIndex;
    while (headers.size() < headerCount) {
      String name = new String(Objects.requireNonNull(readField()), StandardCharsets.UTF_8);
      headers.add(new Header(name, readField()));
    }
    return Collections.unmodifiableList(headers);
  }

  boolean hasKeyPrefix(byte[] prefix) {
    return keyLength >= prefix.length && hasBytesAt(keyIndex, prefix);
  }

  boolean hasHeader(byte[] name, byte[] value) {
    position = headersIndex;
    for (int index = 0; index < headerCount; index++) {
      boolean hasName = skipField(0) == name.length && hasBytesAt(position - name.length, name);
      if (skipField(-1) == value.length && hasName && hasBytesAt(position - value.length, value)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasBytesAt(int startIndex, byte[] expected) {
    for (int index = 0; index < expected.length; index++) {
      if (buffer.get(startIndex + index) != expected[index]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the encoded key, value and headers. */
  ByteBuffer sliceFields() {
    return buffer.slice(fieldsIndex, recordEnd - fieldsIndex);
  }

  private void readBatchHeader() {
    int start = nextBatchIndex;
    checkFormat(batches.limit() - start >= RecordBatches.HEADER_BYTES, "the batch header is truncated");
    long size = (long) batches.getInt(start + RecordBatches.LENGTH_INDEX) + RecordBatches.LENGTH_END_INDEX;
    checkFormat(size >= RecordBatches.HEADER_BYTES && size <= batches.limit() - start, "the batch is truncated");
    baseOffset = batches.getLong(start);
    baseTimestamp = batches.getLong(start + RecordBatches.BASE_TIMESTAMP_INDEX);
    recordCount = batches.getInt(start + RecordBatches.RECORD_COUNT_INDEX);
    offsetCount = batches.getInt(start + RecordBatches.LAST_OFFSET_DELTA_INDEX) + 1;
    checkFormat(recordCount >= 0 && (offsetCount > 0 || offsetCount == 0 && recordCount == 0),
        "its offset or record count is invalid");
    offsetDelta = -1;
    nextRecordIndex = 0;
    nextBatchIndex = start + (int) size;
    buffer = batches;
    position = start + RecordBatches.HEADER_BYTES;
    batchEnd = nextBatchIndex;
    short attributes = batches.getShort(start + RecordBatches.ATTRIBUTES_INDEX);
    if (attributes != 0) {
      decompressRecords(Compression.fromAttributes(attributes));
    }
  }

  private void decompressRecords(Compression compression) {
    if (decompressionBuffer == null) {
      decompressionBuffer = new DecompressionBuffer(requiresPortable);
    }
    byte[] compressed = new byte[batchEnd - position];
    batches.get(position, compressed);
    buffer = decompressionBuffer.decompress(compression, compressed);
    position = 0;
    batchEnd = buffer.limit();
  }

  private void readRecord() {
    recordEnd = batchEnd;
    int length = readLength(1);
    recordEnd = position + length;
    position++; // The record attributes are unused.
    timestamp = baseTimestamp + readVarint(MAX_VARLONG_BYTES);
    long previousDelta = offsetDelta;
    offsetDelta = readVarint(MAX_VARINT_BYTES);
    checkFormat(offsetDelta > previousDelta && offsetDelta - nextRecordIndex <= offsetCount - recordCount,
        "its offset delta differs from its index");
    fieldsIndex = position;
    keyLength = skipField(-1);
    keyIndex = position - Math.max(keyLength, 0);
    valueLength = skipField(-1);
    valueIndex = position - Math.max(valueLength, 0);
    headerCount = readLength(0);
    headersIndex = position;
    for (int index = 0; index < headerCount; index++) {
      skipField(0);
      skipField(-1);
    }
    checkFormat(position == recordEnd, "bytes follow its last header");
    nextRecordIndex++;
  }

  private byte @Nullable [] readField() {
    int length = skipField(-1);
    return copyField(position - length, length);
  }

  private byte @Nullable [] copyField(int index, int length) {
    if (length < 0) {
      return null;
    }
    byte[] bytes = new byte[length];
    buffer.get(index, bytes);
    return bytes;
  }

  private int skipField(int minimumLength) {
    int length = readLength(minimumLength);
    position += Math.max(length, 0);
    return length;
  }

  private int readLength(int minimum) {
    long length = readVarint(MAX_VARINT_BYTES);
    checkFormat(length >= minimum && length <= recordEnd - position, "a length is out of range");
    return (int) length;
  }

  private long readVarint(int maxBytes) {
    long encoded = 0;
    for (int index = 0; index < maxBytes && position < recordEnd; index++) {
      byte next = buffer.get(position++);
      encoded |= (next & 0x7FL) << (7 * index);
      if (next >= 0) {
        return Varints.decodeZigzag(encoded);
      }
    }
    throw createException("an integer is truncated or too long");
  }

  private void checkFormat(boolean condition, String problem) {
    if (!condition) {
      throw createException(problem);
    }
  }

  private MalformedDataException createException(String problem) {
    return new MalformedDataException("record " + nextRecordIndex + " of a batch is malformed: " + problem);
  }
}
