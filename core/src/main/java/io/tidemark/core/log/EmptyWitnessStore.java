package io.tidemark.core.log;

import java.util.Optional;

/** Records nothing, so that a restarted replica always recovers from its peers. */
public final class EmptyWitnessStore implements WitnessStore {
  @Override
  public Optional<Witness> readWitness() {
    return Optional.empty();
  }

  @Override
  public void writeWitness(Witness witness) {}

  @Override
  public void clearWitness() {}
}
