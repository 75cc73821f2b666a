package io.tidemark.protocol.model;

/**
 * A subtree of an archive's index. Entries that it holds beyond {@code range} are not part of the log.
 *
 * @param level 0 for a block of entry frames, 1 for the list of one object's blocks, and higher for index objects
 */
public record ArchiveRef(int level, ObjectSlice slice, ArchiveRange range) {
  /** Returns this subtree without the entries after the end of {@code limit}. */
  public ArchiveRef limitTo(ArchiveRange limit) {
    return new ArchiveRef(level, slice, range.limitTo(limit));
  }
}
