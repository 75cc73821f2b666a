package io.tidemark.server.metadata;

import io.tidemark.archive.IdentifiedStore;
import io.tidemark.archive.SiteCatalog;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.Partitions;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.runtime.ArchiveResources;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a {@link SiteCatalog} in each archive that a replica of this node uses. Used on the metadata log's loop. */
public final class CatalogUploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogUploader.class);
  /** An object lists every log, so its interval grows with their number, by a second for each thousand. */
  private static final long INTERVAL_NANOS_PER_LOG = Duration.ofMillis(1).toNanos();
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  private final String clusterId;
  private final ArchiveResources archives;
  private final EventLoop eventLoop;
  private final Map<ArchiveResources.KnownStore, List<SiteCatalog.Log>> uploadedLogs = new HashMap<>();
  /** The stores with an upload in progress, or with one that has just failed. */
  private final Set<ArchiveResources.KnownStore> busyStores = new HashSet<>();
  private List<SiteCatalog.Log> logs = List.of();
  private long listedVersion = -1;
  private long nextCheckNanos;

  public CatalogUploader(String clusterId, ArchiveResources archives, EventLoop eventLoop) {
    this.clusterId = clusterId;
    this.archives = archives;
    this.eventLoop = eventLoop;
    nextCheckNanos = eventLoop.getNanoTime();
  }

  /** Starts an upload to each store that lacks the logs of the current {@code catalog}. */
  public void onTick(Catalog catalog) {
    if (eventLoop.getNanoTime() - nextCheckNanos < 0) {
      return;
    }
    nextCheckNanos =
        eventLoop.getNanoTime() + Math.max(MIN_INTERVAL_NANOS, catalog.getLogs().size() * INTERVAL_NANOS_PER_LOG);
    List<ArchiveResources.KnownStore> stores = archives.listKnownStores();
    uploadedLogs.keySet().retainAll(stores);
    if (!stores.isEmpty() && listedVersion != catalog.getNextOffset()) {
      listedVersion = catalog.getNextOffset();
      logs = catalog.getLogs().stream()
          .filter(log -> log.getLogId() != LogDescriptor.METADATA_LOG_ID && !log.descriptor().isLaterPartition())
          .map(log -> new SiteCatalog.Log(Partitions.getLogName(log.getName()), log.getLogId(),
              log.descriptor().firstOffset()))
          .toList();
    }
    for (ArchiveResources.KnownStore store : stores) {
      if (!logs.equals(uploadedLogs.get(store)) && busyStores.add(store)) {
        uploadCatalog(store, new SiteCatalog(listedVersion, eventLoop.getTimeMillis(), logs));
      }
    }
  }

  private void uploadCatalog(ArchiveResources.KnownStore store, SiteCatalog catalog) {
    long hostId = archives.getHostId();
    CompletableFuture.completedFuture(store.uri()).thenApply(archives::openStore)
        .thenCompose(opened -> catalog.putCatalog(new IdentifiedStore(opened, store.storeId()), clusterId, hostId))
        .whenComplete((_, error) -> eventLoop.execute(() -> {
          if (error == null) {
            uploadedLogs.put(store, catalog.logs());
            busyStores.remove(store);
          } else {
            // The uploads of the logs report a store that fails.
            LOGGER.debug("cannot store the list of logs in {}: {}", store.uri(), error.toString());
            eventLoop.schedule(RETRY_DELAY_NANOS, () -> busyStores.remove(store));
          }
        }));
  }
}
