package io.tidemark.archive.store;

import io.tidemark.protocol.Units;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
/** A store whose blocking calls run on a pool of threads. */
abstract class PooledObjectStore implements ObjectStore {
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
      } catch (IOException | RuntimeException e) {
        throw translateFailure(key, e);
      }
    }).exceptionallyCompose(error -> CompletableFuture.failedFuture(
        ArchiveException.unwrapCause(error) instanceof TimeoutException
            ? new ArchiveException(ArchiveException.Kind.UNAVAILABLE, uri, key,
                "the store has not answered within " + Units.formatDuration(pool.getTimeout()))
            : error));
  }

  final CompletableFuture<Void> submitWrite(String key, Write write) {
    return submitCall(key, () -> {
      write.run();
      return key;
    }).thenAccept(_ -> {});
  }
}
