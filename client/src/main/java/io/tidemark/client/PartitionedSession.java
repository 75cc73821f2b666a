package io.tidemark.client;

import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.BufferWait;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.PartitionWriter;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordBatchBuilder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to the partitions of a log, with the guarantees of an {@link AppendSession} in each. A key selects
 * the partition by {@link Partitions#computePartition}; records without one fill a batch of each partition in turn.
 * Thread-safe.
 *
 * <p>
 * All partitions share one {@linkplain ClientOptions#getAppendBufferBytes buffer}. Once a record has failed, later
 * calls fail too, so each partition holds a prefix of its records.
 */
public final class PartitionedSession implements AutoCloseable {
  /** The heap of a record's futures and its framing, so that tiny records cannot exceed the buffer. */
  private static final int RECORD_OVERHEAD_BYTES = 192;

  private final BlockingClient client;
  private final Response.LogLocation first;
  private final String sessionName;
  private final Consumer<PartitionedSession> onClose;
  private final @Nullable PartitionWriter[] writers;
  private long bufferedBytes;
  private long keylessBytes;
  private @Nullable AppendException rejection;
  private boolean closed;
  private volatile boolean failureThrown;

  PartitionedSession(BlockingClient client, String logName, String sessionName, Consumer<PartitionedSession> onClose) {
    PartitionCommands.requireWholeLog(logName, "takes an AppendSession");
    this.client = client;
    this.sessionName = sessionName;
    this.onClose = onClose;
    first = client.resolveFirstPartition(logName, false);
    writers = new PartitionWriter[Math.max(1, first.partitionCount())];
    keylessBytes =
        (long) ThreadLocalRandom.current().nextInt(writers.length) * client.async.getOptions().getBatchBytes();
    if (!sessionName.isEmpty()) {
      // The previous holder must be fenced everywhere before the last numbers are exact.
      List<AsyncSession> sessions = new NamedSessions(client, sessionName)
          .openSessions(client.await(ConcurrentCalls.callEach(IntStream.range(0, writers.length).boxed().toList(),
              partition -> client.async.resolvePartition(first, partition, client.timeout))));
      Arrays.setAll(writers, partition -> new PartitionWriter(sessions.get(partition)));
    }
  }

  /** Returns the number of partitions, which is 1 for an unpartitioned log. */
  public int getPartitionCount() {
    return writers.length;
  }

  /** Appends a record with the current time. Blocks while the buffer is full, except on the client's event loop. */
  public CompletableFuture<PartitionOffset> append(byte @Nullable [] key, byte @Nullable [] value) {
    return append(NewRecord.of(key, value));
  }

  /** Appends a record with headers or its own timestamp. */
  public CompletableFuture<PartitionOffset> append(NewRecord record) {
    return addRecord(AppendSession.NO_NUMBER, record);
  }

  /**
   * Appends a record of a named session under a number, as {@link AppendSession#append(long, NewRecord)} does. Each
   * partition remembers its own last number, so a restarted producer skips the records for which {@link #isStored}.
   */
  public CompletableFuture<PartitionOffset> append(long number, NewRecord record) {
    requireNumber(number);
    return addRecord(number, record);
  }

  /** Returns whether the partition of this record has committed {@code number}, or a higher one, under the name. */
  public boolean isStored(long number, byte @Nullable [] key) {
    return number <= getLastNumber(getPartition(number, key));
  }

  /** Returns the partition of a numbered record. Without a key the number selects it, which is repeatable. */
  public int getPartition(long number, byte @Nullable [] key) {
    requireNumber(number);
    return key == null ? (int) (number % writers.length) : Partitions.computePartition(key, writers.length);
  }

  /** Returns {@link AppendSession#getLastNumber()} of one partition. */
  public long getLastNumber(int partition) {
    return client.await(getWriter(Objects.checkIndex(partition, writers.length)).getOpened()).getLastNumber();
  }

  /** Returns {@link AppendSession#getMaxRecordBytes()} of the partition of {@code key}, or without one of the next. */
  public int getMaxRecordBytes(byte @Nullable [] key) {
    PartitionWriter writer;
    synchronized (this) {
      writer = getWriter(selectPartition(AppendSession.NO_NUMBER, key, 0));
    }
    return client.await(writer.getOpened()).getMaxRecordBytes();
  }

  /**
   * Waits until all earlier records are acknowledged or have failed.
   *
   * @throws AppendException if any record of the session has failed
   */
  public void flush() {
    try {
      client.await(callWriters(AsyncSession::flush));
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
    synchronized (this) {
      if (closed) {
        return CompletableFuture.completedFuture(Response.DONE);
      }
      closed = true;
      rejection = new AppendException(ErrorCode.CLOSED, "the session is closed; open a new one");
      notifyAll();
    }
    onClose.accept(this);
    CompletableFuture<Response> result = callWriters(AsyncSession::close);
    return failureThrown ? result.exceptionally(ignored -> Response.DONE) : result;
  }

  private synchronized CompletableFuture<Response> callWriters(
      Function<AsyncSession, CompletableFuture<Response>> action) {
    return ConcurrentCalls
        .combineResults(
            Arrays.stream(writers).filter(Objects::nonNull).map(writer -> writer.callWhenOpen(action)).toList())
        .thenApply(unused -> Response.DONE);
  }

  private synchronized CompletableFuture<PartitionOffset> addRecord(long number, NewRecord record) {
    awaitCapacity();
    if (rejection != null) {
      return CompletableFuture.failedFuture(rejection);
    }
    long sizeBytes =
        RecordBatchBuilder.computeContentBytes(record.key(), record.value(), record.headers()) + RECORD_OVERHEAD_BYTES;
    int partition = selectPartition(number, record.key(), sizeBytes);
    CompletableFuture<Long> appended =
        getWriter(partition).append(number, record.timestampMillis(), record.key(), record.value(), record.headers());
    bufferedBytes += sizeBytes;
    CompletableFuture<PartitionOffset> result = new CompletableFuture<>();
    appended.whenComplete((offset, error) -> {
      releaseCapacity(sizeBytes, error);
      if (error == null) {
        result.complete(new PartitionOffset(partition, offset));
      } else {
        result.completeExceptionally(error);
      }
    });
    return result;
  }

  private int selectPartition(long number, byte @Nullable [] key, long sizeBytes) {
    if (number != AppendSession.NO_NUMBER) {
      return getPartition(number, key);
    }
    if (key != null) {
      return Partitions.computePartition(key, writers.length);
    }
    int batchBytes = client.async.getOptions().getBatchBytes();
    keylessBytes += Math.min(sizeBytes, batchBytes);
    return (int) (keylessBytes / batchBytes % writers.length);
  }

  private synchronized PartitionWriter getWriter(int partition) {
    PartitionWriter writer = writers[partition];
    if (writer == null) {
      writer = new PartitionWriter(client.async, first, partition);
      writers[partition] = writer;
    }
    return writer;
  }

  private synchronized void awaitCapacity() {
    try {
      if (isBufferFull() && !client.async.getEventLoop().inEventLoop()) {
        BufferWait.awaitCapacity(this, this::isBufferFull, client.async.getOptions().getOverloadTimeout());
      }
    } catch (InterruptedException e) {
      throw BlockingClient.restoreInterrupt(e);
    }
  }

  private boolean isBufferFull() {
    return rejection == null && bufferedBytes >= client.async.getOptions().getAppendBufferBytes();
  }

  private synchronized void releaseCapacity(long sizeBytes, @Nullable Throwable error) {
    bufferedBytes -= sizeBytes;
    if (error != null && rejection == null) {
      Failure cause = Failures.unwrapFailure(error);
      rejection = new AppendException(cause.code() == ErrorCode.OUTCOME_UNKNOWN ? ErrorCode.CLOSED : cause.code(),
          "the record was not stored, because an earlier one of the session has failed: " + cause.message());
    }
    notifyAll();
  }

  private void requireNumber(long number) {
    if (number < 0 || sessionName.isEmpty()) {
      throw new IllegalArgumentException("number=" + number + " must be at least 0, and needs a named session");
    }
  }
}
