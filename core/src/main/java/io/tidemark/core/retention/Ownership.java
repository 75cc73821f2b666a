package io.tidemark.core.retention;

import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.model.EpochUse;

/**
 * Who reads for a consumer, so that nobody else moves its checkpoint unnoticed.
 *
 * @param takeoverEpoch the epoch of the last opening, rewind or registration; whoever read before it is replaced
 * @param takeoverEndOffset the end of the log at the last opening or rewind, up to which a replaced reader has read
 */
record Ownership(Holder holder, long takeoverEpoch, long takeoverEndOffset, EpochUse epochUse) {
  /** Encoded by ordinal. */
  enum Holder {
    NONE,
    /** An instance that has opened the consumer, and checkpoints with its epoch. */
    INSTANCE,
    /** A reader that has not opened the consumer, as over HTTP. */
    READER
  }

  Ownership withHolder(Holder newHolder) {
    return new Ownership(newHolder, takeoverEpoch, takeoverEndOffset, epochUse);
  }

  Ownership withEpochUse(EpochUse newUse) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, newUse);
  }

  /** Returns whether a reader that began in {@code readEpoch} may have been replaced since. */
  boolean isReplaced(long readEpoch, long checkpointOffset) {
    return readEpoch == Command.Checkpoint.UNKNOWN_EPOCH
        ? holder == Holder.INSTANCE || checkpointOffset < takeoverEndOffset
        : readEpoch < takeoverEpoch;
  }
}
