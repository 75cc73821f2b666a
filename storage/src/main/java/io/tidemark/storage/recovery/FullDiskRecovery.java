package io.tidemark.storage.recovery;

import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees space in a replica's directory when the disk is full at startup, so that the log can still commit an eviction
 * and a cut. It needs no free space, and removes no record.
 *
 * <p>
 * A segment whose checkpoint is <em>omitted</em> counts as part of the one before it: the log can neither start there
 * nor offer that checkpoint. No two neighbors are omitted, so cuts stay at most twice as coarse.
 */
record FullDiskRecovery(FileSystem fileSystem, LogDirectory directory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRecovery.class);
  /** Smaller checkpoints are not worth coarser cuts. */
  private static final long MIN_TOTAL_CHECKPOINT_BYTES = 1 << 20;

  /** Does nothing unless the disk is full. {@code checkpointIndex} is the newest checkpoint, which stays. */
  void freeSpace(long checkpointIndex) throws IOException {
    if (isDiskFull(checkpointIndex)) {
      directory.trimSealedSegments(0, checkpointIndex);
      if (isDiskFull(checkpointIndex)) {
        omitCheckpoints(checkpointIndex);
      }
    }
  }

  private boolean isDiskFull(long checkpointIndex) throws IOException {
    return !fileSystem.hasCapacity(directory.getPath(),
        FileSystem.MIN_FREE_BYTES + directory.getCheckpointBytes(checkpointIndex));
  }

  private void omitCheckpoints(long checkpointIndex) throws IOException {
    List<Long> indexes = directory.getSegments(0, checkpointIndex + 1).stream().map(Segment::getStartIndex).toList();
    if (indexes.stream().mapToLong(directory::getCheckpointBytes).sum() < MIN_TOTAL_CHECKPOINT_BYTES) {
      return;
    }
    List<Path> markers = new ArrayList<>();
    for (int segment = 1; segment < indexes.size() - 1; segment++) {
      long index = indexes.get(segment);
      Path file = directory.getPath(index, LogDirectory.CHECKPOINT_SUFFIX);
      Path marker = directory.getPath(index, LogDirectory.OMITTED_SUFFIX);
      if (!directory.isCheckpointOmitted(indexes.get(segment - 1))
          && !directory.isCheckpointOmitted(indexes.get(segment + 1)) && fileSystem.getStatus(file).linkCount() == 1) {
        fileSystem.rename(file, marker);
        directory.recordOmission(index);
      }
      // A crash may have left an earlier marker with its content.
      FileSystem.FileStatus status = fileSystem.getStatus(marker);
      if (status.sizeBytes() > 0 && !status.isShared()) {
        markers.add(marker);
      }
    }
    fileSystem.flushDirectory(directory.getPath());
    for (Path marker : markers) {
      try (FileHandle file = fileSystem.openFile(marker, OpenOption.WRITE)) {
        file.truncate(0);
        file.flush();
      }
    }
    if (!markers.isEmpty()) {
      LOGGER.warn("The disk is full; removed {} state checkpoints from {}", markers.size(), directory.getPath());
    }
  }
}
