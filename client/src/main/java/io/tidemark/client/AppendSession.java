package io.tidemark.client;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.AtomicAppend;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.SequenceRanges;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to one log, each at most once and in the order of the calls. Thread-safe.
 *
 * <p>
 * Each {@code append} copies the record and returns the future of its offset, which completes once a majority has
 * flushed it. Futures complete in order, on the client's event loop. {@code append} blocks while the buffer is
 * full, except in a callback on that loop. An overloaded log slows the session down to its fair share, and does not end
 * it. If {@link ClientOptions.Builder#overloadTimeout} is set, a call that has blocked for that long throws
 * {@link AppendException} instead of accepting the record, and the session remains usable.
 *
 * <p>
 * A future fails with {@link AppendException}. From then on the session sends nothing, and later records fail too, so
 * the log holds a prefix of the session's records. Only the refusal of an {@link AppendCondition} leaves the
 * session usable.
 */
public final class AppendSession implements AutoCloseable {
  /** The result of {@link #getLastNumber()} for a session that has stored no numbered record. */
  public static final long NO_NUMBER = LogRequest.NO_NUMBER;

  private final BlockingClient client;
  private final AsyncSession session;
  private final LongFunction<SessionResponse.NumberedBatches> listBatches;
  private final Consumer<AppendSession> onClose;
  private final AtomicBoolean closed = new AtomicBoolean();
  private volatile boolean failureThrown;

  AppendSession(BlockingClient client, AsyncSession session, LongFunction<SessionResponse.NumberedBatches> listBatches,
      Consumer<AppendSession> onClose) {
    this.listBatches = listBatches;
    this.client = client;
    this.session = session;
    this.onClose = onClose;
  }

  /** Appends a record with the current time. */
  public CompletableFuture<Long> append(byte @Nullable [] key, byte @Nullable [] value) {
    awaitCapacity();
    return session.append(key, value);
  }

  /** Appends a record with headers or its own timestamp. */
  public CompletableFuture<Long> append(NewRecord record) {
    return addRecord(NO_NUMBER, record);
  }

  /** Appends a numbered record with the current time; see {@link #append(long, NewRecord)}. */
  public CompletableFuture<Long> append(long number, byte @Nullable [] key, byte @Nullable [] value) {
    return append(number, NewRecord.of(key, value));
  }

  /**
   * Appends a record under a number of the caller's, such as an outbox position. A named session remembers the highest
   * committed number, so the process that reopens it knows where to continue.
   *
   * @param number at least 0 and above every earlier number of the session; gaps are allowed
   */
  public CompletableFuture<Long> append(long number, NewRecord record) {
    return addRecord(requireNumber(number), record);
  }

  /**
   * Stores 1 to 1,000 records of up to 16 MiB in total at consecutive offsets, or none of them. Returns the future
   * offset of the first. No reader sees a part of them as the end of the log.
   */
  public CompletableFuture<Long> appendAll(List<NewRecord> records) {
    return appendAll(records, AppendCondition.NONE);
  }

  /**
   * Like {@link #appendAll(List)}, if {@code condition} holds after all earlier records. Otherwise the future fails,
   * usually with {@code CONDITION_FAILED} or {@code CONDITION_TOO_OLD}, and the records are never stored. Only the
   * future reports a refusal: the session continues, and {@link #flush()} does not throw.
   */
  public CompletableFuture<Long> appendAll(List<NewRecord> records, AppendCondition condition) {
    return addRecords(NO_NUMBER, records, condition);
  }

  /**
   * Like {@link #appendAll(List, AppendCondition)}, with consecutive numbers; see {@link #append(long, NewRecord)}.
   * After a refusal, the numbers can be used again unless a later call has given a higher one.
   */
  public CompletableFuture<Long> appendAll(long firstNumber, List<NewRecord> records, AppendCondition condition) {
    return addRecords(requireNumber(firstNumber), records, condition);
  }

  /**
   * Returns the highest number known to be committed under the session's name, or {@link #NO_NUMBER}. Directly after
   * opening, it is exact: no record of an earlier holder with a higher number is or will be stored.
   */
  public long getLastNumber() {
    return session.getLastNumber();
  }

  /** Returns where the records are that the session's name had stored when it was opened. */
  public SequenceRanges getSequenceRanges() {
    return session.getSequenceRanges();
  }

  /** Returns a lookup of the numbers of stored records, or empty until every node is upgraded. */
  public Optional<NumberLookup> createNumberLookup() {
    return session.canListBatches() ? Optional.of(new NumberLookup(listBatches)) : Optional.empty();
  }

  /** Returns whether the session is closed or has failed, so that it accepts no more records. */
  public boolean hasEnded() {
    return session.hasEnded();
  }

  /** Returns the log's {@code max-record-bytes} when the session was opened. */
  public int getMaxRecordBytes() {
    return session.getMaxRecordBytes();
  }

  /**
   * Waits until all earlier records are acknowledged.
   *
   * @throws AppendException if any record of the session has failed; it describes the first such record
   */
  public void flush() {
    try {
      client.await(session.flush());
    } catch (AppendException e) {
      failureThrown = true;
      throw e;
    }
  }

  /**
   * Waits for the unacknowledged records and closes the session.
   *
   * @throws AppendException if any record of the session has failed, unless {@link #flush()} has thrown that
   */
  @Override
  public void close() {
    client.await(startClose());
  }

  CompletableFuture<Response> startClose() {
    if (closed.getAndSet(true)) {
      return CompletableFuture.completedFuture(Response.DONE);
    }
    onClose.accept(this);
    return failureThrown ? session.close().exceptionally(ignored -> Response.DONE) : session.close();
  }

  private CompletableFuture<Long> addRecord(long number, NewRecord record) {
    awaitCapacity();
    return session.append(number, record.timestampMillis(), record.key(), record.value(), record.headers());
  }

  private CompletableFuture<Long> addRecords(long firstNumber, List<NewRecord> records, AppendCondition condition) {
    var append =
        new AtomicAppend(firstNumber, List.copyOf(records), condition.toBatchCondition(session.getLogId(), records));
    awaitCapacity();
    return session.appendAll(append);
  }

  private static long requireNumber(long number) {
    if (number < 0) {
      throw new IllegalArgumentException("number=" + number + " must be at least 0");
    }
    return number;
  }

  private void awaitCapacity() {
    if (!client.async.getEventLoop().inEventLoop()) {
      try {
        session.awaitCapacity();
      } catch (InterruptedException e) {
        throw BlockingClient.restoreInterrupt(e);
      }
    }
  }
}
