package io.tidemark.server.replica;

import io.tidemark.archive.RestorePoint;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.runtime.ArchiveResources;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the state with which a founding replica starts. */
final class InitialCheckpoints {
  private InitialCheckpoints() {}

  /** Returns nothing for a log that is restored from an archive. */
  static Optional<RaftSnapshot> findEmptyCheckpoint(LogDescriptor descriptor) {
    return Optional.of(RaftSnapshot.createInitial(descriptor.firstOffset()))
        .filter(_ -> descriptor.initialSettings().archiveOrigin().isEmpty());
  }

  static CompletableFuture<RaftSnapshot> loadCheckpoint(LogDescriptor descriptor, ArchiveResources archives) {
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
