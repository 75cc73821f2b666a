package io.tidemark.simulation.cluster;

import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.storage.marker.NodeMarker;
import io.tidemark.storage.marker.PersistentMarkerStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A host's second file system. It outlives power losses and restores of the data disk, and has faults of its own. */
public final class SimulatedMarkerStore implements PersistentMarkerStore {
  private static final long WRITE_LATENCY_NANOS = 5_000_000;

  /** How the file system answers. */
  public enum Condition {
    HEALTHY,
    /** Writes fail, so the marker becomes stale. */
    FULL,
    /** Reads time out, and writes complete only after the condition has ended. */
    HUNG
  }

  private Condition condition = Condition.HEALTHY;
  private @Nullable NodeMarker marker;
  private @Nullable Runnable pendingWrite;
  private @Nullable SimulatedProcess process;

  public void setCondition(Condition newCondition) {
    condition = newCondition;
    scheduleCompletion();
  }

  /** Replaces the marker, as with one that an older release has left. */
  public void setMarker(NodeMarker newMarker) {
    marker = newMarker;
  }

  /** Loses the marker, as a deleted or torn file or a replaced host does. */
  public void eraseMarker() {
    marker = null;
  }

  @Override
  public Optional<NodeMarker> readPersistentMarker() {
    return condition == Condition.HUNG ? Optional.empty() : Optional.ofNullable(marker);
  }

  @Override
  public CompletableFuture<Boolean> writePersistentMarker(Supplier<NodeMarker> supplier) {
    NodeMarker newMarker = supplier.get();
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    pendingWrite = () -> {
      if (condition == Condition.HEALTHY) {
        marker = newMarker;
      }
      result.complete(condition == Condition.HEALTHY);
    };
    scheduleCompletion();
    return result;
  }

  /** Drops the unfinished write of the previous process. */
  void attachProcess(SimulatedProcess newProcess) {
    process = newProcess;
    pendingWrite = null;
  }

  private void scheduleCompletion() {
    if (process != null && pendingWrite != null) {
      process.schedule(WRITE_LATENCY_NANOS, () -> {
        Runnable write = pendingWrite;
        if (write != null && condition != Condition.HUNG) {
          pendingWrite = null;
          write.run();
        }
      });
    }
  }
}
