package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;

/** The parts of a replica that all of its roles share. */
record ConsensusContext(ConsensusConfig config, ReplicaHost host, ReplicaLog log, RestartGuard guard, Outbox outbox) {
  long getNanoTime() {
    return host.getNanoTime();
  }

  void appendEntry(Entry entry) {
    log.appendEntry(entry);
    guard.onEntryAppended(entry);
  }
}
