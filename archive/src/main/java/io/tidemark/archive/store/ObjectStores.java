package io.tidemark.archive.store;

import io.tidemark.protocol.ArchiveUris;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The real stores of a process, which share their threads. It has no thread while it is idle. */
public final class ObjectStores implements AutoCloseable {
  private static final int THREAD_COUNT = 48;

  private final ThreadPoolExecutor executor = new ThreadPoolExecutor(THREAD_COUNT, THREAD_COUNT, 5, TimeUnit.SECONDS,
      new LinkedBlockingQueue<>(), Thread.ofPlatform().name("tidemark-archive-", 0).daemon().factory(),
      new ThreadPoolExecutor.DiscardPolicy());
  private final S3Clients clients;

  public ObjectStores(S3Options options) {
    clients = new S3Clients(options);
    executor.allowCoreThreadTimeOut(true);
  }

  /** Returns the store at {@code uri}, without any I/O. */
  public ObjectStore openStore(String uri) {
    String normalizedUri = ArchiveUris.normalizeUri(uri);
    return normalizedUri.startsWith("file:")
        ? new DirectoryObjectStore(normalizedUri, executor)
        : new S3ObjectStore(normalizedUri, executor, clients::getClient);
  }

  /** Calls that have not started never complete. */
  @Override
  public void close() {
    executor.shutdownNow();
    clients.close();
  }
}
