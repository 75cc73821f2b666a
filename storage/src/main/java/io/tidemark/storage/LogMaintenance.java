package io.tidemark.storage;

import io.tidemark.core.log.CapturedCheckpoint;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The maintenance queue's work on a log: checkpoints, sealing, index files, deletion and spare files. Requests that
 * arrive while the queue is busy share one task, so that a slow disk gets fewer flushes per segment; see journal/35.
 */
final class LogMaintenance {
  /** A sealed segment gives back its unused space if that exceeds this fraction of the used space. */
  private static final int MAX_UNUSED_DIVISOR = 8;

  /** Consecutive requests for one generation. */
  private static final class Batch {
    final LogDirectory directory;
    final List<CapturedCheckpoint> checkpoints = new ArrayList<>();
    final List<Runnable> checkpointCallbacks = new ArrayList<>();
    final List<Runnable> deletionCallbacks = new ArrayList<>();
    long startIndex;
    boolean spareRequested;

    Batch(LogDirectory directory) {
      this.directory = directory;
    }
  }

  private final FileSystem fileSystem;
  private final TaskScope scope;
  private final Executor queue;
  private final SparePool spares;
  /** The batch whose task is the last in the queue and has not begun. */
  private @Nullable Batch openBatch;

  LogMaintenance(FileSystem fileSystem, TaskScope scope, Executor queue, SparePool spares) {
    this.fileSystem = fileSystem;
    this.scope = scope;
    this.queue = queue;
    this.spares = spares;
  }

  /** Runs {@code task} after all earlier requests and before all later ones. */
  synchronized void executeInOrder(Runnable task) {
    openBatch = null;
    queue.execute(task);
  }

  /** Seals the segments before the checkpoint and stores it, unless the log now starts after it. */
  synchronized void saveCheckpoint(LogDirectory directory, CapturedCheckpoint checkpoint, Runnable onDurable) {
    Batch batch = joinBatch(directory);
    batch.checkpoints.add(checkpoint);
    batch.checkpointCallbacks.add(onDurable);
  }

  synchronized void deleteSegmentsBefore(LogDirectory directory, long startIndex, Runnable onDeleted) {
    Batch batch = joinBatch(directory);
    batch.startIndex = Math.max(batch.startIndex, startIndex);
    batch.deletionCallbacks.add(onDeleted);
  }

  synchronized void prepareSpare(LogDirectory directory) {
    joinBatch(directory).spareRequested = true;
  }

  void deleteGeneration(LogDirectory directory) {
    scope.submitTask(this::executeInOrder, directory::deleteFiles);
  }

  void deleteUnusedSpares() {
    scope.submitTask(queue, spares::deleteUnusedSpares);
  }

  /** Stores the index of a sealed segment, if a scan has rebuilt it. */
  void saveRebuiltIndex(LogDirectory directory, SparseIndex index) {
    index.takeUnsavedContent().ifPresent(content -> scope.submitTask(queue, () -> writeIndex(directory, content)));
  }

  private Batch joinBatch(LogDirectory directory) {
    if (openBatch == null || openBatch.directory != directory) {
      Batch batch = new Batch(directory);
      openBatch = batch;
      scope.submitTask(queue, () -> runBatch(batch));
    }
    return openBatch;
  }

  /** A deletion needs only the checkpoints up to the new start, and appends may be waiting for its space. */
  private void runBatch(Batch batch) throws IOException {
    synchronized (this) {
      if (openBatch == batch) {
        openBatch = null;
      }
    }
    writeCheckpoints(batch, index -> index <= batch.startIndex);
    deleteSegments(batch.directory, batch.startIndex);
    batch.deletionCallbacks.forEach(scope::postCallback);
    writeCheckpoints(batch, index -> index > batch.startIndex);
    batch.checkpointCallbacks.forEach(scope::postCallback);
    if (batch.spareRequested) {
      spares.ensureSpare(batch.directory);
    }
  }

  private void writeCheckpoints(Batch batch, LongPredicate isSelectedIndex) throws IOException {
    for (CapturedCheckpoint checkpoint : batch.checkpoints) {
      long index = checkpoint.tail().getIndex();
      if (isSelectedIndex.test(index) && index >= batch.directory.getStartIndex()) {
        sealSegmentsBefore(batch.directory, checkpoint.tail());
        batch.directory.writeCheckpoint(checkpoint.encodeState());
      }
    }
  }

  private void deleteSegments(LogDirectory directory, long startIndex) throws IOException {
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
    if (fileSystem.getStatus(path).linkCount() == 1) {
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
    // The old file may have another link, or an unreadable block, which fails a write to part of it.
    fileSystem.delete(path);
    try (FileHandle file = fileSystem.openFile(path, OpenOption.CREATE)) {
      file.write(ByteBuffer.wrap(SparseIndex.FORMAT.encode(content)), 0);
    } catch (DiskFullException e) {
      fileSystem.delete(path);
    }
  }
}
