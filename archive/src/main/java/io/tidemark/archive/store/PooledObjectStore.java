package io.tidemark.archive.store;

import io.tidemark.protocol.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
/** A store whose blocking calls run on a pool of threads. */
abstract class PooledObjectStore implements ObjectStore {
  /** The delay doubles with each retry, so a read fails as damaged after 3.1 s. */
  private static final Duration FIRST_READ_RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_READ_RETRY_COUNT = 5;

  /** An object exists, but reading its content failed. */
  static final class UnreadableContentException extends IOException {
    private static final long serialVersionUID = 1;

    UnreadableContentException(String message) {
      super(message);
    }
  }

  /** A blocking call. */
  interface Call<T> {
    T run() throws IOException;
  }

  /** A blocking call without a result. */
  interface Write {
    void run() throws IOException;
  }

  private final String uri;
  private final CallPool pool;

  PooledObjectStore(String uri, CallPool pool) {
    this.uri = uri;
    this.pool = pool;
  }

  @Override
  public final String getUri() {
    return uri;
  }

  abstract ArchiveException translateFailure(String key, Exception cause);

  final <T> CompletableFuture<T> submitCall(String key, Call<T> call) {
    return pool.submitCall(() -> {
      // Keys are also read from the store, and must not lead out of it.
      if (key.startsWith("/") || ("/" + key + "/").contains("/../")) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, uri, key, "its key leaves the archive");
      }
      try {
        return call.run();
      } catch (ArchiveException e) {
        throw e;
      } catch (IOException | RuntimeException e) {
        throw translateFailure(key, e);
      }
    }).exceptionallyCompose(error -> CompletableFuture.failedFuture(
        ArchiveException.unwrapCause(error) instanceof TimeoutException
            ? new ArchiveException(ArchiveException.Kind.UNAVAILABLE, uri, key,
                "the store has not answered within " + Units.formatDuration(pool.getTimeout()))
            : error));
  }

  /** Reads one of the store's markers, or throws. */
  abstract void readMarker() throws IOException;

  /** An object whose content fails in the same way for seconds, while the store's marker is readable, is damaged. */
  final CompletableFuture<byte[]> submitRead(String key, Call<byte[]> read) {
    return submitCall(key, () -> {
      Set<String> problems = new HashSet<>();
      for (int retryCount = 0;; retryCount++) {
        try {
          return read.run();
        } catch (UnreadableContentException e) {
          readMarker();
          problems.add(String.valueOf(e.getMessage()));
          if (retryCount == MAX_READ_RETRY_COUNT) {
            throw new ArchiveException(problems.size() == 1
                ? ArchiveException.Kind.DAMAGED
                : ArchiveException.Kind.UNAVAILABLE, uri, key, String.valueOf(e.getMessage()));
          }
        }
        LockSupport.parkNanos(FIRST_READ_RETRY_DELAY.toNanos() << retryCount);
      }
    });
  }

  final CompletableFuture<Void> submitWrite(String key, Write write) {
    return submitCall(key, () -> {
      write.run();
      return key;
    }).thenAccept(_ -> {});
  }
}
