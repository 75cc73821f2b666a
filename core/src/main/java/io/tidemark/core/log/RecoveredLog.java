package io.tidemark.core.log;

import io.tidemark.protocol.model.Membership;
import java.util.List;
import java.util.NavigableMap;

/**
 * What a replica found on its disk at startup. All of it is durable.
 *
 * @param segmentStarts the log before the first entry of each stored segment, ascending, up to and including
 *        {@code checkpoint.tail()}; never empty
 * @param checkpoint the newest intact state checkpoint; every entry after it has been verified
 * @param termStarts the term of the first entry after the checkpoint and of each later entry with a new term, by index
 * @param memberships the membership entries after the checkpoint, in order
 * @param committedTerm the term of the last entry after the checkpoint whose type
 *        {@linkplain EntryType#provesCommittedTerm proves a commit}, or 0
 */
public record RecoveredLog(HardState hardState, List<LogTail> segmentStarts, RaftSnapshot checkpoint,
    NavigableMap<Long, Long> termStarts, List<Membership> memberships, long committedTerm, LogTail tail) {
  public RecoveredLog withHardState(HardState newState) {
    return new RecoveredLog(newState, segmentStarts, checkpoint, termStarts, memberships, committedTerm, tail);
  }
}
