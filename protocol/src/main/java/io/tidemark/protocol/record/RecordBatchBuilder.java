package io.tidemark.protocol.record;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes one record batch at the end of a buffer. Not thread-safe. */
public final class RecordBatchBuilder {
  private final ByteBuf buffer;
  private final int startIndex;
  private int recordCount;
  private int offsetCount;
  private long baseTimestamp;
  private boolean hasBaseTimestamp;
  private long maxTimestamp = Long.MIN_VALUE;

  public RecordBatchBuilder(ByteBuf buffer) {
    this.buffer = buffer;
    startIndex = buffer.writerIndex();
    buffer.writeLong(0).writeInt(0).writeInt(-1).writeByte(RecordBatches.MAGIC).writeInt(0).writeShort(0);
    buffer.writeInt(0).writeLong(0).writeLong(0);
    // No producer id, epoch or sequence: the session travels outside the batch.
    buffer.writeLong(-1).writeShort(-1).writeInt(-1).writeInt(0);
  }

  /** Returns the size that the setting {@code max-record-bytes} limits: key, value and encoded headers. */
  public static long computeContentBytes(byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
    return (key == null ? 0L : key.length) + (value == null ? 0L : value.length) + computeHeaderBytes(headers);
  }

  /** Replaces the default, which is the timestamp of the first record. Call it before a record is added. */
  void setBaseTimestamp(long timestampMillis) {
    baseTimestamp = timestampMillis;
    hasBaseTimestamp = true;
  }

  /** Copies one record into the batch. */
  public void addRecord(long timestampMillis, byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
    beginRecord(timestampMillis, computeFieldBytes(key) + computeFieldBytes(value)
        + Varints.computeSize(headers.size()) + computeHeaderBytes(headers));
    writeField(key);
    writeField(value);
    Varints.write(buffer, headers.size());
    for (Header header : headers) {
      writeField(header.name().getBytes(StandardCharsets.UTF_8));
      writeField(header.value());
    }
  }

  /** Copies the cursor's record into the batch, without decoding its key, value and headers. */
  public void copyRecord(RecordCursor cursor) {
    ByteBuffer fields = cursor.sliceFields();
    beginRecord(cursor.getTimestamp(), fields.remaining());
    buffer.writeBytes(fields);
  }

  /** Leaves the offsets below {@code offsetDelta}, which is relative to the base offset, without further records. */
  public void skipOffsetsBelow(int offsetDelta) {
    offsetCount = offsetDelta;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getSize() {
    return buffer.writerIndex() - startIndex;
  }

  /** Completes the header and returns the buffer. A batch that covers no offset is a gap batch. */
  public ByteBuf finishBatch() {
    buffer.setInt(startIndex + RecordBatches.LAST_OFFSET_DELTA_INDEX, offsetCount - 1);
    buffer.setLong(startIndex + RecordBatches.BASE_TIMESTAMP_INDEX, baseTimestamp);
    buffer.setLong(startIndex + RecordBatches.MAX_TIMESTAMP_INDEX, maxTimestamp);
    buffer.setInt(startIndex + RecordBatches.RECORD_COUNT_INDEX, recordCount);
    RecordBatches.setLengthAndChecksum(buffer, startIndex);
    return buffer;
  }

  private void beginRecord(long timestampMillis, long fieldBytes) {
    if (!hasBaseTimestamp) {
      setBaseTimestamp(timestampMillis);
    }
    maxTimestamp = Math.max(maxTimestamp, timestampMillis);
    long timestampDelta = timestampMillis - baseTimestamp;
    Varints.write(buffer, 1L + Varints.computeSize(timestampDelta) + Varints.computeSize(offsetCount) + fieldBytes);
    buffer.writeByte(0);
    Varints.write(buffer, timestampDelta);
    Varints.write(buffer, offsetCount++);
    recordCount++;
  }

  private static long computeHeaderBytes(List<Header> headers) {
    long size = 0;
    for (Header header : headers) {
      size += computeFieldBytes(header.name().getBytes(StandardCharsets.UTF_8)) + computeFieldBytes(header.value());
    }
    return size;
  }

  private static long computeFieldBytes(byte @Nullable [] field) {
    return field == null ? Varints.computeSize(-1) : Varints.computeSize(field.length) + (long) field.length;
  }

  private void writeField(byte @Nullable [] field) {
    Varints.write(buffer, field == null ? -1 : field.length);
    if (field != null) {
      buffer.writeBytes(field);
    }
  }
}
