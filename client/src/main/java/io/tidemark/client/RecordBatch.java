package io.tidemark.client;

import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordCursor;
import java.lang.ref.Cleaner;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The records of a range of offsets, as one poll returned them: all, or those that match a filter. Iterating copies
 * each record, and the copies stay valid. {@link #openCursor()} reads without copying.
 *
 * <p>
 * Access the records on the thread that polled, before the next poll and before closing the reader. Later access throws
 * {@link IllegalStateException}. The offsets and counts are always available.
 */
public final class RecordBatch implements Iterable<LogRecord> {
  private final List<Chunk> chunks;
  private final long firstOffset;
  private final long nextOffset;
  private final int sizeBytes;
  private final @Nullable Predicate<RecordCursor> selector;
  private final int size;
  private final Thread ownerThread = Thread.currentThread();
  private volatile boolean released;

  RecordBatch(List<Chunk> chunks, long previousOffset) {
    this(chunks, previousOffset, null);
  }

  RecordBatch(List<Chunk> chunks, long previousOffset, @Nullable Predicate<RecordCursor> selector) {
    this.selector = selector;
    this.chunks = chunks;
    nextOffset = chunks.isEmpty() ? previousOffset : chunks.get(chunks.size() - 1).toOffset();
    int totalBytes = 0;
    long offsetCount = 0;
    long gapOffsetCount = 0;
    for (Chunk chunk : chunks) {
      totalBytes += chunk.batches().readableBytes();
      offsetCount += chunk.toOffset() - chunk.fromOffset();
      gapOffsetCount += RecordBatches.countGapOffsets(chunk.batches(), chunk.fromOffset(), chunk.toOffset());
    }
    firstOffset = nextOffset - offsetCount;
    sizeBytes = totalBytes;
    size = selector == null ? (int) (offsetCount - gapOffsetCount) : countRecords();
  }

  /** Returns the start of the range: without a filter or a lost range, the offset of the first record. */
  public long firstOffset() {
    return firstOffset;
  }

  /** Returns the end of the range: the checkpoint once the batch has been processed. */
  public long nextOffset() {
    return nextOffset;
  }

  /** Returns the number of records. */
  public int size() {
    return size;
  }

  /** Returns whether there are no records. A filter or a lost range may have advanced {@link #nextOffset}. */
  public boolean isEmpty() {
    return size == 0;
  }

  /** Returns the number of bytes that were received for this batch. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  /** Returns about the most heap that iterating needs at once. It decompresses the records to find that out. */
  public long estimateIterationBytes() {
    long largestBytes = 0;
    for (BatchCursor cursor = openCursor(); cursor.advance();) {
      largestBytes = Math.max(largestBytes, cursor.estimateHeapBytes());
    }
    return largestBytes;
  }

  /** Returns a cursor before the first record. */
  public BatchCursor openCursor() {
    checkAccessible();
    return new BatchCursor(this, chunks.stream().filter(chunk -> chunk.fromOffset() < chunk.toOffset()).toList(),
        selector);
  }

  @Override
  public Iterator<LogRecord> iterator() {
    BatchCursor cursor = openCursor();
    return new Iterator<>() {
      private int remainingCount = size();

      @Override
      public boolean hasNext() {
        return remainingCount > 0;
      }

      @Override
      public LogRecord next() {
        if (!cursor.advance()) {
          throw new NoSuchElementException("the batch ends at offset " + nextOffset);
        }
        remainingCount--;
        return cursor.copyRecord();
      }
    };
  }

  private int countRecords() {
    int recordCount = 0;
    for (BatchCursor cursor = openCursor(); cursor.advance();) {
      recordCount++;
    }
    return recordCount;
  }

  void checkAccessible() {
    if (released || Thread.currentThread() != ownerThread) {
      throw new IllegalStateException("the batch [" + firstOffset + ", " + nextOffset + ") is valid only on the thread"
          + " that polled it, until the next poll or close; iterate it there and keep the copied records");
    }
  }

  void release() {
    released = true;
    Runnable releaseTask = createReleaseTask(chunks);
    if (Thread.currentThread() == ownerThread || chunks.isEmpty()) {
      releaseTask.run();
    } else {
      // The owner may be inside an access, so the memory is freed only once it has dropped the batch.
      CleanerHolder.CLEANER.register(this, releaseTask);
    }
  }

  private static Runnable createReleaseTask(List<Chunk> chunks) {
    return () -> chunks.forEach(chunk -> chunk.batches().release());
  }

  /** Starts the cleaner's thread only if it is needed. */
  private static final class CleanerHolder {
    static final Cleaner CLEANER = Cleaner.create();
  }
}
