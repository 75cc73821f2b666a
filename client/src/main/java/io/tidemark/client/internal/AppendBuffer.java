package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.AppendException;
import io.tidemark.protocol.ErrorCode;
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
  private final Runnable sendTask;
  private final Deque<PendingBatch> batches = new ArrayDeque<>();
  private long nextSequence;
  private long lastNumber;
  private int previousBatchBytes;
  /** The size from which the first batch is sent although it could take more records. */
  private long minSendBytes;
  /** Includes the batches that were taken and not yet released. */
  private long bufferedBytes;
  private @Nullable AppendException rejection;
  private CompletableFuture<Response> lastCompletion = CompletableFuture.completedFuture(Response.DONE);

  /** {@code sendTask} is queued on the event loop whenever a batch has become ready to send. */
  AppendBuffer(ClientContext context, SessionResponse.SessionOpened opened, Runnable sendTask) {
    this.context = context;
    this.sendTask = sendTask;
    maxRecordBytes = opened.maxRecordBytes();
    lastNumber = opened.lastNumber();
  }

  synchronized CompletableFuture<Long> addRecord(long number, long timestampMillis, byte @Nullable [] key,
      byte @Nullable [] value, List<Header> headers) {
    long contentBytes = RecordBatchBuilder.computeContentBytes(key, value, headers);
    if (contentBytes > maxRecordBytes) {
      rejectLaterRecords(new AppendException(ErrorCode.RECORD_TOO_LARGE, "a record of " + contentBytes
          + " bytes exceeds max-record-bytes=" + maxRecordBytes + "; neither it nor a later record of the session was"
          + " stored. Split the record or raise the log's setting, and open a new session"));
    }
    if (rejection != null) {
      return CompletableFuture.failedFuture(rejection);
    }
    if (number != LogRequest.NO_NUMBER) {
      if (number <= lastNumber) {
        throw new IllegalArgumentException("number=" + number + " must be above the session's last number "
            + lastNumber + "; skip the records up to getLastNumber()");
      }
      lastNumber = number;
    }
    int previousBatchCount = batches.size();
    PendingBatch batch = selectBatch((int) contentBytes + RECORD_FRAMING_BYTES);
    int previousSize = batch.getSize();
    CompletableFuture<Long> future = batch.addRecord(number, timestampMillis, key, value, headers);
    bufferedBytes += batch.getSize() - previousSize + RECORD_FUTURE_BYTES;
    boolean isNewBatch = batches.size() > previousBatchCount;
    boolean reachesMinimum = batch.getSize() >= minSendBytes && (isNewBatch || previousSize < minSendBytes);
    if (reachesMinimum || isNewBatch && previousBatchCount > 0) {
      context.loop.execute(sendTask);
    }
    return future;
  }

  /** Sets the size from which a batch that could take more records is ready to send. */
  synchronized void setMinSendBytes(long sizeBytes) {
    minSendBytes = sizeBytes;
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
    return rejection == null && bufferedBytes >= context.options.getAppendBufferBytes();
  }

  synchronized void awaitCapacity() throws InterruptedException {
    while (isFull()) {
      wait();
    }
  }

  private PendingBatch selectBatch(int recordBytes) {
    int batchBytes = context.options.getBatchBytes();
    PendingBatch last = batches.peekLast();
    if (last != null && last.getSize() + recordBytes <= batchBytes && last.canAddNumberRange()) {
      return last;
    }
    int expectedBytes = last != null ? batchBytes : Math.min(previousBatchBytes, batchBytes);
    if (last != null && !last.canAddNumberRange()) {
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
