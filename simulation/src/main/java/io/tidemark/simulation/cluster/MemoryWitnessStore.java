package io.tidemark.simulation.cluster;

import io.tidemark.core.log.Witness;
import io.tidemark.core.log.WitnessStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A witness in a host's memory. The host drops it when it loses power. */
final class MemoryWitnessStore implements WitnessStore {
  private @Nullable Witness witness;

  @Override
  public Optional<Witness> readWitness() {
    return Optional.ofNullable(witness);
  }

  @Override
  public void writeWitness(Witness newWitness) {
    witness = newWitness;
  }

  @Override
  public void clearWitness() {
    witness = null;
  }
}
