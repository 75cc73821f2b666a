package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.AppendException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.record.Header;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The records of a session that have not been sent. Appending threads encode records into the last batch, and the event
 * loop takes batches from the front. Thread-safe.
 */
final class AppendBuffer {
  /** An upper bound of a record's encoded size beyond its key, value and headers. */
  private static final int RECORD_FRAMING_BYTES = 40;
  /** The heap that a record's future uses, which counts toward the bound so that tiny records cannot exceed it. */
  private static final int RECORD_FUTURE_BYTES = 32;

  private final ClientContext context;
  private final int maxRecordBytes;
  private final Runnable requestSend;
  private final Deque<PendingBatch> batches = new ArrayDeque<>();
  private long nextSequence;
  private long lastNumber;
  private int previousBatchBytes;
  /** The size from which the first batch is sent although it could take more records. */
  private long minSendBytes;
  private int fullBatchBytes;
  /** Includes the batches that were taken and not yet released. */
  private long bufferedBytes;
  private long maxBufferedBytes;
  private @Nullable AppendException rejection;
  private CompletableFuture<Response> lastCompletion = CompletableFuture.completedFuture(Response.DONE);

  /** {@code requestSend} runs on the appending thread whenever a batch has become ready to send. */
  AppendBuffer(ClientContext context, SessionResponse.SessionOpened opened, Runnable requestSend) {
    this.context = context;
    this.requestSend = requestSend;
    maxRecordBytes = opened.maxRecordBytes();
    lastNumber = opened.lastNumber();
  }

  synchronized CompletableFuture<Long> addRecord(long number, long timestampMillis, byte @Nullable [] key,
      byte @Nullable [] value, List<Header> headers) {
    long recordBytes = measureRecord(key, value, headers);
    if (rejection != null) {
      return CompletableFuture.failedFuture(rejection);
    }
    reserveNumbers(number, number);
    int previousBatchCount = batches.size();
    PendingBatch batch = selectBatch((int) recordBytes, number != LogRequest.NO_NUMBER, false);
    int previousSize = batch.getSize();
    CompletableFuture<Long> future = batch.addRecord(number, timestampMillis, key, value, headers);
    countAddedRecords(batch, previousBatchCount, previousSize, 1);
    return future;
  }

  /** Adds the records to one batch, which the log stores in one entry. Returns the future of the first. */
  synchronized CompletableFuture<Long> addRecords(AtomicAppend append) {
    long totalBytes = 0;
    for (AtomicAppend.RecordContent record : append.records()) {
      totalBytes += measureRecord(record.key(), record.value(), record.headers());
    }
    int recordCount = append.records().size();
    long contentBytes = totalBytes - (long) recordCount * RECORD_FRAMING_BYTES;
    if (contentBytes > Limits.MAX_RECORD_BYTES) {
      rejectLaterRecords(new AppendException(ErrorCode.RECORD_TOO_LARGE, "an atomic append of " + contentBytes
          + " bytes exceeds the limit of " + Limits.MAX_RECORD_BYTES + "; neither it nor a later record of the session"
          + " was stored. Split it, and open a new session"));
    }
    if (rejection != null) {
      return CompletableFuture.failedFuture(rejection);
    }
    reserveNumbers(append.firstNumber(), append.getNumber(recordCount - 1));
    int previousBatchCount = batches.size();
    PendingBatch batch = selectBatch((int) totalBytes, append.hasNumbers(), append.condition().isPresent());
    int previousSize = batch.getSize();
    CompletableFuture<Long> future = batch.addRecords(append);
    countAddedRecords(batch, previousBatchCount, previousSize, recordCount);
    return future;
  }

  /** Frees the numbers above {@code storedNumber}, unless one above {@code refusedNumber} is in use. */
  synchronized void releaseNumbers(long refusedNumber, long storedNumber) {
    if (lastNumber == refusedNumber) {
      lastNumber = storedNumber;
    }
  }

  /** Returns an upper bound of the record's encoded size. A record that is too large ends the session. */
  private long measureRecord(byte @Nullable [] key, byte @Nullable [] value, List<Header> headers) {
    long contentBytes = RecordBatchBuilder.computeContentBytes(key, value, headers);
    if (contentBytes > maxRecordBytes) {
      rejectLaterRecords(new AppendException(ErrorCode.RECORD_TOO_LARGE, "a record of " + contentBytes
          + " bytes exceeds max-record-bytes=" + maxRecordBytes + "; neither it nor a later record of the session was"
          + " stored. Split the record or raise the log's setting, and open a new session"));
    }
    return contentBytes + RECORD_FRAMING_BYTES;
  }

  private void reserveNumbers(long firstNumber, long newLastNumber) {
    if (firstNumber == LogRequest.NO_NUMBER) {
      return;
    }
    if (firstNumber <= lastNumber) {
      throw new IllegalArgumentException("number=" + firstNumber + " must be above the session's last number "
          + lastNumber + "; skip the records up to getLastNumber()");
    }
    lastNumber = newLastNumber;
  }

  private void countAddedRecords(PendingBatch batch, int previousBatchCount, int previousSize, int recordCount) {
    bufferedBytes += batch.getSize() - previousSize + (long) recordCount * RECORD_FUTURE_BYTES;
    boolean isNewBatch = batches.size() > previousBatchCount;
    boolean reachesMinimum = batch.getSize() >= minSendBytes && (isNewBatch || previousSize < minSendBytes);
    if (reachesMinimum || isNewBatch && previousBatchCount > 0) {
      requestSend.run();
    }
  }

  /** Sets the size from which a batch that could take more records is ready to send. */
  synchronized void setMinSendBytes(long sizeBytes) {
    minSendBytes = sizeBytes;
  }

  /**
   * Adapts the buffer to the session's credit.
   *
   * @param committableBytes what the session can expect to be committed in time
   */
  synchronized void setLimits(int newFullBatchBytes, long committableBytes) {
    fullBatchBytes = newFullBatchBytes;
    maxBufferedBytes = Math.min(committableBytes, context.options.getAppendBufferBytes());
  }

  /** Removes the first batch if it is ready to send. */
  synchronized @Nullable PendingBatch pollBatch() {
    if (batches.isEmpty() || batches.size() == 1 && batches.getFirst().getSize() < minSendBytes) {
      return null;
    }
    previousBatchBytes = batches.getFirst().getSize();
    return batches.removeFirst();
  }

  synchronized @Nullable PendingBatch peekBatch() {
    return batches.peekFirst();
  }

  synchronized void releaseCapacity(PendingBatch batch) {
    bufferedBytes -= batch.getSize() + (long) batch.getRecordCount() * RECORD_FUTURE_BYTES;
    notifyAll();
  }

  /** Fails every later record. The first reason stays. */
  synchronized void rejectLaterRecords(AppendException reason) {
    if (rejection == null) {
      rejection = reason;
      notifyAll();
    }
  }

  synchronized @Nullable AppendException getRejection() {
    return rejection;
  }

  /** Returns a future that completes after all accepted records, or fails like the first of them that fails. */
  synchronized CompletableFuture<Response> getLastCompletion() {
    return lastCompletion;
  }

  synchronized boolean isFull() {
    return rejection == null && bufferedBytes >= maxBufferedBytes;
  }

  synchronized void awaitCapacity() throws InterruptedException {
    if (isFull()) {
      BufferWait.awaitCapacity(this, this::isFull, context.options.getOverloadTimeout());
    }
  }

  private PendingBatch selectBatch(int recordBytes, boolean hasNumbers, boolean hasCondition) {
    PendingBatch last = batches.peekLast();
    if (last != null && last.getSize() + recordBytes <= fullBatchBytes
        && last.canAddRecords(hasNumbers, hasCondition)) {
      return last;
    }
    int expectedBytes = last != null ? fullBatchBytes : Math.min(previousBatchBytes, fullBatchBytes);
    if (last != null && !last.canAddRecords(hasNumbers, hasCondition)) {
      expectedBytes = last.getSize();
    }
    ByteBuf buffer = context.allocator.ioBuffer(Math.max(expectedBytes, RecordBatches.HEADER_BYTES + recordBytes));
    PendingBatch batch = new PendingBatch(nextSequence++, context.loop.getNanoTime(), buffer);
    batches.addLast(batch);
    lastCompletion = batch.completion;
    bufferedBytes += batch.getSize();
    return batch;
  }
}
