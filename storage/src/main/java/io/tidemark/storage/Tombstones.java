package io.tidemark.storage;

import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.FileOperations;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The replicas that were removed from their logs. A tombstone is the replica's directory, renamed and then emptied, so
 * it appears atomically and needs no free space. Its name holds the index of the membership that removed the replica.
 */
final class Tombstones {
  private static final String INFIX = ".removed-";
  private static final Pattern NAME = Pattern.compile("(\\d{1,18})" + Pattern.quote(INFIX) + "(\\d{1,18})");

  private final FileSystem fileSystem;
  private final Path logsPath;
  private final Map<Long, Long> removalIndexesByLogId = new ConcurrentHashMap<>();

  /** Finds the tombstones among {@code names}, and finishes what a crash has interrupted. */
  Tombstones(FileSystem fileSystem, Path logsPath, List<String> names) throws IOException {
    this.fileSystem = fileSystem;
    this.logsPath = logsPath;
    for (String name : names) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        recordTombstone(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)));
      }
    }
  }

  /** Returns the index of the membership that last removed the replica, or 0. */
  long getRemovalIndex(long logId) {
    return removalIndexesByLogId.getOrDefault(logId, 0L);
  }

  /** Atomically and durably turns the directory, if it exists, into a tombstone, then frees its space. */
  void replaceReplica(Path replicaPath, long logId, long removalIndex) throws IOException {
    if (removalIndex <= getRemovalIndex(logId)) {
      // The existing tombstone already covers this removal.
      FileOperations.deleteAtomically(fileSystem, replicaPath);
      return;
    }
    if (fileSystem.exists(replicaPath)) {
      FileOperations.renameDurably(fileSystem, replicaPath, getPath(logId, removalIndex));
    } else {
      FileOperations.createDirectories(fileSystem, getPath(logId, removalIndex));
    }
    recordTombstone(logId, removalIndex);
  }

  void deleteTombstone(long logId) throws IOException {
    Long removalIndex = removalIndexesByLogId.remove(logId);
    if (removalIndex != null) {
      FileOperations.deleteRecursively(fileSystem, getPath(logId, removalIndex));
    }
  }

  private void recordTombstone(long logId, long removalIndex) throws IOException {
    long previousIndex = getRemovalIndex(logId);
    removalIndexesByLogId.merge(logId, removalIndex, Math::max);
    Path path = getPath(logId, removalIndex);
    for (String name : fileSystem.listDirectory(path)) {
      FileOperations.deleteRecursively(fileSystem, path.resolve(name));
    }
    if (previousIndex > 0) {
      FileOperations.deleteRecursively(fileSystem, getPath(logId, Math.min(previousIndex, removalIndex)));
    }
  }

  private Path getPath(long logId, long removalIndex) {
    return logsPath.resolve(logId + INFIX + removalIndex);
  }
}
