package io.tidemark.storage.wal;

import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.recovery.ReplicaDirectory;
import java.io.IOException;

/**
 * Tells which of a replica's entries in the write-ahead log of formats 1 and 2 are still part of its log: those with
 * this number. A missing or unreadable file reads as 0.
 */
record WalEpoch(int number) {
  private static final FileFormat<WalEpoch> FORMAT = new FileFormat<>("TMWE", WalEpoch.class);

  static WalEpoch readFile(ReplicaDirectory directory) throws IOException {
    return FORMAT.readFile(directory.context().fileSystem(), directory.path().resolve("wal-epoch"))
        .orElse(new WalEpoch(0));
  }
}
