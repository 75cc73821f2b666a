package io.tidemark.core.log;

import io.tidemark.protocol.model.LogPosition;

/**
 * What an active replica has reported as durable, kept outside its disk for one boot of the host. A restarted replica
 * whose disk holds all of it has forgotten no promise.
 *
 * @param commit a position that is committed and not beyond {@code durable}
 * @param activationNonce tells the disks of two histories apart, whose terms and indexes can be equal
 */
public record DurabilityMarker(long term, boolean voted, LogPosition durable, LogPosition commit, long activationNonce,
    State state) {
  /** Shows only that the replica has run during this boot. */
  public static final DurabilityMarker UNPROVEN =
      new DurabilityMarker(0, false, LogPosition.START, LogPosition.START, 0, State.UNPROVEN);

  /** What a durability marker shows. Stored by ordinal. */
  public enum State {
    /** The replica was active, and its disk must match. */
    ACTIVE,
    /** The replica was not active when it last ran. */
    UNPROVEN,
    /** The replica had reached {@code durable}, and has not been active on its present disk. */
    ROLLED_BACK,
    /** Like {@link #ROLLED_BACK}, and the entry at {@code durable} removed the node from the log. */
    REMOVED
  }

  /** Returns a durability marker that activates no disk, and marks each as rolled back from {@code durable}. */
  public static DurabilityMarker createRollback(LogPosition durable, long activationNonce, boolean removed) {
    return new DurabilityMarker(0, false, durable, LogPosition.START, activationNonce,
        removed ? State.REMOVED : State.ROLLED_BACK);
  }
}
