package io.tidemark.storage.io;

import java.io.IOException;

/** Receives a replica's storage problems on its event loop. */
public interface StorageListener {
  /** A write or flush failed. It is not retried, and nothing is reported as durable afterwards. Called once. */
  void onFailure(IOException cause);

  /** The entry at {@code index} is the first that a read or scrub could not verify. May be repeated. */
  void onDamagedEntry(long index);

  /** The checkpoint at {@code index} is missing or damaged. May be repeated. */
  void onDamagedCheckpoint(long index);
}
