package io.tidemark.storage;

import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells a replica that a data directory never had from one that it has lost, by the highest log id that it has held.
 * Without this, a crash of most voters while a log is created would make them all lost, and the log could never elect a
 * leader. A directory that started empty knows nothing until it founds a log: every later log is newer than its loss.
 * An old copy of the directory takes a lost replica for a new one, which is no worse than any other rollback.
 */
final class ReplicaHistory {
  private static final FileFormat<Content> FORMAT = new FileFormat<>("TMRH", Content.class);
  private static final long UNKNOWN = Long.MAX_VALUE;

  record Content(long highestLogId) {}

  private final FileSystem fileSystem;
  private final Path file;
  /** Replicas open concurrently and in any order, so they are compared with the value at startup. */
  private final long initialHighestLogId;
  private final Set<Long> openedLogIds = new HashSet<>();
  private long highestLogId;

  ReplicaHistory(FileSystem fileSystem, Path file) throws IOException {
    this.fileSystem = fileSystem;
    this.file = file;
    initialHighestLogId = FORMAT.readFile(fileSystem, file).map(Content::highestLogId).orElse(UNKNOWN);
    highestLogId = initialHighestLogId;
  }

  /** Returns whether no replica of the log has ever run on this directory. */
  synchronized boolean isNew(long logId) {
    return logId > initialHighestLogId && !openedLogIds.contains(logId);
  }

  /** Records that the log is being created while this process runs. */
  synchronized void recordFounding(long logId) throws IOException {
    if (highestLogId == UNKNOWN) {
      writeHighestLogId(logId);
    }
  }

  /** Must precede the first run of the replica. */
  synchronized void recordOpening(long logId) throws IOException {
    if (logId > highestLogId) {
      writeHighestLogId(logId);
    }
    openedLogIds.add(logId);
  }

  private void writeHighestLogId(long logId) throws IOException {
    FORMAT.writeFile(fileSystem, file, new Content(logId));
    highestLogId = logId;
  }
}
