package io.tidemark.server.controller;

import io.tidemark.client.internal.SnapshotUpload;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.catalog.MetadataSnapshot;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the metadata log with the product's own means: it publishes the catalog as a stored snapshot, and cuts the log
 * at the snapshot before that one, so that no node that follows closely falls below the floor.
 */
final class CatalogCompactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogCompactor.class);
  private static final String SNAPSHOT_KIND = "catalog";
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

  private final ControllerContext context;
  /** The offset of the newest snapshot, once it has been asked for. */
  private long snapshotOffset;
  private boolean running;

  CatalogCompactor(ControllerContext context) {
    this.context = context;
  }

  void onTick() {
    if (running || !isSnapshotDue()) {
      return;
    }
    running = true;
    Response.LogLocation location = context.metadataLog.getLocation();
    context.onResponse(context.client.queryLog(location, new Query.ListSnapshots(), ControllerContext.CALL_TIMEOUT)
        .thenCompose(response -> {
          snapshotOffset =
              ((SnapshotResponse.SnapshotList) response).snapshots().stream().mapToLong(SnapshotInfo::offset).max()
                  .orElse(0);
          return isSnapshotDue()
              ? context.metadataLog.createSnapshot().thenCompose(state -> publishAndTrim(location, state))
              : CompletableFuture.completedFuture(Response.DONE);
        }), response -> {
          if (response instanceof Failure failure) {
            LOGGER.warn("cannot compact the metadata log, retrying: {}", failure.message());
          }
          context.scheduleTask(response instanceof Failure ? RETRY_DELAY_NANOS : 0, () -> running = false);
        });
  }

  /** A snapshot follows at least as many records as the catalog has entries, which is constant work per record. */
  private boolean isSnapshotDue() {
    return context.catalog.getNextOffset() - snapshotOffset >= Math.max(
        context.config.controller().catalogSnapshotRecords(),
        context.catalog.getEntryCount());
  }

  private CompletableFuture<Response> publishAndTrim(Response.LogLocation location, MetadataSnapshot state) {
    long previousOffset = snapshotOffset;
    byte[] content = MetadataSnapshot.CODEC.encode(state);
    var begin = new SnapshotCommand.BeginSnapshot(state.catalog().nextOffset(), SNAPSHOT_KIND, content.length);
    return new SnapshotUpload(context.client, location, begin,
        (position, chunk) -> System.arraycopy(content, (int) position, chunk, 0, chunk.length), context.eventLoop)
        .start().thenCompose(snapshot -> {
          snapshotOffset = snapshot.offset();
          return context.client.commitCommand(location, new PolicyCommand.Trim(previousOffset),
              ControllerContext.CALL_TIMEOUT);
        });
  }
}
