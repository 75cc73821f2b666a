package io.tidemark.core.log;

/** The encoded replicated state after the entries up to {@code tail}. The next entry starts a segment. */
public record StateCheckpoint(LogTail tail, byte[] state) {
  /** The checkpoint of the empty log; no bytes stand for the initial state. */
  public static final StateCheckpoint INITIAL = new StateCheckpoint(LogTail.START, new byte[0]);
}
