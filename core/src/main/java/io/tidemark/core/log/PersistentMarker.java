package io.tidemark.core.log;

import io.tidemark.protocol.model.LogPosition;
import java.util.List;

/**
 * A lower bound of an active replica's disk, kept on a second file system across reboots. It may be arbitrarily old, so
 * it can only show that a disk was rolled back; unlike a {@link DurabilityMarker}, it never activates a replica.
 *
 * @param commit a position that is committed and not beyond {@code durable}
 * @param voters the voters of the committed membership
 * @param removed whether the entry at {@code commit} removed the node from the log
 */
public record PersistentMarker(LogPosition durable, LogPosition commit, List<Integer> voters, boolean removed) {
  public static PersistentMarker createRemoval(LogPosition removal) {
    return new PersistentMarker(removal, removal, List.of(), true);
  }

  /**
   * Returns whether a disk lacks entries that no truncation explains. A committed entry is never truncated, and another
   * only after a higher term than its own is durable.
   *
   * @param diskTerm the term of the disk's hard state
   * @param diskTail the end of the disk's log
   */
  public boolean isAheadOf(long diskTerm, LogPosition diskTail) {
    return commit.isNewerThan(diskTail) || (diskTerm <= durable.term() && durable.isNewerThan(diskTail));
  }
}
