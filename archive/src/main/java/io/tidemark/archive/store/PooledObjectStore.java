package io.tidemark.archive.store;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
/** A store whose blocking calls run on an executor. */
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
  private final Executor executor;

  PooledObjectStore(String uri, Executor executor) {
    this.uri = uri;
    this.executor = executor;
  }

  @Override
  public final String getUri() {
    return uri;
  }

  abstract ArchiveException translateFailure(String key, Exception cause);

  final <T> CompletableFuture<T> submitCall(String key, Call<T> call) {
    return CompletableFuture.supplyAsync(() -> {
      // Keys are also read from the store, and must not lead out of it.
      if (key.startsWith("/") || ("/" + key + "/").contains("/../")) {
        throw new ArchiveException(ArchiveException.Kind.DAMAGED, uri, key, "its key leaves the archive");
      }
      try {
        return call.run();
      } catch (IOException | RuntimeException e) {
        throw translateFailure(key, e);
      }
    }, executor);
  }

  final CompletableFuture<Void> submitWrite(String key, Write write) {
    return submitCall(key, () -> {
      write.run();
      return key;
    }).thenAccept(_ -> {});
  }
}
