package io.tidemark.simulation.cluster;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A durability marker in a host's memory. The host drops it when it loses power. */
final class MemoryDurabilityMarkerStore implements DurabilityMarkerStore {
  private @Nullable DurabilityMarker durabilityMarker;

  @Override
  public Optional<DurabilityMarker> readDurabilityMarker() {
    return Optional.ofNullable(durabilityMarker);
  }

  @Override
  public void writeDurabilityMarker(DurabilityMarker newDurabilityMarker) {
    durabilityMarker = newDurabilityMarker;
  }

  @Override
  public void clearDurabilityMarker() {
    durabilityMarker = null;
  }
}
