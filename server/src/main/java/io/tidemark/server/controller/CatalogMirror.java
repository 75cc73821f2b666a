package io.tidemark.server.controller;

import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataSnapshot;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.metadata.LogRemoval;
import io.tidemark.server.metadata.MetadataLog;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The controller's copy of the node's catalog, and its access to the {@link MetadataLog}, which runs on another event
 * loop. That loop sends updates and the results of calls in one order, so the copy covers what a completed call has
 * awaited.
 */
final class CatalogMirror {
  private final MetadataLog source;
  private final EventLoopContext sourceLoop;
  private final EventLoop eventLoop;
  private final Catalog catalog = new Catalog();
  /** Used on the source's event loop. */
  private final List<Consumer<Catalog>> unsentUpdates = new ArrayList<>();
  private volatile Response.LogLocation location;

  /**
   * This, {@link #sendUpdates} and {@link #detach} are called on {@code sourceLoop}, and all else on {@code eventLoop}.
   */
  CatalogMirror(MetadataLog source, EventLoopContext sourceLoop, EventLoop eventLoop) {
    this.source = source;
    this.sourceLoop = sourceLoop;
    this.eventLoop = eventLoop;
    location = source.getLocation();
    Catalog.Image image = source.getCatalog().createImage();
    eventLoop.execute(() -> catalog.restoreImage(image));
    source.setUpdateListener(unsentUpdates::add);
  }

  /** Applies the updates since the last call, and runs {@code onApplied} in the same task. */
  void sendUpdates(Consumer<Catalog.Changes> onApplied) {
    List<Consumer<Catalog>> updates = List.copyOf(unsentUpdates);
    unsentUpdates.clear();
    refreshLocation();
    eventLoop.execute(() -> {
      updates.forEach(update -> update.accept(catalog));
      onApplied.accept(catalog.takeChanges());
    });
  }

  /** Called on the source's event loop. */
  void refreshLocation() {
    location = source.getLocation();
  }

  void detach() {
    source.setUpdateListener(_ -> {});
  }

  Catalog getCatalog() {
    return catalog;
  }

  Response.LogLocation getLocation() {
    return location;
  }

  CompletableFuture<Catalog> awaitOffset(long offset, Duration timeout) {
    return callSource(() -> source.awaitOffset(offset, timeout)).thenApply(_ -> catalog);
  }

  CompletableFuture<Catalog> readCurrentCatalog(Duration timeout) {
    return callSource(() -> source.readCurrentCatalog(timeout)).thenApply(_ -> catalog);
  }

  CompletableFuture<MetadataSnapshot> createSnapshot() {
    return callSource(() -> CompletableFuture.completedFuture(source.createSnapshot()));
  }

  CompletableFuture<?> removeLog(LogMetadata log) {
    return callSource(() -> new LogRemoval(sourceLoop.nodeDirectory(), sourceLoop.client(), source).removeLog(log));
  }

  private <T> CompletableFuture<T> callSource(Supplier<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    // The stages are attached on the source's loop, so the result is sent from there, after the updates.
    sourceLoop.eventLoop().execute(() -> CompletableFuture.completedFuture(call).thenCompose(Supplier::get)
        .whenComplete((value, error) -> eventLoop.execute(() -> {
          if (error == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(error);
          }
        })));
    return result;
  }
}
