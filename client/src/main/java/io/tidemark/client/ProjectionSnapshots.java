package io.tidemark.client;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.SnapshotInfo;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/** Moves the snapshots of one projection through a temporary file, so that their size is not limited by the heap. */
final class ProjectionSnapshots {
  private final SnapshotClient snapshots;
  private final ProjectionOptions options;
  private final Projection projection;

  private interface FileAction {
    void useFile(Path file) throws IOException;
  }

  ProjectionSnapshots(SnapshotClient snapshots, ProjectionOptions options, Projection projection) {
    this.snapshots = snapshots;
    this.options = options;
    this.projection = projection;
  }

  /** Returns the newest stored snapshot of the projection's kind. */
  Optional<SnapshotInfo> findNewest() {
    return snapshots.listSnapshots(options.logName()).stream().filter(this::isRestorable)
        .max(Comparator.comparingLong(SnapshotInfo::offset));
  }

  boolean isRestorable(SnapshotInfo snapshot) {
    return snapshot.form() == SnapshotInfo.Form.STORED && snapshot.kind().equals(options.snapshotKind());
  }

  /** {@code beforeChange} runs once the snapshot is fetched, before the projection receives it. */
  void restore(SnapshotInfo snapshot, Runnable beforeChange) {
    withTemporaryFile(file -> {
      snapshots.fetchSnapshot(options.logName(), snapshot.snapshotId(), file);
      try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
        beforeChange.run();
        projection.restoreSnapshot(snapshot.offset(), input);
      }
    });
  }

  void publish(long offset, long leaderEpochId) {
    withTemporaryFile(file -> {
      try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(file))) {
        projection.writeSnapshot(output);
      }
      snapshots.uploadFile(options.logName(), offset, options.snapshotKind(), leaderEpochId, file, "",
          ProgressListener.NONE);
    });
  }

  private void withTemporaryFile(FileAction action) {
    try {
      // Only the owner can enter a temporary directory, which keeps the state private whatever the umask.
      Path directory = Files.createTempDirectory("tidemark-projection-");
      Path file = directory.resolve("snapshot");
      try {
        action.useFile(file);
      } finally {
        Files.deleteIfExists(file);
        Files.delete(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("a snapshot of consumer " + Names.quote(options.consumerName()) + " failed: " + e,
          e);
    }
  }
}
