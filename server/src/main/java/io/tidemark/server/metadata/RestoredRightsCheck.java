package io.tidemark.server.metadata;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Query;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.security.AccessRecord;
import io.tidemark.server.security.AccessStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the metadata log whether it was restored before the node enforces the rights that it has read there, and commits
 * their suspension if no other node has. Runs on that log's event loop.
 */
final class RestoredRightsCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private final AsyncClient client;
  private final MetadataLog metadataLog;
  private final AccessStore store;
  private final boolean enforcesRights;
  private boolean queried;
  private int historyCount;
  private @Nullable CompletableFuture<?> runningCheck;

  RestoredRightsCheck(AsyncClient client, MetadataLog metadataLog, AccessStore store, boolean enforcesRights) {
    this.client = client;
    this.metadataLog = metadataLog;
    this.store = store;
    this.enforcesRights = enforcesRights;
  }

  /** Reports that the metadata log is read again from its start. */
  void discardHistory() {
    store.discardHistory();
    queried = false;
    historyCount++;
  }

  /** Completes once the store enforces the rights of the catalog, which must be current. A failure is retried. */
  CompletableFuture<?> updateRights() {
    if (queried || !enforcesRights) {
      store.markCaughtUp();
    }
    if (runningCheck != null) {
      return runningCheck;
    }
    if (!enforcesRights || queried && store.findUnrecordedRestore().isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<?> step = queried ? appendSuspension() : queryRestore();
    CompletableFuture<?> check = step.whenCompleteAsync((_, error) -> {
      runningCheck = null;
      if (error != null) {
        client.getEventLoop().schedule(RETRY_DELAY_NANOS, this::updateRightsIfCurrent);
      }
    }, client.getEventLoop()).thenCompose(_ -> updateRightsIfCurrent());
    runningCheck = check;
    return check;
  }

  private CompletableFuture<?> updateRightsIfCurrent() {
    return metadataLog.isCurrent() && !metadataLog.isClosed() ? updateRights()
        : CompletableFuture.completedFuture(null);
  }

  /** The metadata log keeps the mark of its last restore for good. */
  private CompletableFuture<?> queryRestore() {
    int queriedHistoryCount = historyCount;
    return client.queryLog(metadataLog.getLocation(), new Query.FindStart(""), TIMEOUT).thenAccept(response -> {
      if (queriedHistoryCount == historyCount) {
        Failures.castResponse(response, ConsumerResponse.StartPoint.class).kafkaReadSuspension()
            .ifPresent(restore -> store.reportRestore(restore.id()));
        queried = true;
      }
    });
  }

  private CompletableFuture<?> appendSuspension() {
    AccessRecord record = store.createSuspension(client.getOptions().getActor(), client.getEventLoop().getTimeMillis())
        .adaptToFormat(metadataLog.getCatalog().getFormatVersion());
    return metadataLog.appendRecord(new CatalogRecord.AccessChanged(record), TIMEOUT);
  }
}
