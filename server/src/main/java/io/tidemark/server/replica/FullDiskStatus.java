package io.tidemark.server.replica;

import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.watermark.Watermarks;
import io.tidemark.storage.DataDirectory;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Keeps a replica's status {@code FAILED} from a write that found the disk full until the disk has room again. The
 * replica reopens meanwhile, to serve what it can and to delete segments, and would look healthy until its next write.
 * Used on the replica's event loop.
 */
final class FullDiskStatus {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final DataDirectory dataDirectory;
  private final EventLoop eventLoop;
  private final Executor diskExecutor;
  private String reason = "";
  private long failedIndex;

  FullDiskStatus(DataDirectory dataDirectory, EventLoop eventLoop, Executor diskExecutor) {
    this.dataDirectory = dataDirectory;
    this.eventLoop = eventLoop;
    this.diskExecutor = diskExecutor;
  }

  /** {@code lastIndex} is the last entry that the failed run tried to write. */
  void recordFailure(String failureReason, long lastIndex) {
    reason = failureReason;
    failedIndex = lastIndex;
  }

  /** Passes an unresolved failure to a new run, and withdraws it once it is resolved. */
  void watchRun(ReplicaIncarnation run) {
    run.getReplica().setDiskProblem(reason);
    if (!reason.isEmpty()) {
      scheduleCheck(run);
    }
  }

  private void scheduleCheck(ReplicaIncarnation run) {
    eventLoop.schedule(CHECK_INTERVAL_NANOS, () -> {
      if (!run.isClosed()) {
        diskExecutor.execute(() -> {
          boolean hasCapacity = hasCapacity();
          eventLoop.execute(() -> run.runGuarded(() -> updateStatus(run, hasCapacity)));
        });
      }
    });
  }

  /** The failed write may be larger than the free space, so it must also have succeeded or become unnecessary. */
  private void updateStatus(ReplicaIncarnation run, boolean hasCapacity) {
    RaftReplica raft = run.getReplica().getRaft();
    Watermarks watermarks = raft.getWatermarks();
    long requiredIndex = raft.getLeaderId() == 0 ? 0 : Math.min(failedIndex, watermarks.getCommit().getIndex());
    if (hasCapacity && watermarks.getDurable().getIndex() >= requiredIndex) {
      reason = "";
    }
    watchRun(run);
  }

  private boolean hasCapacity() {
    try {
      return !dataDirectory.isDiskFull();
    } catch (IOException _) {
      return false;
    }
  }
}
