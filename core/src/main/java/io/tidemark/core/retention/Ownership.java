package io.tidemark.core.retention;

import io.tidemark.protocol.model.EpochUse;
import java.util.Optional;

/**
 * Who reads for a consumer, so that nobody else moves its checkpoint unnoticed.
 *
 * @param takeoverEpoch the index of the last opening, rewind, registration or operator's checkpoint; whoever read
 *        before it is replaced
 * @param takeoverEndOffset the end of the log at the last takeover, up to which a replaced reader has read
 * @param readActor who has read since the takeover without opening the consumer, up to {@code readEndOffset}
 * @param restoredEndOffset the end of the log when it may have been restored, if no reader has opened the consumer or
 *        confirmed the new history since
 */
record Ownership(Holder holder, long takeoverEpoch, long takeoverEndOffset, EpochUse epochUse, String readActor,
    long readEndOffset, Optional<Long> restoredEndOffset) {
  Ownership(Holder holder, long takeoverEpoch, long takeoverEndOffset, EpochUse epochUse) {
    this(holder, takeoverEpoch, takeoverEndOffset, epochUse, "", 0, Optional.empty());
  }

  /** Encoded by ordinal. */
  enum Holder {
    NONE,
    /** An instance that has opened the consumer, and checkpoints with its epoch. */
    INSTANCE,
    /** A reader that has not opened the consumer, as over HTTP. */
    READER,
    /** Any of the others: format 1 did not record it. */
    UNKNOWN
  }

  Ownership withHolder(Holder newHolder) {
    return new Ownership(newHolder, takeoverEpoch, takeoverEndOffset, epochUse, readActor, readEndOffset,
        restoredEndOffset);
  }

  Ownership withEpochUse(EpochUse newUse) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, newUse, readActor, readEndOffset,
        restoredEndOffset);
  }

  Ownership withRead(String actor, long endOffset) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, epochUse, actor,
        actor.equals(readActor) ? Math.max(readEndOffset, endOffset) : endOffset, restoredEndOffset);
  }

  Ownership withTakeoverEpoch(long epoch) {
    return new Ownership(holder, epoch, takeoverEndOffset, epochUse, readActor, readEndOffset, restoredEndOffset);
  }

  Ownership withPossibleRestore(long endOffset) {
    return new Ownership(holder, takeoverEpoch, takeoverEndOffset, epochUse, readActor, readEndOffset,
        restoredEndOffset.or(() -> Optional.of(endOffset)));
  }

  /** The first checkpoint after a possible restore counts as a takeover at {@code endOffset}, the end of the log. */
  Ownership withCheckpoint(long endOffset) {
    return restoredEndOffset.isEmpty()
        ? this
        : new Ownership(holder, takeoverEpoch, endOffset, epochUse, readActor, readEndOffset, Optional.empty());
  }
}
