package io.tidemark.server.service;

import io.tidemark.core.log.EntryHeader;

/** A {@link ReplicaService} that is told of every entry. The others then add nothing to the cost of an entry. */
public interface EntryListener extends ReplicaService {
  /**
   * Called after an entry is applied and before any checkpoint that covers it is saved. It must not propose entries.
   */
  void onEntryApplied(EntryHeader header);
}
