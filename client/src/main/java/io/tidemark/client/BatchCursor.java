package io.tidemark.client;

import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.protocol.record.RecordMatcher;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Steps through the records of a {@link RecordBatch} in the received bytes, without copying or allocating per record.
 * It is valid as long as the batch is. No method exposes the memory itself, so none can be read after it is freed.
 */
@SuppressWarnings("ReachabilityFenceUsage") // After an exception, no method reads the memory again.
public final class BatchCursor {
  private final RecordBatch batch;
  private final List<Chunk> chunks;
  private final @Nullable Predicate<RecordCursor> selector;
  private int nextChunkIndex;
  private @Nullable RecordCursor cursor;
  private @Nullable ByteBuffer viewedBuffer;
  /** A second view of {@code viewedBuffer}, whose position and limit may be changed. */
  private @Nullable ByteBuffer view;
  private long chunkEndOffset;
  private long chunkStartOffset;

  BatchCursor(RecordBatch batch, List<Chunk> chunks, @Nullable Predicate<RecordCursor> selector) {
    this.selector = selector;
    this.batch = batch;
    this.chunks = chunks;
  }

  /** Moves to the next record, and returns whether there is one. */
  public boolean advance() {
    batch.checkAccessible();
    while (cursor == null || !advanceInChunk(cursor)) {
      if (nextChunkIndex == chunks.size()) {
        cursor = null;
        return fence(false);
      }
      Chunk chunk = chunks.get(nextChunkIndex++);
      if (cursor == null) {
        cursor = new RecordCursor(chunk.batches().nioBuffer());
      } else {
        cursor.reset(chunk.batches().nioBuffer());
      }
      chunkStartOffset = chunk.fromOffset();
      chunkEndOffset = chunk.toOffset();
    }
    return fence(true);
  }

  private boolean advanceInChunk(RecordCursor records) {
    while (records.advance() && records.getOffset() < chunkEndOffset) {
      if (records.getOffset() >= chunkStartOffset && (selector == null || selector.test(records))) {
        return true;
      }
    }
    return false;
  }

  int computeShard(RecordMatcher matcher) {
    return (int) fence(matcher.computeShard(getRecord()));
  }

  /** Returns the offset of the record. */
  public long getOffset() {
    return getRecord().getOffset();
  }

  /** Returns the producer's time in milliseconds since the epoch. */
  public long getTimestamp() {
    return getRecord().getTimestamp();
  }

  /** Returns the length of the key, or -1 if there is none. */
  public int getKeyLength() {
    return getRecord().getKeyLength();
  }

  /** Returns the length of the value, or -1 if there is none. */
  public int getValueLength() {
    return getRecord().getValueLength();
  }

  /** Returns the byte at {@code index} of the value. */
  public byte getValueByte(int index) {
    return (byte) fence(getRecord().getBuffer().get(locateValue(index, Byte.BYTES)));
  }

  /** Returns the big-endian int at {@code index} of the value. */
  public int getValueInt(int index) {
    return (int) fence(getRecord().getBuffer().getInt(locateValue(index, Integer.BYTES)));
  }

  /** Returns the big-endian long at {@code index} of the value. */
  public long getValueLong(int index) {
    return fence(getRecord().getBuffer().getLong(locateValue(index, Long.BYTES)));
  }

  /** Copies {@code length} bytes from {@code index} of the value to {@code targetIndex} of {@code target}. */
  public void copyValue(int index, byte[] target, int targetIndex, int length) {
    getRecord().getBuffer().get(locateValue(index, length), target, targetIndex, length);
    Reference.reachabilityFence(batch);
  }

  /** Copies the key to the start of {@code target}, and returns {@link #getKeyLength()}. */
  public int copyKey(byte[] target) {
    RecordCursor record = getRecord();
    record.getBuffer().get(record.getKeyIndex(), target, 0, Math.max(record.getKeyLength(), 0));
    return (int) fence(record.getKeyLength());
  }

  /** Adds {@code length} bytes from {@code index} of the value to {@code checksum}. */
  public void updateChecksum(CRC32C checksum, int index, int length) {
    int start = locateValue(index, length);
    ByteBuffer records = getRecord().getBuffer();
    if (view == null || !isSameBuffer(records, viewedBuffer)) {
      viewedBuffer = records;
      view = records.duplicate();
    }
    checksum.update(view.limit(start + length).position(start));
    Reference.reachabilityFence(batch);
  }

  /** Returns a copy of the record, which stays valid. */
  public LogRecord copyRecord() {
    RecordCursor record = getRecord();
    LogRecord copy = new LogRecord(record.getOffset(), record.getTimestamp(), record.copyKey(), record.copyValue(),
        record.copyHeaders());
    Reference.reachabilityFence(batch);
    return copy;
  }

  long estimateHeapBytes() {
    return getRecord().estimateHeapBytes();
  }

  @SuppressWarnings("ReferenceEquality") // ByteBuffer.equals compares the content.
  private static boolean isSameBuffer(ByteBuffer first, @Nullable ByteBuffer second) {
    return first == second;
  }

  private RecordCursor getRecord() {
    batch.checkAccessible();
    if (cursor == null) {
      throw new IllegalStateException("the cursor is not at a record; call advance() and check its result");
    }
    return cursor;
  }

  private int locateValue(int index, int length) {
    RecordCursor record = getRecord();
    return record.getValueIndex() + Objects.checkFromIndexSize(index, length, Math.max(record.getValueLength(), 0));
  }

  /** Keeps the batch reachable, and so its memory allocated, until {@code result} has been computed. */
  private long fence(long result) {
    Reference.reachabilityFence(batch);
    return result;
  }

  private boolean fence(boolean result) {
    Reference.reachabilityFence(batch);
    return result;
  }
}
