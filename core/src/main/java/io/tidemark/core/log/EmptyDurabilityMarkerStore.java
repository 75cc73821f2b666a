package io.tidemark.core.log;

import java.util.Optional;

/** Records nothing, so that a restarted replica always recovers from its peers. */
public final class EmptyDurabilityMarkerStore implements DurabilityMarkerStore {
  @Override
  public Optional<DurabilityMarker> readDurabilityMarker() {
    return Optional.empty();
  }

  @Override
  public void writeDurabilityMarker(DurabilityMarker durabilityMarker) {}

  @Override
  public void clearDurabilityMarker() {}
}
