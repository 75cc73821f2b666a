package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.AppendException;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.BatchCondition;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.model.NumberRange;
import io.tidemark.protocol.record.Compression;
import io.tidemark.protocol.record.Header;
import io.tidemark.protocol.record.RecordBatchBuilder;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.record.RecordDigests;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A batch of a session, from its first record until the futures of its records complete. */
final class PendingBatch {
  private static final long NOT_ACKNOWLEDGED = -1;

  final long sequence;
  final long creationNanos;
  /** Completes after the futures of the records, which belong to the application and may be cancelled by it. */
  final CompletableFuture<Response> completion = new CompletableFuture<>();

  // The state of sending, which only the event loop uses.
  @Nullable
  Exchange attempt;
  long sendNanos;
  long baseOffset = NOT_ACKNOWLEDGED;
  /** Whether some attempt ended without showing that the batch was refused. */
  boolean mayBeStored;
  List<ConditionRefusal> refusals = List.of();

  private final ByteBuf buffer;
  private final RecordBatchBuilder builder;
  private final List<CompletableFuture<Long>> futures = new ArrayList<>();
  private final List<NumberRange> numberRanges = new ArrayList<>();
  private final List<BatchCondition> conditions = new ArrayList<>();
  private int uncompressedBytes;
  private long firstNumber = LogRequest.NO_NUMBER;
  private long lastNumber = LogRequest.NO_NUMBER;
  private long digest;

  PendingBatch(long sequence, long creationNanos, ByteBuf buffer) {
    this.sequence = sequence;
    this.creationNanos = creationNanos;
    this.buffer = buffer;
    builder = new RecordBatchBuilder(buffer);
    uncompressedBytes = builder.getSize();
  }

  CompletableFuture<Long> addRecord(long number, long timestampMillis, byte @Nullable [] key, byte @Nullable [] value,
      List<Header> headers) {
    builder.addRecord(timestampMillis, key, value, headers);
    uncompressedBytes = builder.getSize();
    if (number != LogRequest.NO_NUMBER) {
      addNumber(number);
      firstNumber = firstNumber == LogRequest.NO_NUMBER ? number : firstNumber;
      lastNumber = number;
      digest += RecordDigests.computeDigest(number, key, value, headers);
    }
    CompletableFuture<Long> future = new CompletableFuture<>();
    futures.add(future);
    return future;
  }

  /** Returns the future of the first record. */
  CompletableFuture<Long> addRecords(AtomicAppend append) {
    int firstIndex = futures.size();
    append.condition().ifPresent(condition -> conditions.add(condition.withFirstIndex(firstIndex)));
    for (AtomicAppend.RecordContent record : append.records()) {
      addRecord(append.getNumber(futures.size() - firstIndex), record.timestampMillis(), record.key(), record.value(),
          record.headers());
    }
    return futures.get(firstIndex);
  }

  private void addNumber(long number) {
    NumberRange last = numberRanges.isEmpty() ? null : numberRanges.get(numberRanges.size() - 1);
    if (last != null && last.getLastNumber() == number - 1
        && last.firstIndex() + last.recordCount() == futures.size()) {
      numberRanges.set(numberRanges.size() - 1,
          new NumberRange(last.firstIndex(), last.recordCount() + 1, last.firstNumber()));
    } else {
      numberRanges.add(new NumberRange(futures.size(), 1, number));
    }
  }

  /** A leader cannot remove a part of a batch with numbers, so numbers and conditions of two calls never mix. */
  boolean canAddRecords(boolean hasNumbers, boolean hasCondition) {
    return numberRanges.size() < NumberRange.MAX_COUNT && conditions.size() < BatchCondition.MAX_COUNT
        && !((hasNumbers || !numberRanges.isEmpty()) && (hasCondition || !conditions.isEmpty()));
  }

  /** Returns the size before compression. */
  int getSize() {
    return uncompressedBytes;
  }

  int getRecordCount() {
    return futures.size();
  }

  long getLastNumber() {
    return lastNumber;
  }

  boolean isAcknowledged() {
    return baseOffset != NOT_ACKNOWLEDGED;
  }

  void seal(Compression compression) {
    RecordBatches.compressBatch(builder.finishBatch(), 0, compression);
  }

  LogRequest createRequest(long logId, long sessionId, long sessionToken, boolean isOldestBatch) {
    boolean isConsecutive = numberRanges.size() == 1 && numberRanges.get(0).recordCount() == futures.size();
    var append = new LogRequest.Append(logId, sessionId, sequence, firstNumber, lastNumber, sessionToken, digest,
        isConsecutive ? List.of() : List.copyOf(numberRanges), isOldestBatch);
    return conditions.isEmpty() ? append : new LogRequest.ConditionalAppend(append, conditions);
  }

  List<ByteBuf> retainPayload() {
    return List.of(buffer.retainedDuplicate());
  }

  void cancelAttempt() {
    if (attempt != null) {
      mayBeStored |= attempt.isSent();
      attempt.cancel();
      attempt = null;
    }
  }

  void completeFutures() {
    buffer.release();
    int recordIndex = 0;
    long offset = baseOffset;
    for (ConditionRefusal refusal : refusals) {
      BatchCondition condition = conditions.get(refusal.conditionIndex());
      while (recordIndex < condition.firstIndex()) {
        futures.get(recordIndex++).complete(offset++);
      }
      futures.get(recordIndex).completeExceptionally(
          new AppendException(refusal.getErrorCode(), "nothing was stored: " + refusal.describe(condition)));
      recordIndex = condition.getEndIndex();
    }
    while (recordIndex < futures.size()) {
      futures.get(recordIndex++).complete(offset++);
    }
    completion.complete(Response.DONE);
  }

  void failFutures(AppendException exception, AppendException firstOfSession) {
    buffer.release();
    futures.forEach(future -> future.completeExceptionally(exception));
    completion.completeExceptionally(firstOfSession);
  }
}
