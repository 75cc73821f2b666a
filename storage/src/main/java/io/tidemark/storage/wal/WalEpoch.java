package io.tidemark.storage.wal;

import io.tidemark.storage.io.FileFormat;
import io.tidemark.storage.recovery.ReplicaDirectory;
import java.io.IOException;

/**
 * Tells which of a replica's entries in the write-ahead log are still part of its log: those with the current number.
 * The number changes durably before entries are truncated or replaced by a checkpoint, so that recovery cannot bring
 * them back. An unreadable file reads as 0, so a new number comes from {@link WriteAheadLog#createUnusedEpoch}.
 */
public record WalEpoch(int number) {
  private static final FileFormat<WalEpoch> FORMAT = new FileFormat<>("TMWE", WalEpoch.class);
  private static final String FILE_NAME = "wal-epoch";

  public static WalEpoch readFile(ReplicaDirectory directory) throws IOException {
    return FORMAT.readFile(directory.context().fileSystem(), directory.path().resolve(FILE_NAME))
        .orElse(new WalEpoch(0));
  }

  public void writeFile(ReplicaDirectory directory) throws IOException {
    FORMAT.writeFile(directory.context().fileSystem(), directory.path().resolve(FILE_NAME), this);
  }
}
