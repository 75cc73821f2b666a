package io.tidemark.storage;

import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.StateCheckpoint;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/** The maintenance queue's work on a log: checkpoints, sealing, index files, deletion and spare files. */
final class LogMaintenance {
  /** A sealed segment gives back its unused space if that exceeds this fraction of the used space. */
  private static final int MAX_UNUSED_DIVISOR = 8;

  private final FileSystem fileSystem;
  private final TaskScope scope;
  private final Executor queue;
  private final SparePool spares;

  LogMaintenance(FileSystem fileSystem, TaskScope scope, Executor queue, SparePool spares) {
    this.fileSystem = fileSystem;
    this.scope = scope;
    this.queue = queue;
    this.spares = spares;
  }

  /** Seals the segments before the checkpoint and stores it, unless the log now starts after it. */
  void saveCheckpoint(LogDirectory directory, StateCheckpoint checkpoint, Runnable onDurable) {
    scope.submitTask(queue, () -> {
      if (checkpoint.tail().getIndex() >= directory.getStartIndex()) {
        sealSegmentsBefore(directory, checkpoint.tail());
        directory.writeCheckpoint(checkpoint);
      }
      scope.postCallback(onDurable);
    });
  }

  void deleteSegmentsBefore(LogDirectory directory, long startIndex, Runnable onDeleted) {
    scope.submitTask(queue, () -> {
      long oldStartIndex = directory.getStartIndex();
      if (startIndex <= oldStartIndex) {
        return;
      }
      Path oldMarker = directory.getPath(oldStartIndex, LogDirectory.START_SUFFIX);
      Path marker = directory.getPath(startIndex, LogDirectory.START_SUFFIX);
      if (fileSystem.exists(oldMarker)) {
        fileSystem.rename(oldMarker, marker);
      } else {
        fileSystem.openFile(marker, OpenOption.CREATE).close();
      }
      fileSystem.flushDirectory(directory.getPath());
      List<Segment> removed = directory.removeSegmentsBefore(startIndex);
      for (Segment segment : removed) {
        fileSystem.delete(directory.getPath(segment.getStartIndex(), LogDirectory.CHECKPOINT_SUFFIX));
        fileSystem.delete(directory.getPath(segment.getStartIndex(), LogDirectory.INDEX_SUFFIX));
      }
      spares.disposeFiles(directory, removed.stream().map(directory::getPath).toList());
    });
    scope.submitTask(queue, () -> scope.postCallback(onDeleted));
  }

  void deleteGeneration(LogDirectory directory) {
    scope.submitTask(queue, directory::deleteFiles);
  }

  void prepareSpare(LogDirectory directory) {
    scope.submitTask(queue, () -> spares.ensureSpare(directory));
  }

  /** Stores the index of a sealed segment, if a scan has rebuilt it. */
  void saveRebuiltIndex(LogDirectory directory, SparseIndex index) {
    index.takeUnsavedContent().ifPresent(content -> scope.submitTask(queue, () -> writeIndex(directory, content)));
  }

  private void sealSegmentsBefore(LogDirectory directory, LogTail checkpointTail) throws IOException {
    LogTail end = checkpointTail;
    for (Segment segment = directory.findSegment(end.getIndex()); segment != null; segment =
        directory.findSegment(end.getIndex())) {
      SparseIndex index = segment.getUnsealedIndex();
      if (index == null) {
        return;
      }
      Optional<SparseIndex.Stored> content = index.takeUnsavedContent();
      if (content.isPresent()) {
        writeIndex(directory, content.get());
      }
      segment.seal();
      trimFile(directory.getPath(segment), Blocks.alignUp(segment.getFilePosition(end)));
      end = segment.getStart();
    }
  }

  private void trimFile(Path path, long usedBytes) throws IOException {
    if (fileSystem.exists(path)) {
      try (FileHandle file = fileSystem.openFile(path, OpenOption.WRITE)) {
        if (file.getSize() - usedBytes > usedBytes / MAX_UNUSED_DIVISOR) {
          file.truncate(usedBytes);
        }
      }
    }
  }

  /** An index can be rebuilt, so its file is neither flushed nor replaced atomically, and may be left out. */
  private void writeIndex(LogDirectory directory, SparseIndex.Stored content) throws IOException {
    if (content.start().getIndex() < directory.getStartIndex()) {
      return;
    }
    Path path = directory.getPath(content.start().getIndex(), LogDirectory.INDEX_SUFFIX);
    try (FileHandle file = fileSystem.openFile(path, OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(SparseIndex.FORMAT.encode(content)), 0);
    } catch (DiskFullException e) {
      fileSystem.delete(path);
    }
  }
}
