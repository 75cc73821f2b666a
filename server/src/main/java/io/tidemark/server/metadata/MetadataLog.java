package io.tidemark.server.metadata;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.record.RecordCursor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's access to the metadata log, as an ordinary client: it follows the log into a catalog, and appends to it. */
final class MetadataLog implements SubscriptionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLog.class);
  private static final long RESUBSCRIBE_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private record Waiter(long offset, CompletableFuture<Catalog> future) {}

  private final AsyncClient client;
  private final Response.LogLocation location;
  private final LongConsumer onLogChanged;
  private final Catalog catalog = new Catalog();
  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<Long> changedLogIds = new LinkedHashSet<>();

  private @Nullable AsyncSubscription subscription;
  private boolean closed;

  /** {@code onLogChanged} is called only at the end of the log, so that replay does not revive deleted logs. */
  MetadataLog(AsyncClient client, Response.LogLocation location, LongConsumer onLogChanged) {
    this.client = client;
    this.location = location;
    this.onLogChanged = onLogChanged;
  }

  /** Returns the catalog as far as this node has read it. */
  Catalog getCatalog() {
    return catalog;
  }

  Response.LogLocation getLocation() {
    return location;
  }

  void subscribe() {
    if (!closed) {
      subscription = client.subscribe(location, SubscriptionSpec.followFrom(catalog.getNextOffset()), this);
    }
  }

  void close() {
    closed = true;
    if (subscription != null) {
      subscription.close();
    }
  }

  /** Completes once the catalog includes everything that is committed now. */
  CompletableFuture<Catalog> readCurrentCatalog(Duration timeout) {
    return client.queryLog(location, new Query.GetOffsets(), timeout)
        .thenCompose(response -> awaitOffset(((Response.Offsets) response).endOffset(), timeout));
  }

  /** Completes once the record is committed and in the catalog. */
  CompletableFuture<Catalog> appendRecord(CatalogRecord record, Duration timeout) {
    return client.openSession(location, "", timeout)
        .thenCompose(session -> session.append(null, CatalogRecord.CODEC.encode(record))
            .whenComplete((_, _) -> session.close()))
        .thenCompose(offset -> awaitOffset(offset + 1, timeout));
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    for (RecordCursor cursor = new RecordCursor(batches.nioBuffer()); cursor.advance();) {
      if (cursor.getOffset() == catalog.getNextOffset()) {
        changedLogIds.add(catalog.applyRecord(CatalogRecord.CODEC.decode(Objects.requireNonNull(cursor.copyValue()))));
      }
    }
    Objects.requireNonNull(subscription).returnCredit(batches.readableBytes());
    if (toOffset >= visibleOffset) {
      changedLogIds.forEach(onLogChanged::accept);
      changedLogIds.clear();
    }
    List<Waiter> satisfied = waiters.stream().filter(waiter -> waiter.offset() <= toOffset).toList();
    waiters.removeAll(satisfied);
    satisfied.forEach(waiter -> waiter.future().complete(catalog));
  }

  @Override
  public void onFailure(TidemarkException exception) {
    if (!closed) {
      LOGGER.warn("reading the metadata log failed, retrying: {}", exception.toString());
      client.getEventLoop().schedule(RESUBSCRIBE_DELAY_NANOS, this::subscribe);
    }
  }

  private CompletableFuture<Catalog> awaitOffset(long offset, Duration timeout) {
    if (catalog.getNextOffset() >= offset) {
      return CompletableFuture.completedFuture(catalog);
    }
    Waiter waiter = new Waiter(offset, new CompletableFuture<>());
    waiters.add(waiter);
    client.getEventLoop().schedule(timeout.toNanos(), () -> {
      if (waiters.remove(waiter)) {
        waiter.future().completeExceptionally(
            TidemarkException.of(ErrorCode.NO_QUORUM, "this node has not read the metadata log up to " + offset));
      }
    });
    return waiter.future();
  }
}
