package io.tidemark.archive.store;

import io.tidemark.protocol.ArchiveUris;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The real stores of a process. Each root has its own threads, so that a store that hangs delays no other root. */
public final class ObjectStores implements AutoCloseable {
  /** Longer than the timeout of an S3 call. A hung mount has none of its own. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(90);

  private final Map<String, CallPool> poolsByRoot = new ConcurrentHashMap<>();
  private final S3Clients clients;
  private final Duration callTimeout;

  public ObjectStores(S3Options options) {
    this(options, CALL_TIMEOUT);
  }

  ObjectStores(S3Options options, Duration callTimeout) {
    this.callTimeout = callTimeout;
    clients = new S3Clients(options);
  }

  /** Returns the store at {@code uri}, without any I/O. */
  public ObjectStore openStore(String uri) {
    return openStore(uri, "");
  }

  /** Like {@link #openStore(String)}. Stores with the same {@code root} share their threads. */
  public ObjectStore openStore(String uri, String root) {
    String normalizedUri = ArchiveUris.normalizeUri(uri);
    CallPool pool = poolsByRoot.computeIfAbsent(root, _ -> new CallPool(callTimeout));
    return normalizedUri.startsWith("file:")
        ? new DirectoryObjectStore(normalizedUri, pool)
        : new S3ObjectStore(normalizedUri, pool, clients::getClient);
  }

  /** Calls that have not started end only by their timeout. */
  @Override
  public void close() {
    poolsByRoot.values().forEach(CallPool::close);
    clients.close();
  }
}
