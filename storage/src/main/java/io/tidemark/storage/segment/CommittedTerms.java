package io.tidemark.storage.segment;

import io.tidemark.core.log.EntryHeader;
import io.tidemark.protocol.model.LogPosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells the committed frames of a sealed segment from truncated ones that have returned to the disk, by a lost write or
 * a backup that was copied over the file. Both pass their checksums. A leader never replaces its own entries, so a
 * frame is committed if a committed entry at or after its index has the same term. Thread-safe.
 */
final class CommittedTerms {
  private final Map<Long, Long> lastIndexesByTerm = new TreeMap<>();

  /** Records that the committed log contains {@code position}. */
  synchronized void addPosition(LogPosition position) {
    lastIndexesByTerm.merge(position.term(), position.index(), Math::max);
  }

  /** Returns whether the recorded positions prove that the frame is committed. */
  synchronized boolean isCommitted(EntryHeader header) {
    return header.index() <= lastIndexesByTerm.getOrDefault(header.term(), 0L);
  }
}
