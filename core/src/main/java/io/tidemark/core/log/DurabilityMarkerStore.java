package io.tidemark.core.log;

import java.util.Optional;

/** Keeps one replica's {@link DurabilityMarker} in memory that outlives the process. No method blocks. */
public interface DurabilityMarkerStore {
  /** Returns the last durability marker that was completely written during this boot of the host. */
  Optional<DurabilityMarker> readDurabilityMarker();

  void writeDurabilityMarker(DurabilityMarker durabilityMarker);

  void clearDurabilityMarker();

  /** Returns a marker that was written during this or an earlier boot, not necessarily the last one. */
  default Optional<PersistentMarker> readPersistentMarker() {
    return Optional.empty();
  }

  /** Stores {@code marker} in the background, or never. */
  default void writePersistentMarker(PersistentMarker marker) {}

  /** Returns how often the data directory has been copied, or 0 if the log ignores that. */
  default int getCopyCount() {
    return 0;
  }

  /** Clears the durability marker of a deleted replica and releases its memory. The store is not used afterwards. */
  default void deleteDurabilityMarker() {
    clearDurabilityMarker();
  }
}
