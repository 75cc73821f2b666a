package io.tidemark.storage.marker;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps a node's {@link NodeMarker} outside its data directory, on a file system that may fail or hang. */
public interface PersistentMarkerStore {
  /** Stores nothing. */
  PersistentMarkerStore NONE = new PersistentMarkerStore() {
    @Override
    public Optional<NodeMarker> readPersistentMarker() {
      return Optional.empty();
    }

    @Override
    public CompletableFuture<Boolean> writePersistentMarker(Supplier<NodeMarker> marker) {
      return CompletableFuture.completedFuture(true);
    }
  };

  /** Returns the marker; empty if it is missing, damaged or unreadable. Blocks for a bounded time. */
  Optional<NodeMarker> readPersistentMarker();

  /**
   * Replaces the marker without blocking. {@code marker} may be called on any thread. Callers do not overlap writes.
   *
   * @return whether the marker is durable; never completes while the file system hangs
   */
  CompletableFuture<Boolean> writePersistentMarker(Supplier<NodeMarker> marker);
}
