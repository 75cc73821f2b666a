package io.tidemark.core.log;

import java.util.Optional;

/** Keeps one replica's {@link Witness} in memory that outlives the process. No method blocks. */
public interface WitnessStore {
  /** Returns the last witness that was completely written during this boot of the host. */
  Optional<Witness> readWitness();

  void writeWitness(Witness witness);

  void clearWitness();

  /** Clears the witness of a deleted replica and releases its memory. The store is not used afterwards. */
  default void deleteWitness() {
    clearWitness();
  }
}
