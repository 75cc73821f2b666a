package io.tidemark.core.log;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.Membership;

/** What an entry's payload holds. Encoded by ordinal: add new types at the end. */
public enum EntryType {
  /** Record batches, followed by their session table. */
  DATA,
  /** A leader's first entry, with the nonces of the voters if it won unanimously. */
  TERM_START,
  /** The nonce of a recovering replica. */
  REJOIN,
  /** A client's {@link LogRequest.Control}. */
  CLIENT_COMMAND,
  /** A retention command that the leader issued itself. */
  LEADER_COMMAND,
  /** A {@link Membership}, which takes effect when it is appended. */
  MEMBERSHIP,
  /** The payload of {@link #DATA} with refusals of conditional appends, but without batches. Needs format 3. */
  REFUSALS,
  /** How many expirable sessions, refusals and answers the state keeps at this point. Needs format 4. */
  STATE_LIMITS,
  /** The payload of {@link #DATA} with one gap batch, which takes the offsets of a lost range. Needs format 5. */
  LOST_RANGE;

  /** Returns whether entries of this type take offsets, and hold the batches that readers get for them. */
  public boolean hasBatches() {
    return this == DATA || this == LOST_RANGE;
  }

  /**
   * Returns whether a leader appends this type only after the first entry of its term has committed. The exception is
   * the command that records a trusted disk, which is outside the fault model.
   */
  public boolean provesCommittedTerm() {
    return this != TERM_START && this != REJOIN;
  }
}
