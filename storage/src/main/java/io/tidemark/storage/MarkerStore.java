package io.tidemark.storage;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps a node's {@link NodeMarker} outside its data directory, on a file system that may fail or hang. */
public interface MarkerStore {
  /** Stores nothing. */
  MarkerStore NONE = new MarkerStore() {
    @Override
    public Optional<NodeMarker> readMarker() {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<Boolean> writeMarker(Supplier<NodeMarker> marker) {
      return CompletableFuture.completedFuture(true);
    }
  };

  /** Returns the marker; empty if it is missing, damaged or unreadable. Blocks for a bounded time. */
  Optional<NodeMarker> readMarker();

  /**
   * Replaces the marker without blocking. {@code marker} may be called on any thread. Callers do not overlap writes.
   *
   * @return whether the marker is durable; never completes while the file system hangs
   */
  CompletableFuture<Boolean> writeMarker(Supplier<NodeMarker> marker);
}
