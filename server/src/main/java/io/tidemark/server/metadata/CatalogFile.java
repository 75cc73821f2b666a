package io.tidemark.server.metadata;

import io.tidemark.server.catalog.MetadataSnapshot;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.ValueFile;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the catalog on disk. With it, a restarted node reaches its peers and locates logs while the metadata
 * log has no majority, and reads only the records that it has missed. Losing it loses nothing else.
 */
public final class CatalogFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogFile.class);
  private static final long MIN_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  /** The delay after a failed write of the catalog or the rights. */
  public static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();
  /** The delay grows with the catalog, which bounds the bytes that are written per second. */
  private static final long DELAY_PER_ENTRY_NANOS = Duration.ofMillis(2).toNanos();
  private static final long URGENT_DELAY_PER_ENTRY_NANOS = DELAY_PER_ENTRY_NANOS / 20;

  private final ValueFile<MetadataSnapshot> file;
  private final Executor diskExecutor;
  private final EventLoop eventLoop;
  private final MetadataLog metadataLog;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private EventLoop.@Nullable Timer timer;
  private long dueNanos;
  private long writtenOffset;
  private boolean closed;

  public CatalogFile(StorageContext storage, Path dataDirectory, EventLoop eventLoop, MetadataLog metadataLog) {
    file = new ValueFile<>(storage.fileSystem(), dataDirectory.toAbsolutePath().resolve("catalog"), "TMCT",
        MetadataSnapshot.class);
    diskExecutor = storage.maintenanceExecutor();
    this.eventLoop = eventLoop;
    this.metadataLog = metadataLog;
  }

  /** Restores the stored copy, if there is an intact one. Blocks. */
  public void loadCatalog() throws IOException {
    file.readValue().ifPresent(metadataLog::restoreSnapshot);
    writtenOffset = metadataLog.getCatalog().getNextOffset();
  }

  /** {@code isUrgent} tells that an address has changed, without which a replica could not reach its peers. */
  public void scheduleWrite(boolean isUrgent) {
    long delayNanos = MIN_DELAY_NANOS
        + metadataLog.getCatalog().getEntryCount() * (isUrgent ? URGENT_DELAY_PER_ENTRY_NANOS : DELAY_PER_ENTRY_NANOS);
    long newDueNanos = eventLoop.getNanoTime() + delayNanos;
    if (timer == null || newDueNanos - dueNanos < 0) {
      if (timer != null) {
        timer.cancel();
      }
      dueNanos = newDueNanos;
      timer = eventLoop.schedule(delayNanos, () -> {
        timer = null;
        if (lastWrite.isDone()) {
          writeCatalog();
        } else {
          scheduleWrite(isUrgent);
        }
      });
    }
  }

  /** Completes once the newest catalog is stored. */
  public CompletableFuture<Void> close() {
    writeCatalog();
    closed = true;
    return lastWrite;
  }

  private void retryWrite() {
    writtenOffset = -1;
    scheduleWrite(false);
  }

  private void writeCatalog() {
    if (closed || writtenOffset == metadataLog.getCatalog().getNextOffset()) {
      return;
    }
    writtenOffset = metadataLog.getCatalog().getNextOffset();
    MetadataSnapshot snapshot = metadataLog.createSnapshot();
    CompletableFuture<Void> written = new CompletableFuture<>();
    lastWrite.thenRun(() -> diskExecutor.execute(() -> {
      try {
        file.writeValue(snapshot);
      } catch (IOException e) {
        LOGGER.warn("cannot store the catalog, so a restart without the controller would find an older one: {}",
            e.toString());
        eventLoop.execute(() -> eventLoop.schedule(RETRY_DELAY_NANOS, this::retryWrite));
      }
      written.complete(null);
    }));
    lastWrite = written;
  }
}
