package io.tidemark.server.replica;

/** Whether an empty replica may start active, because it has lost nothing. */
public enum FoundingProof {
  NONE,
  /** The log was created for this process. */
  BY_PROCESS,
  /** The log was created for this boot of the host; the replica founds it unless it has run before. */
  BY_BOOT
}
