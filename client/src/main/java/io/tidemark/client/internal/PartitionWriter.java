package io.tidemark.client.internal;

import io.tidemark.client.AppendException;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.Header;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The session of one partition. It opens on first use and queues records meanwhile, so an idle partition costs nothing
 * and no append waits for a round trip. Thread-safe.
 */
public final class PartitionWriter {
  private record QueuedRecord(Function<AsyncSession, CompletableFuture<Long>> append, CompletableFuture<Long> offset) {}

  private final CompletableFuture<AsyncSession> opened;
  private final List<QueuedRecord> queuedRecords = new ArrayList<>();
  private @Nullable AsyncSession session;
  private @Nullable AppendException failure;

  /** Starts to open an anonymous session on a partition of the log whose partition 0 is {@code first}. */
  public PartitionWriter(AsyncClient client, Response.LogLocation first, int partition) {
    Duration timeout = client.getOptions().getAppendTimeout();
    opened = client.resolvePartition(first, partition, timeout)
        .thenCompose(location -> client.openSession(location, "", timeout)).whenComplete(this::drainQueue);
  }

  /** Writes through a session that is open already. */
  public PartitionWriter(AsyncSession session) {
    this.session = session;
    opened = CompletableFuture.completedFuture(session);
  }

  /** Completes once the session is open and has taken the queued records. */
  public CompletableFuture<AsyncSession> getOpened() {
    return opened;
  }

  /** See {@link AsyncSession#append(long, long, byte[], byte[], List)}. A numbered record needs an open session. */
  public synchronized CompletableFuture<Long> append(long number, long timestampMillis, byte @Nullable [] key,
      byte @Nullable [] value, List<Header> headers) {
    if (session != null) {
      return session.append(number, timestampMillis, key, value, headers);
    }
    if (failure != null) {
      return CompletableFuture.failedFuture(failure);
    }
    byte[] keyCopy = copyBytes(key);
    byte[] valueCopy = copyBytes(value);
    List<Header> headerCopies =
        headers.stream().map(header -> new Header(header.name(), copyBytes(header.value()))).toList();
    CompletableFuture<Long> offset = new CompletableFuture<>();
    queuedRecords.add(
        new QueuedRecord(target -> target.append(number, timestampMillis, keyCopy, valueCopy, headerCopies), offset));
    return offset;
  }

  /** Runs {@code action}, such as a flush, after all earlier appends have reached the session. */
  public CompletableFuture<Response> callWhenOpen(Function<AsyncSession, CompletableFuture<Response>> action) {
    return opened.exceptionallyCompose(error -> CompletableFuture.failedFuture(createException(error)))
        .thenCompose(action);
  }

  private void drainQueue(@Nullable AsyncSession newSession, @Nullable Throwable error) {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      session = newSession;
      failure = error == null ? null : createException(error);
      for (QueuedRecord record : queuedRecords) {
        CompletableFuture<Long> result = newSession == null
            ? CompletableFuture.failedFuture(Objects.requireNonNull(failure))
            : record.append().apply(newSession);
        completions.add(() -> result.handle((offset, appendError) -> appendError == null
            ? record.offset().complete(offset)
            : record.offset().completeExceptionally(appendError)));
      }
      queuedRecords.clear();
    }
    // The application's callbacks run without the lock.
    completions.forEach(Runnable::run);
  }

  private static byte @Nullable [] copyBytes(byte @Nullable [] bytes) {
    return bytes == null ? null : bytes.clone();
  }

  private static AppendException createException(Throwable error) {
    Failure cause = Failures.unwrapFailure(error);
    return new AppendException(cause.code(), "the record was not stored: " + cause.message());
  }
}
