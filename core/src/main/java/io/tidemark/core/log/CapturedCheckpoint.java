package io.tidemark.core.log;

import io.tidemark.protocol.model.Membership;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A {@link StateCheckpoint} whose state is not encoded yet. Every replica starts a segment at the same entry, so
 * encoding on the event loop would delay all of them at once; see journal/92.
 *
 * @param stateEncoder may be called on any thread, and always returns the same bytes
 */
public record CapturedCheckpoint(LogTail tail, Supplier<byte[]> stateEncoder, Optional<Membership> membership) {
  public static CapturedCheckpoint of(StateCheckpoint checkpoint) {
    return new CapturedCheckpoint(checkpoint.tail(), checkpoint::state, checkpoint.membership());
  }

  public StateCheckpoint encodeState() {
    return new StateCheckpoint(tail, stateEncoder.get(), membership);
  }
}
