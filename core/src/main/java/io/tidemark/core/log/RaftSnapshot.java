package io.tidemark.core.log;

import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Membership;
import java.util.Optional;

/**
 * The encoded replicated state after the entries up to {@code tail}. The next entry starts a segment.
 *
 * @param membership the last membership entry up to {@code tail}, if there is one
 */
public record RaftSnapshot(LogTail tail, byte[] state, Optional<Membership> membership) {
  public static final Codec<RaftSnapshot> CODEC = Codec.of(RaftSnapshot.class);

  /** Creates a checkpoint of a log that has had no membership entry. */
  public RaftSnapshot(LogTail tail, byte[] state) {
    this(tail, state, Optional.empty());
  }

  /** Returns the checkpoint of an empty log; no bytes stand for the initial state. */
  public static RaftSnapshot createInitial(long firstOffset) {
    return new RaftSnapshot(LogTail.createEmpty(firstOffset), new byte[0]);
  }
}
