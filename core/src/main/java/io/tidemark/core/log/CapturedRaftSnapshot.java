package io.tidemark.core.log;

import io.tidemark.protocol.model.Membership;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A {@link RaftSnapshot} whose state is not encoded yet. Every replica starts a segment at the same entry, so
 * encoding on the event loop would delay all of them at once; see journal/measurements/92-second-speed-pass.md.
 *
 * @param stateEncoder may be called on any thread, and always returns the same bytes
 */
public record CapturedRaftSnapshot(LogTail tail, Supplier<byte[]> stateEncoder, Optional<Membership> membership) {
  public static CapturedRaftSnapshot of(RaftSnapshot checkpoint) {
    return new CapturedRaftSnapshot(checkpoint.tail(), checkpoint::state, checkpoint.membership());
  }

  public RaftSnapshot encodeState() {
    return new RaftSnapshot(tail, stateEncoder.get(), membership);
  }
}
