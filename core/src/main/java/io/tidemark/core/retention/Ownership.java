package io.tidemark.core.retention;

import io.tidemark.protocol.model.EpochUse;

/**
 * Who reads for a consumer, so that nobody else moves its checkpoint unnoticed.
 *
 * @param takeoverEpoch the epoch of the last opening, rewind or registration; whoever read before it is replaced
 * @param takeoverEndOffset the end of the log at the last opening or rewind, up to which a replaced reader has read
 * @param readActor who has read since the takeover without opening the consumer, up to {@code readEndOffset}
 */
record Ownership(Holder holder, long takeoverEpoch, long takeoverEndOffset, EpochUse epochUse, String readActor,
    long readEndOffset) {
  Ownership(Holder holder, long takeoverEpoch, long takeoverEndOffset, EpochUse epochUse) {
    this(holder, takeoverEpoch, takeoverEndOffset, epochUse, "", 0);
  }

  /** Encoded by ordinal. */
  enum Holder {
    NONE,
    /** An instance that has opened the consumer, and checkpoints with its epoch. */
    INSTANCE,
    /** A reader that has not opened the consumer, as over HTTP. */
    READER
  }

  Ownership withHolder(Holder newHolder) {
    return new Ownership(newHolder, takeoverEpoch, takeoverEndOffset, epochUse, readActor, readEndOffset);
  }

  Ownership withEpochUse(EpochUse newUse) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, newUse, readActor, readEndOffset);
  }

  Ownership withRead(String actor, long endOffset) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, epochUse, actor,
        actor.equals(readActor) ? Math.max(readEndOffset, endOffset) : endOffset);
  }
}
