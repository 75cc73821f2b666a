package io.tidemark.server.replica;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.server.runtime.NodeSpace;
import io.tidemark.storage.DataDirectory;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the old files of a replica that is copied anew until the new copy is durable. They are deleted earlier only if
 * the node or its disk cannot hold both, because a full disk would stop the copy and the node's other logs.
 */
final class DiscardedFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiscardedFiles.class);
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  /** Exceeds what a node writes and preallocates between two checks. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  private final LogDescriptor descriptor;
  private final DataDirectory dataDirectory;
  private final EventLoop eventLoop;
  private final Executor diskExecutor;
  private final NodeSpace.Account spaceAccount;
  /** 0 if there are no such files. */
  private volatile long sizeBytes;

  DiscardedFiles(LogDescriptor descriptor, DataDirectory dataDirectory, EventLoop eventLoop, Executor diskExecutor,
      NodeSpace.Account spaceAccount) {
    this.spaceAccount = spaceAccount;
    this.descriptor = descriptor;
    this.dataDirectory = dataDirectory;
    this.eventLoop = eventLoop;
    this.diskExecutor = diskExecutor;
  }

  /** Finds the files, which an earlier process may have left. Blocks, and precedes the opening of the replica. */
  void prepareRun() throws IOException {
    sizeBytes = dataDirectory.measureDiscardedBytes(descriptor.logId());
    deleteIfRequired(false, true);
  }

  /** Only for use on the replica's event loop. */
  void watchRun(ReplicaIncarnation run) {
    scheduleCheck(run, Long.MAX_VALUE);
  }

  private void scheduleCheck(ReplicaIncarnation run, long requiredIndex) {
    spaceAccount.keepDiscardedBytes(run.isClosed() ? 0 : sizeBytes);
    if (sizeBytes > 0 && !run.isClosed()) {
      eventLoop.schedule(CHECK_INTERVAL_NANOS, () -> {
        if (run.isClosed()) {
          spaceAccount.keepDiscardedBytes(0);
        }
        run.runGuarded(() -> checkCopy(run, requiredIndex));
      });
    }
  }

  /** The copy must reach the first commit index that a leader has announced for its own term. */
  private void checkCopy(ReplicaIncarnation run, long previousRequiredIndex) {
    RaftReplica raft = run.getReplica().getRaft();
    Watermarks watermarks = raft.getWatermarks();
    boolean isCommitCurrent = raft.getLeaderId() != 0 && watermarks.getCommit().position().term() == raft.getTerm();
    long requiredIndex =
        isCommitCurrent ? Math.min(previousRequiredIndex, watermarks.getCommit().getIndex()) : previousRequiredIndex;
    boolean isCopyDurable = watermarks.getDurable().getIndex() >= requiredIndex
        && watermarks.getVisible().getIndex() >= requiredIndex && raft.canServeReads() && run.holdsRequiredSnapshots();
    // Without a leader the copy does not grow, and the old files may be the only ones left.
    boolean isWithinCapacity = spaceAccount.keepDiscardedBytes(sizeBytes) || raft.getLeaderId() == 0;
    diskExecutor.execute(() -> {
      deleteIfRequired(isCopyDurable, isWithinCapacity);
      eventLoop.execute(() -> scheduleCheck(run, requiredIndex));
    });
  }

  private void deleteIfRequired(boolean isCopyDurable, boolean isWithinCapacity) {
    if (sizeBytes == 0) {
      return;
    }
    try {
      long freeBytes = dataDirectory.getFreeBytes();
      if (isCopyDurable) {
        LOGGER.info("log {}: the new copy is durable; deleting the discarded files", descriptor.name());
      } else if (freeBytes < Math.min(sizeBytes, MIN_FREE_BYTES)) {
        LOGGER.warn("log {}: deleting {} bytes of discarded files before the new copy is durable, because the file"
            + " system has only {} bytes free", descriptor.name(), sizeBytes, freeBytes);
      } else if (!isWithinCapacity) {
        LOGGER.warn("log {}: deleting {} bytes of discarded files before the new copy is durable, because the node"
            + " exceeds disk-capacity", descriptor.name(), sizeBytes);
      } else {
        return;
      }
      dataDirectory.deleteDiscardedFiles(descriptor.logId());
    } catch (IOException e) {
      LOGGER.warn("log {}: cannot delete the discarded files until the next start: {}", descriptor.name(),
          e.toString());
    }
    sizeBytes = 0;
  }
}
