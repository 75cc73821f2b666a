package io.tidemark.server.replica;

import io.tidemark.storage.fs.OpenFileLimitException;
import io.tidemark.storage.fs.UnreadableBlockException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Describes the failures of storage after which a replica opens its files again. After any other failed write or flush,
 * the kernel's view of the files is unreliable, so the node stops.
 */
final class RetriableProblems {
  private RetriableProblems() {}

  static String describeFullDisk(Path dataDirectory, Throwable cause) {
    return "the disk is full; free space on the file system of " + dataDirectory + " (" + cause.getMessage() + ")";
  }

  /** Returns the problem if {@code cause} is a failed read or a lack of descriptors. */
  static Optional<String> describeFailedAccess(Throwable cause) {
    if (cause instanceof UnreadableBlockException) {
      return Optional.of("a block is unreadable; check the disk (" + cause.getMessage() + ")");
    }
    return OpenFileLimitException.isCauseOf(cause)
        ? Optional.of("the node has too many open files; raise 'ulimit -n' and restart it (" + cause.getMessage() + ")")
        : Optional.empty();
  }

  static String describeReplicaLimit(long maxCount) {
    return "the node's limit of open files allows only " + maxCount
        + " replicas; raise 'ulimit -n' and restart it, or delete or move logs";
  }
}
