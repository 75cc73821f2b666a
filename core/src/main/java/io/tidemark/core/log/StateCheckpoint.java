package io.tidemark.core.log;

import io.tidemark.protocol.codec.Codec;

/** The encoded replicated state after the entries up to {@code tail}. The next entry starts a segment. */
public record StateCheckpoint(LogTail tail, byte[] state) {
  public static final Codec<StateCheckpoint> CODEC = Codec.of(StateCheckpoint.class);

  /** The checkpoint of the empty log; no bytes stand for the initial state. */
  public static final StateCheckpoint INITIAL = new StateCheckpoint(LogTail.START, new byte[0]);
}
