package io.tidemark.core.log;

import java.util.Optional;

/** Keeps one replica's {@link Witness} in memory that outlives the process. No method blocks. */
public interface WitnessStore {
  /** Returns the last witness that was completely written during this boot of the host. */
  Optional<Witness> readWitness();

  void writeWitness(Witness witness);

  void clearWitness();

  /** Returns a marker that was written during this or an earlier boot, not necessarily the last one. */
  default Optional<ReplicaMarker> readMarker() {
    return Optional.empty();
  }

  /** Stores {@code marker} in the background, or never. */
  default void writeMarker(ReplicaMarker marker) {}

  /** Clears the witness of a deleted replica and releases its memory. The store is not used afterwards. */
  default void deleteWitness() {
    clearWitness();
  }
}
