package io.tidemark.protocol.model;

/**
 * Offsets that a restore has given up, and that no record of this log will have.
 *
 * @param fromOffset the end of the restored records
 * @param toOffset the offset at which the log continues
 * @param sharedOffset the end of the records that the discarded history is known to share. Those from there to
 *        {@code fromOffset} may have been uncommitted in the restored copy, and replaced after it was made
 * @param decisionId the decision that records the range
 */
public record LostRange(long fromOffset, long toOffset, long sharedOffset, long decisionId) {
  /** Returns whether a reader whose next offset is {@code position} has read a record of this range. */
  public boolean containsPosition(long position) {
    return fromOffset < position && position < toOffset;
  }
}
