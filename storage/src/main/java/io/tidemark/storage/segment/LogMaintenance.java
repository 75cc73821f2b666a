package io.tidemark.storage.segment;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.fs.FileSystem.OpenOption;
import io.tidemark.storage.io.TaskScope;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The maintenance queue's work on a log: checkpoints, sealing, index files, deletion and spare files. Requests that
 * arrive while the queue is busy share one task, so that a slow disk gets fewer flushes per segment; see
 * journal/decisions/35-maintenance-backlog.md.
 */
public final class LogMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogMaintenance.class);
  /** Bounds how long the trimming of recovered segments delays other requests. */
  private static final int SEGMENTS_PER_TRIM_TASK = 16;

  private record CheckpointRequest(LogDirectory directory, CapturedRaftSnapshot checkpoint, Runnable onDurable) {}

  /** Consecutive requests for one generation. */
  private static final class Batch {
    final LogDirectory directory;
    final List<CheckpointRequest> checkpoints = new ArrayList<>();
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
  /** Those of the running batch, after any for which the disk had no space. Used only on the queue. */
  private final Deque<CheckpointRequest> unwrittenCheckpoints = new ArrayDeque<>();
  private final AtomicInteger queuedCheckpointCount = new AtomicInteger();
  private volatile boolean hasPostponedCheckpoints;
  /** The batch whose task is the last in the queue and has not begun. */
  private @Nullable Batch openBatch;

  public LogMaintenance(FileSystem fileSystem, TaskScope scope, Executor queue, SparePool spares) {
    this.fileSystem = fileSystem;
    this.scope = scope;
    this.queue = queue;
    this.spares = spares;
  }

  /** Runs {@code task} after all earlier requests and before all later ones. */
  public synchronized void executeInOrder(Runnable task) {
    openBatch = null;
    queue.execute(task);
  }

  /** Seals the segments before the checkpoint and stores it, unless the log now starts after it. */
  public synchronized void saveCheckpoint(LogDirectory directory, CapturedRaftSnapshot checkpoint, Runnable onDurable) {
    queuedCheckpointCount.incrementAndGet();
    joinBatch(directory).checkpoints.add(new CheckpointRequest(directory, checkpoint, onDurable));
  }

  /** Excludes those that a full disk has postponed, since only further entries can make room for them. */
  public int getQueuedCheckpointCount() {
    return queuedCheckpointCount.get();
  }

  /** Tries again to store the checkpoints for which the disk had no space. Every other request does so too. */
  public synchronized void retryCheckpoints(LogDirectory directory) {
    if (hasPostponedCheckpoints) {
      joinBatch(directory);
    }
  }

  public synchronized void deleteSegmentsBefore(LogDirectory directory, long startIndex, Runnable onDeleted) {
    Batch batch = joinBatch(directory);
    batch.startIndex = Math.max(batch.startIndex, startIndex);
    batch.deletionCallbacks.add(onDeleted);
  }

  public synchronized void prepareSpare(LogDirectory directory) {
    joinBatch(directory).spareRequested = true;
  }

  public void deleteGeneration(LogDirectory directory, Runnable onDeleted) {
    scope.submitTask(this::executeInOrder, () -> {
      directory.deleteFiles();
      scope.postCallback(onDeleted);
    });
  }

  public void deleteFile(Path file) {
    scope.submitTask(queue, () -> fileSystem.delete(file));
  }

  /** Frees the unused space that an earlier process left in the sealed segments that begin at {@code starts}. */
  public void trimSegments(LogDirectory directory, List<LogTail> starts) {
    if (starts.size() > 1) {
      int count = Math.min(SEGMENTS_PER_TRIM_TASK, starts.size() - 1);
      scope.submitTask(queue, () -> {
        directory.trimSealedSegments(starts.getFirst().getIndex(), starts.get(count).getIndex());
        trimSegments(directory, starts.subList(count, starts.size()));
      });
    }
  }

  public void deleteUnusedSpares() {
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
    LogDirectory directory = batch.directory;
    unwrittenCheckpoints.addAll(batch.checkpoints);
    writeCheckpointsUpToStart(batch);
    deleteSegments(directory, batch.startIndex, true);
    batch.deletionCallbacks.forEach(scope::postCallback);
    try {
      writeCheckpoints(batch, Long.MAX_VALUE);
    } catch (DiskFullException e) {
      // Stopping the replica would also stop the deletions that make room.
      LOGGER.warn("Postponing {} state checkpoints: {}", unwrittenCheckpoints.size(), e.getMessage());
    }
    queuedCheckpointCount.addAndGet(-batch.checkpoints.size());
    hasPostponedCheckpoints = !unwrittenCheckpoints.isEmpty();
    if (batch.spareRequested) {
      spares.ensureSpare(directory);
    }
  }

  /** On a full disk, it makes room by deleting the segments before the checkpoints that are already written. */
  private void writeCheckpointsUpToStart(Batch batch) throws IOException {
    while (true) {
      try {
        writeCheckpoints(batch, batch.startIndex);
        return;
      } catch (DiskFullException e) {
        long writtenIndex = batch.directory.findCheckpointIndex(batch.startIndex);
        if (writtenIndex <= batch.directory.getStartIndex()) {
          throw e;
        }
        deleteSegments(batch.directory, writtenIndex, false);
      }
    }
  }

  /** Writes the checkpoints up to {@code maxIndex} in order, and skips those that the log no longer needs. */
  private void writeCheckpoints(Batch batch, long maxIndex) throws IOException {
    for (Iterator<CheckpointRequest> requests = unwrittenCheckpoints.iterator(); requests.hasNext();) {
      CheckpointRequest request = requests.next();
      LogTail tail = request.checkpoint().tail();
      if (tail.getIndex() <= maxIndex) {
        if (request.directory() == batch.directory && tail.getIndex() >= batch.directory.getStartIndex()) {
          sealSegmentsBefore(batch.directory, tail);
          batch.directory.writeCheckpoint(request.checkpoint().encodeState());
        }
        requests.remove();
        scope.postCallback(request.onDurable());
      }
    }
  }

  private void deleteSegments(LogDirectory directory, long startIndex, boolean mayReuseFiles) throws IOException {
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
      fileSystem.delete(directory.getPath(segment.getStartIndex(), LogDirectory.OMITTED_SUFFIX));
      if (!mayReuseFiles) {
        fileSystem.delete(directory.getPath(segment));
      }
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
      directory.trimSegment(segment, end);
      end = segment.getStart();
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
