package io.tidemark.server.metadata;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.Failures;
import io.tidemark.client.internal.SnapshotDownload;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.MissingRange;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.MetadataSnapshot;
import io.tidemark.server.security.AccessStore;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's access to the metadata log, as an ordinary client: it follows the log into a catalog, starting from a
 * snapshot where the log has been cut. Runs on one event loop.
 */
public final class MetadataLog implements SubscriptionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLog.class);
  private static final long RESUBSCRIBE_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  /** All nodes ping the same few replicas. Those themselves fail over sooner, because the controller is among them. */
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  private record Waiter(long offset, CompletableFuture<Catalog> future) {}

  private final AsyncClient client;
  private final MetadataLocator locator;
  private final AccessStore accessStore;
  private final RestoredRightsCheck rightsCheck;
  private final Consumer<Catalog.Changes> onChanged;
  private final Catalog catalog = new Catalog();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private Consumer<Consumer<Catalog>> updateListener = _ -> {};
  private @Nullable AsyncSubscription subscription;
  private long leaderEpochId;
  private long openingEndOffset = Long.MAX_VALUE;
  private boolean current;
  private boolean restoring;
  private boolean closed;

  /** {@code onChanged} is called only while the catalog is {@linkplain #isCurrent current}. */
  public MetadataLog(AsyncClient client, MetadataLocator locator, AccessStore accessStore, boolean enforcesRights,
      Consumer<Catalog.Changes> onChanged) {
    this.accessStore = accessStore;
    this.client = client;
    this.locator = locator;
    this.onChanged = onChanged;
    rightsCheck = new RestoredRightsCheck(client, this, accessStore, enforcesRights);
  }

  /** Returns the catalog as far as this node has read it. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Passes each later update of the catalog to {@code listener}, which can apply it to a copy on any thread. */
  public void setUpdateListener(Consumer<Consumer<Catalog>> listener) {
    updateListener = listener;
  }

  public Response.LogLocation getLocation() {
    return locator.getDialedLocation();
  }

  public MetadataSnapshot createSnapshot() {
    return new MetadataSnapshot(catalog.createImage(), accessStore.encodePolicy(), leaderEpochId);
  }

  /**
   * Returns whether the catalog covers everything that was committed when this process started. Only then may it start
   * and remove replicas: an older one would revive deleted logs, and remove replicas that have moved here since.
   */
  public boolean isCurrent() {
    return current;
  }

  boolean isClosed() {
    return closed;
  }

  void restoreSnapshot(MetadataSnapshot snapshot) {
    updateCatalog(target -> target.restoreImage(snapshot.catalog()));
    accessStore.restorePolicy(snapshot.access());
    leaderEpochId = snapshot.leaderEpochId();
  }

  /** Starts to follow the log, or starts over at the log's newest location. */
  public void subscribe() {
    closeSubscription();
    Response.LogLocation location = getLocation();
    if (!closed && !restoring && !location.replicas().isEmpty()) {
      subscription = client.subscribe(location,
          SubscriptionSpec.followFrom(catalog.getNextOffset()).withLeaderEpochId(leaderEpochId), this);
      if (!locator.isLocalReplica()) {
        subscription.setQuietTime(QUIET_TIME);
      }
    }
  }

  public void close() {
    closed = true;
    closeSubscription();
  }

  /** Completes once the catalog includes everything that is committed now. */
  public CompletableFuture<Catalog> readCurrentCatalog(Duration timeout) {
    long knownOffset = catalog.getNextOffset();
    long knownLeaderEpochId = leaderEpochId;
    return client.queryLog(getLocation(), new Query.GetOffsets(), timeout).thenCompose(response -> {
      long endOffset = ((Response.Offsets) response).endOffset();
      if (endOffset < knownOffset && knownLeaderEpochId == leaderEpochId && endOffset < catalog.getNextOffset()) {
        discardHistory();
        subscribe();
      }
      return awaitOffset(endOffset, timeout);
    });
  }

  /** Completes once the access store enforces everything that is committed now. */
  public CompletableFuture<?> readCurrentRights(Duration timeout) {
    return readCurrentCatalog(timeout).thenCompose(_ -> rightsCheck.updateRights());
  }

  /** Completes once the record is committed and in the catalog. The controller writes through a session of its own. */
  public CompletableFuture<Catalog> appendRecord(CatalogRecord record, Duration timeout) {
    return client.openSession(getLocation(), "", timeout)
        .thenCompose(session -> session.append(null, CatalogRecord.CODEC.encode(record))
            .whenComplete((_, _) -> session.close()))
        .thenCompose(offset -> afterFirstStep(awaitOffset(offset + 1, timeout)));
  }

  /** Makes a failure of {@code step} an unknown outcome, because an earlier step of its command has taken effect. */
  static <T> CompletableFuture<T> afterFirstStep(CompletableFuture<T> step) {
    return step.exceptionally(error -> {
      throw TidemarkException.of(Failures.unwrapFailure(error).withCode(ErrorCode.OUTCOME_UNKNOWN));
    });
  }

  /** Sends a request to the leader of the metadata log. */
  public CompletableFuture<Response> callController(ControllerRequest request, Duration timeout) {
    return client.callLeader(getLocation(), new LogRequest.CallController(LogDescriptor.METADATA_LOG_ID, request),
        timeout);
  }

  /** Completes once the catalog has the records below {@code offset}, and their changes have been passed on. */
  public CompletableFuture<Catalog> awaitOffset(long offset, Duration timeout) {
    if (current && catalog.getNextOffset() >= offset) {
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

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onOpened(long startOffset, long endOffset) {
    openingEndOffset = Math.min(openingEndOffset, endOffset);
    publishChanges();
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    for (RecordCursor cursor = new RecordCursor(batches.nioBuffer()); cursor.advance();) {
      if (cursor.getOffset() == catalog.getNextOffset()) {
        CatalogRecord record = CatalogRecord.CODEC.decode(Objects.requireNonNull(cursor.copyValue()));
        if (record instanceof CatalogRecord.AccessChanged change) {
          accessStore.applyRecord(cursor.getOffset(), change.record(), catalog.getFormatVersion());
        }
        updateCatalog(target -> target.applyRecord(record));
      }
    }
    Objects.requireNonNull(subscription).returnCredit(batches.readableBytes());
    publishChanges();
  }

  @Override
  public void onFailure(TidemarkException exception) {
    subscription = null;
    if (closed) {
      return;
    }
    Optional<SnapshotInfo> snapshot = exception.getFailure().missingRange().flatMap(MissingRange::snapshot)
        .filter(info -> info.form() == SnapshotInfo.Form.STORED && info.sizeBytes() < Integer.MAX_VALUE);
    if (snapshot.isPresent()) {
      downloadSnapshot(snapshot.get());
      return;
    }
    if (exception.getCode() == ErrorCode.OFFSET_OUT_OF_RANGE || exception.getCode() == ErrorCode.HISTORY_DIVERGED) {
      discardHistory();
    }
    retryLater(exception);
  }

  /** Only a restore, or trusting disks that had lost records, takes committed records from the log. */
  private void discardHistory() {
    LOGGER.warn("the metadata log has lost records that this node had read, so the node reads it again");
    updateCatalog(target -> target.restoreImage(new Catalog().createImage()));
    rightsCheck.discardHistory();
    leaderEpochId = 0;
    current = false;
    openingEndOffset = Long.MAX_VALUE;
  }

  private void downloadSnapshot(SnapshotInfo snapshot) {
    restoring = true;
    byte[] content = new byte[(int) snapshot.sizeBytes()];
    new SnapshotDownload(client, getLocation(), snapshot,
        (position, chunk) -> System.arraycopy(chunk, 0, content, (int) position, chunk.length), client.getEventLoop())
        .start().thenApply(_ -> MetadataSnapshot.CODEC.decode(content))
        .whenCompleteAsync((decoded, error) -> {
          restoring = false;
          if (error != null) {
            retryLater(error);
          } else {
            restoreSnapshot(decoded);
            publishChanges();
            subscribe();
          }
        }, client.getEventLoop());
  }

  private void updateCatalog(Consumer<Catalog> update) {
    update.accept(catalog);
    updateListener.accept(update);
  }

  private void publishChanges() {
    if (closed || catalog.getNextOffset() < openingEndOffset) {
      return;
    }
    current = true;
    rightsCheck.updateRights();
    onChanged.accept(catalog.takeChanges());
    List<Waiter> satisfied = waiters.stream().filter(waiter -> waiter.offset() <= catalog.getNextOffset()).toList();
    satisfied.forEach(waiters::remove);
    satisfied.forEach(waiter -> waiter.future().complete(catalog));
  }

  private void retryLater(Throwable error) {
    if (!closed) {
      LOGGER.warn("reading the metadata log failed, retrying: {}", error.toString());
      client.getEventLoop().schedule(RESUBSCRIBE_DELAY_NANOS, this::subscribe);
    }
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }
}
