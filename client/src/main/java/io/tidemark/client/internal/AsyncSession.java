package io.tidemark.client.internal;

import io.tidemark.client.AppendException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.model.SequenceRanges;
import io.tidemark.protocol.record.Header;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An open session. Its methods may be called from any thread. The futures of accepted records complete on the client's
 * event loop, in the order of the appends, and fail with {@link AppendException}.
 */
public final class AsyncSession {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final SessionResponse.SessionOpened opened;
  private final BatchSender sender;
  private final AppendBuffer buffer;

  AsyncSession(AsyncClient client, Response.LogLocation location, SessionResponse.SessionOpened opened) {
    this.client = client;
    this.location = location;
    this.opened = opened;
    sender = new BatchSender(client.getContext(), location, opened);
    buffer = sender.getBuffer();
    client.getContext().appendPacer.setGroupsAllowed(opened.allowsAppendGroups());
  }

  public long getSessionId() {
    return opened.sessionId();
  }

  public int getMaxRecordBytes() {
    return opened.maxRecordBytes();
  }

  /** Returns the highest number known to be committed under the session's name, or {@link LogRequest#NO_NUMBER}. */
  public long getLastNumber() {
    return sender.getLastNumber();
  }

  public SequenceRanges getSequenceRanges() {
    return opened.numbers();
  }

  /** Returns {@link SessionResponse.SessionOpened#listsBatches}. */
  public boolean canListBatches() {
    return opened.listsBatches();
  }

  /** Appends a record without number and headers, with the current time. */
  public CompletableFuture<Long> append(byte @Nullable [] key, byte @Nullable [] value) {
    return append(LogRequest.NO_NUMBER, client.getEventLoop().getTimeMillis(), key, value, List.of());
  }

  /**
   * Copies a record into the buffer, even if that is full, and returns its future offset. If the session has failed or
   * the record is too large, the future has already failed.
   *
   * @param number above every earlier number of the session, or {@link LogRequest#NO_NUMBER}
   */
  public CompletableFuture<Long> append(long number, long timestampMillis, byte @Nullable [] key,
      byte @Nullable [] value, List<Header> headers) {
    return buffer.addRecord(number, timestampMillis, key, value, headers);
  }

  /** Like {@link #append}, for all records or none. Returns the future offset of the first. */
  public CompletableFuture<Long> appendAll(AtomicAppend append) {
    return buffer.addRecords(append);
  }

  public boolean hasEnded() {
    return buffer.getRejection() != null;
  }

  public long getLogId() {
    return location.logId();
  }

  /** Returns whether the unacknowledged records fill the buffer, which shrinks while the log is overloaded. */
  public boolean isBufferFull() {
    return buffer.isFull();
  }

  /** Blocks while the buffer is full, at most for {@code overloadTimeout}. Never call it on the event loop. */
  public void awaitCapacity() throws InterruptedException {
    buffer.awaitCapacity();
  }

  /** Completes after all earlier records, or fails like the first record of the session that failed. */
  public CompletableFuture<Response> flush() {
    AppendException rejection = buffer.getRejection();
    CompletableFuture<Response> last = buffer.getLastCompletion();
    return rejection == null || rejection.getCode() == ErrorCode.CLOSED
        ? last.copy()
        : last.thenCompose(unused -> CompletableFuture.failedFuture(rejection));
  }

  /**
   * Rejects later records, waits for the earlier ones, and frees the session's state in the log if that is possible
   * promptly. Fails like {@link #flush}.
   */
  public CompletableFuture<Response> close() {
    buffer.rejectLaterRecords(new AppendException(ErrorCode.CLOSED, "the session is closed; open a new one"));
    CompletableFuture<Response> flushed = flush();
    return flushed.exceptionally(ignored -> Response.DONE).thenCompose(unused -> {
      client.getEventLoop().execute(sender::abort);
      return client
          .commitCommand(location, new SessionCommand.CloseSession(opened.sessionId(), opened.sessionToken()),
              CLOSE_TIMEOUT)
          .exceptionally(ignored -> Response.DONE);
    }).thenCompose(unused -> flushed);
  }

  void submit() {
    if (!client.getContext().submit(sender)) {
      sender.abort();
    }
  }
}
