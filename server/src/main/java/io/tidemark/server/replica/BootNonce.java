package io.tidemark.server.replica;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.core.log.EmptyDurabilityMarkerStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.server.runtime.NodeEnvironment;

/**
 * Identifies the durability markers of one node during one boot of one host. The creation of a log names it for each
 * voter, also for one that is down. Every run of a replica leaves a durability marker, so a named node without one has
 * never run that log's replica, whatever happened to its disk, and may still found it.
 */
final class BootNonce {
  /** No log has this id. */
  private static final long DURABILITY_MARKER_ID = -1;

  private final DurabilityMarkerStore store;
  private final long value;

  BootNonce(NodeEnvironment environment) {
    store = environment.durabilityMarkerStores().apply(DURABILITY_MARKER_ID);
    if (store.readDurabilityMarker().isEmpty()) {
      store.writeDurabilityMarker(new DurabilityMarker(0, false, LogPosition.START, LogPosition.START,
          environment.random().nextLong() | 1, DurabilityMarker.State.UNPROVEN));
    }
    value = store.readDurabilityMarker().map(DurabilityMarker::activationNonce).orElse(0L);
  }

  /** Returns the nonce, or 0 if the node keeps no durability markers. */
  long getValue() {
    return value;
  }

  /**
   * Must precede the deletion of a log's durability marker. The {@code term} holds the highest such creation version.
   */
  synchronized void recordDeletion(long logId) {
    store.readDurabilityMarker()
        .ifPresent(durabilityMarker -> store.writeDurabilityMarker(
            new DurabilityMarker(Math.max(durabilityMarker.term(), LogDescriptor.getCreationVersion(logId)), false,
                LogPosition.START,
                LogPosition.START, value, DurabilityMarker.State.UNPROVEN)));
  }

  /**
   * Returns whether {@code logDurabilityMarker} shows that the replica has not run during this boot. Precedes each run.
   */
  synchronized boolean checkNeverRan(long logId, DurabilityMarkerStore logDurabilityMarker) {
    if (logDurabilityMarker instanceof EmptyDurabilityMarkerStore) {
      // This run leaves no durability marker, so later processes must not keep the nonce.
      store.clearDurabilityMarker();
      return false;
    }
    long deletedVersion = store.readDurabilityMarker().map(DurabilityMarker::term).orElse(0L);
    return logDurabilityMarker.readDurabilityMarker().isEmpty()
        && (logId == LogDescriptor.METADATA_LOG_ID || LogDescriptor.getCreationVersion(logId) > deletedVersion);
  }
}
