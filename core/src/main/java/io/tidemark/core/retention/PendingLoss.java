package io.tidemark.core.retention;

/**
 * A restore whose lost range has yet to be committed. It only instructs the leader, and no entry's effect depends on
 * it, so replicas may differ in it while some run release 0.4.0.
 *
 * @param usedEndOffset the highest offset that a discarded history is known to have reached, or 0
 * @param claimedOffset the start that the restore has claimed in the archive, or 0
 */
public record PendingLoss(long usedEndOffset, long claimedOffset) {
  /** A loss of which nothing more is known. */
  public static final PendingLoss UNKNOWN = new PendingLoss(0, 0);

  /** Returns the loss of a log that is restored again before the range of this one is committed. */
  PendingLoss mergeLater(PendingLoss later) {
    // The discarded history may have started at this claim.
    return new PendingLoss(Math.max(Math.max(usedEndOffset, claimedOffset), later.usedEndOffset), later.claimedOffset);
  }
}
