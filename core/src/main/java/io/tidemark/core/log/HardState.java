package io.tidemark.core.log;

/**
 * What a replica must remember besides its log. A vote is never repeated, so its recipient is not recorded.
 *
 * @param lost whether the replica started without its state and has not been active since
 */
public record HardState(long term, boolean voted, boolean lost) {
  /** The state of a founding replica. */
  public static final HardState FOUNDING = new HardState(0, false, false);

  /** The state of a replica whose disk is empty or unreadable. */
  public static final HardState LOST = new HardState(0, false, true);
}
