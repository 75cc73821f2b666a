package io.tidemark.server.replica;

import io.tidemark.server.security.AccessStore;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.DirectoryIdentity;
import io.tidemark.storage.io.ValueFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts how often a data directory has been copied. On a new host, or if the marker was restored too, nothing else
 * tells a restored backup from a power loss. A copy may also be current, so it never counts as a rollback.
 */
final class CopyCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyCounter.class);

  /** Its encoding is a disk format. */
  private record Origin(DirectoryIdentity identity, int copyCount) {}

  private CopyCounter() {}

  /**
   * Returns the count, which includes a copy since the last start. Blocks. A node also starts on a full disk, so a
   * failure is only logged.
   */
  static int updateCount(FileSystem fileSystem, Path dataDirectory, boolean hasMarker) {
    Path root = dataDirectory.toAbsolutePath();
    int copyCount = 0;
    try {
      Optional<DirectoryIdentity> identity = fileSystem.identifyDirectory(root.resolve("origin"));
      if (identity.isEmpty()) {
        return 0;
      }
      var file = new ValueFile<>(fileSystem, root.resolve("copy-count"), "TMCC", Origin.class);
      Optional<Origin> stored = file.readValue();
      copyCount = stored.map(Origin::copyCount).orElse(0);
      if (stored.isPresent() && isCopy(stored.get().identity(), identity.get(), hasMarker)) {
        LOGGER.info("data directory {} is a copy, so its stored grants and tokens do not count", root);
        copyCount++;
        AccessStore.deleteStoredCopy(fileSystem, root);
      }
      var current = new Origin(identity.get(), copyCount);
      if (!stored.equals(Optional.of(current))) {
        file.writeValue(current);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot record the origin of data directory {}, so a restore on a new host may stay undetected: {}",
          root, e.toString());
    }
    return copyCount;
  }

  /** Neither a lost marker nor a new machine id shows a new host by itself: some hosts have one at every boot. */
  static boolean isCopy(DirectoryIdentity stored, DirectoryIdentity current, boolean hasMarker) {
    return stored.creationNanos() != current.creationNanos()
        || !hasMarker && !stored.machineId().equals(current.machineId());
  }
}
