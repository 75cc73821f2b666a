package io.tidemark.server.replica;

import io.tidemark.archive.RestorePoint;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.runtime.ArchiveResources;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the state with which a founding replica starts. */
final class InitialCheckpoints {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private InitialCheckpoints() {}

  /** Returns nothing for a log that is restored from an archive. */
  static Optional<RaftSnapshot> findEmptyCheckpoint(LogDescriptor descriptor) {
    return Optional.of(RaftSnapshot.createInitial(descriptor.firstOffset()))
        .filter(_ -> descriptor.initialSettings().archiveOrigin().isEmpty());
  }

  /** A late founder needs no restore point if the log already runs: it starts empty, and copies from its leader. */
  static CompletableFuture<RaftSnapshot> loadCheckpoint(LogDescriptor descriptor, ArchiveResources archives,
      EventLoopContext loop) {
    return readRestorePoint(descriptor, archives).exceptionallyCompose(error -> loop.client()
        .resolveLog(descriptor.name(), QUERY_TIMEOUT)
        .thenCompose(log -> loop.client().queryLog(log, new Query.GetOffsets(), QUERY_TIMEOUT)
            .thenApply(_ -> log.logId() == descriptor.logId()))
        .exceptionally(_ -> false).thenCompose(isRunning -> isRunning
            ? CompletableFuture.completedFuture(RaftSnapshot.createInitial(descriptor.firstOffset()))
            : CompletableFuture.failedFuture(error)));
  }

  private static CompletableFuture<RaftSnapshot> readRestorePoint(LogDescriptor descriptor, ArchiveResources archives) {
    LogSettings settings = descriptor.initialSettings();
    return CompletableFuture.completedFuture(settings.archiveUri()).thenApply(archives::openStore)
        .thenCompose(store -> RestorePoint.readPoint(store, descriptor)).thenApply(point -> {
          if (point.firstOffset() != descriptor.firstOffset()) {
            throw new IllegalArgumentException(
                "the archived log starts at offset " + point.firstOffset() + ", not at " + descriptor.firstOffset());
          }
          return point.checkpoint();
        });
  }
}
