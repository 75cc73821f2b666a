package io.tidemark.server.replica;

import io.tidemark.core.log.EmptyWitnessStore;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.Witness;
import io.tidemark.core.log.WitnessStore;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.server.NodeEnvironment;

/**
 * Identifies the witnesses of one node during one boot of one host. The creation of a log names it for each voter, also
 * for one that is down. Every run of a replica leaves a witness, so a named node without one has never run that log's
 * replica, whatever happened to its disk, and may still found it.
 */
final class BootNonce {
  /** No log has this id. */
  private static final long WITNESS_ID = -1;

  private final WitnessStore store;
  private final long value;

  BootNonce(NodeEnvironment environment) {
    store = environment.witnessStores().apply(WITNESS_ID);
    if (store.readWitness().isEmpty()) {
      store.writeWitness(new Witness(0, false, LogPosition.START, LogPosition.START,
          environment.random().nextLong() | 1, Witness.State.UNPROVEN));
    }
    value = store.readWitness().map(Witness::activationNonce).orElse(0L);
  }

  /** Returns the nonce, or 0 if the node keeps no witnesses. */
  long getValue() {
    return value;
  }

  /** Must precede the deletion of a log's witness. The {@code term} holds the highest such creation version. */
  synchronized void recordDeletion(long logId) {
    store.readWitness()
        .ifPresent(witness -> store.writeWitness(
            new Witness(Math.max(witness.term(), LogDescriptor.getCreationVersion(logId)), false, LogPosition.START,
                LogPosition.START, value, Witness.State.UNPROVEN)));
  }

  /** Returns whether {@code logWitness} shows that the replica has not run during this boot. Precedes each run. */
  synchronized boolean checkNeverRan(long logId, WitnessStore logWitness) {
    if (logWitness instanceof EmptyWitnessStore) {
      // This run leaves no witness, so later processes must not keep the nonce.
      store.clearWitness();
      return false;
    }
    long deletedVersion = store.readWitness().map(Witness::term).orElse(0L);
    return logWitness.readWitness().isEmpty()
        && (logId == LogDescriptor.METADATA_LOG_ID || LogDescriptor.getCreationVersion(logId) > deletedVersion);
  }
}
