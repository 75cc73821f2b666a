package io.tidemark.storage;

import static io.tidemark.core.Invariants.checkInvariant;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogStorage;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.ReadTarget;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.storage.blob.BlobStore;
import io.tidemark.storage.blob.FileBlobStore;
import io.tidemark.storage.fs.AsyncWriter;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.Blocks;
import io.tidemark.storage.io.SerialExecutor;
import io.tidemark.storage.io.StorageContext;
import io.tidemark.storage.io.StorageListener;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.recovery.RecoveredReplica;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.segment.IndexCache;
import io.tidemark.storage.segment.LogDirectory;
import io.tidemark.storage.segment.LogMaintenance;
import io.tidemark.storage.segment.SegmentSpace;
import io.tidemark.storage.segment.SparePool;
import io.tidemark.storage.shared.SharedLogIndex;
import io.tidemark.storage.write.FlushRouter;
import io.tidemark.storage.write.LogWriter;
import io.tidemark.storage.write.SpaceReservation;
import io.tidemark.storage.write.WriteOperation;
import io.tidemark.storage.write.WriteQueue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** One replica's open storage. Every method is called on the replica's event loop, and none blocks. */
public final class ReplicaStore implements LogStorage {
  private final StorageContext context;
  private final RecoveredLog recoveredLog;
  private final TaskScope scope;
  private final SegmentSpace space = new SegmentSpace();
  private final SparePool spares;
  private final LogMaintenance maintenance;
  private final WriteQueue writeQueue;
  private final FlushRouter flushRouter;
  private final SharedLogIndex sharedIndex;
  private final LogReader reader;
  private final FileBlobStore blobStore;
  /** The end of the log once all queued operations are done. */
  private LogTail queuedTail;
  private long undeletedBytePosition;
  private boolean startVerified;
  private boolean trimming;

  ReplicaStore(ReplicaDirectory directory, RecoveredReplica replica, IndexCache indexCache, boolean reuseSegments,
      long logId, FlushRouter.SharedStorage shared, Executor eventLoop, StorageListener listener) throws IOException {
    context = directory.context();
    recoveredLog = replica.log();
    queuedTail = recoveredLog.tail();
    undeletedBytePosition = recoveredLog.segmentStarts().getFirst().bytePosition();
    LogDirectory files = replica.directory();
    startVerified = context.fileSystem()
        .exists(files.getPath(recoveredLog.segmentStarts().getFirst().getIndex(), LogDirectory.START_SUFFIX));
    scope = new TaskScope(eventLoop, listener);
    Executor maintenanceQueue = new SerialExecutor(context.maintenanceExecutor());
    spares = new SparePool(context.fileSystem(), reuseSegments, space);
    maintenance = new LogMaintenance(context.fileSystem(), scope, maintenanceQueue, spares);
    sharedIndex = shared.index();
    sharedIndex.releaseBefore(undeletedBytePosition);
    long unsealedPosition = recoveredLog.checkpoint().tail().bytePosition();
    sharedIndex.setUnsealedPosition(unsealedPosition);
    reader = new LogReader(context, scope, listener, indexCache, maintenance, sharedIndex, replica);
    var writer = new LogWriter(context, scope, maintenance, spares, space, replica);
    writeQueue = new WriteQueue(scope, context.writeExecutor(), writer, shared.segments());
    flushRouter = new FlushRouter(logId, scope, writeQueue,
        shared, new SpaceReservation(space, spares, unsealedPosition), reader::addScanPoint, recoveredLog.hardState());
    blobStore = new FileBlobStore(context, scope, maintenance::executeInOrder, directory.getBlobPath());
    space.setStartPosition(undeletedBytePosition);
    space.setEndPosition(queuedTail.bytePosition());
    maintenance.trimSegments(files, recoveredLog.segmentStarts());
  }

  /** Returns what the disk held when the replica was opened. */
  public RecoveredLog getRecoveredLog() {
    return recoveredLog;
  }

  /** Lets the event loop start the writes that only extend a segment. Call it before the first flush. */
  public void setAsyncWriter(AsyncWriter writer) {
    writeQueue.setAsyncWriter(writer);
  }

  public BlobStore getBlobStore() {
    return blobStore;
  }

  @Override
  public void appendEntry(Entry entry) {
    checkInvariant(entry.header().follows(queuedTail), "%s does not follow %s", entry.header(), queuedTail);
    queuedTail = entry.header().getTailAfter();
    flushRouter.addOperation(new WriteOperation.Append(entry.retain()));
  }

  @Override
  public void truncateAfter(LogTail tail) {
    checkInvariant(tail.getIndex() >= reader.getLastCheckpointIndex(), "truncation to %s is before checkpoint %s", tail,
        reader.getLastCheckpointIndex());
    checkInvariant(tail.getIndex() <= queuedTail.getIndex(), "truncation to %s is beyond %s", tail, queuedTail);
    queuedTail = tail;
    reader.handleTruncation(tail.getIndex());
    flushRouter.addOperation(new WriteOperation.Truncate(tail));
  }

  @Override
  public void saveHardState(HardState hardState) {
    flushRouter.addOperation(new WriteOperation.SaveHardState(hardState));
  }

  @Override
  public void installCheckpoint(RaftSnapshot checkpoint) {
    checkInvariant(checkpoint.tail().getIndex() > reader.getLastCheckpointIndex(),
        "the installed checkpoint %s is not after checkpoint %s", checkpoint.tail(), reader.getLastCheckpointIndex());
    LogDirectory successor = reader.getDirectory().createSuccessor(checkpoint.tail().getIndex());
    long basePosition = checkpoint.tail().bytePosition();
    // The replaced files take their space until they are deleted, like segments before the checkpoint.
    undeletedBytePosition = basePosition - (queuedTail.bytePosition() - undeletedBytePosition);
    queuedTail = checkpoint.tail();
    space.setStartPosition(basePosition);
    startVerified = true;
    reader.handleInstallation(successor);
    flushRouter.addOperation(new WriteOperation.Install(successor, checkpoint, () -> recordDeletion(basePosition)));
    flushRouter
        .addOperation(
            new WriteOperation.Flush(reader.registerUnwrittenCheckpoint(CapturedRaftSnapshot.of(checkpoint))));
  }

  @Override
  public void flush(Runnable onDurable) {
    space.setEndPosition(queuedTail.bytePosition());
    flushRouter.flush(onDurable);
    releaseExcessSpace();
  }

  /** Reports that the log has had no entry for a while, so that its shared entries may move to its own segments. */
  public void markIdle() {
    flushRouter.markIdle();
  }

  @Override
  public void saveCheckpoint(CapturedRaftSnapshot checkpoint) {
    maintenance.saveCheckpoint(reader.getDirectory(), checkpoint, reader.registerUnwrittenCheckpoint(checkpoint));
  }

  @Override
  public int getQueuedCheckpointCount() {
    return maintenance.getQueuedCheckpointCount();
  }

  @Override
  public void deleteSegmentsBefore(LogTail start) {
    checkInvariant(start.getIndex() <= reader.getLastCheckpointIndex(), "the new start %s is after checkpoint %s",
        start, reader.getLastCheckpointIndex());
    startVerified = true;
    reader.handleDeletion(start.getIndex());
    space.setStartPosition(start.bytePosition());
    LogDirectory generation = reader.getDirectory();
    maintenance.deleteSegmentsBefore(generation, start.getIndex(), () -> {
      recordDeletion(start.bytePosition());
      if (generation.equals(reader.getDirectory())) {
        sharedIndex.releaseBefore(start.bytePosition());
      }
    });
  }

  @Override
  public long getUndeletedBytePosition() {
    return undeletedBytePosition;
  }

  @Override
  public boolean isStartVerified() {
    return startVerified;
  }

  @Override
  public void setSegmentBytes(long segmentBytes) {
    space.setSegmentBytes(segmentBytes);
  }

  @Override
  public long getCheckpointBytes(long index) {
    return reader.isCheckpointWritten(index) ? reader.getDirectory().getCheckpointBytes(index) : -1;
  }

  /** Keeps preallocated space only as far as it and the entries together stay within {@code limitBytes}. */
  public void limitSpace(long limitBytes) {
    space.setLimitBytes(limitBytes);
    releaseExcessSpace();
  }

  /** Returns the size of the spare files and of the unused end of the last segment. */
  public long getPreallocatedBytes() {
    return spares.getTotalBytes() + space.getUnusedBytes();
  }

  /**
   * Deletes the spare segment files that the log has not needed since the previous call, except for one, and retries
   * the checkpoints that found the disk full.
   */
  public void deleteUnusedSpares() {
    if (spares.hasSurplus()) {
      maintenance.deleteUnusedSpares();
    }
    maintenance.retryCheckpoints(reader.getDirectory());
  }

  @Override
  public void readEntries(ReadTarget target, long maxIndex, int maxBytes, Consumer<List<Entry>> onRead) {
    reader.readEntries(target, maxIndex, maxBytes, onRead);
  }

  @Override
  public void readCheckpoint(long index, Consumer<Optional<RaftSnapshot>> onRead) {
    reader.readCheckpoint(index, onRead);
  }

  /**
   * Durably rewrites consecutive entries from a peer, which are committed and match this replica's log. Entries outside
   * the stored log are ignored. The storage retains the entries as long as it needs. Other entries that are erased with
   * an unreadable block are reported as damaged.
   */
  public void repairEntries(List<Entry> entries, Runnable onDone) {
    for (int i = 1; i < entries.size(); i++) {
      LogTail previous = entries.get(i - 1).header().getTailAfter();
      checkInvariant(entries.get(i).header().follows(previous), "%s does not follow %s", entries.get(i).header(),
          previous);
    }
    entries.forEach(Entry::retain);
    // A queued truncation must come first: until then the file may hold other entries at these indexes.
    AtomicLong suspectIndex = new AtomicLong(Long.MAX_VALUE);
    flushRouter.addOperation(new WriteOperation.Repair(List.copyOf(entries), sharedIndex,
        index -> suspectIndex.accumulateAndGet(index, Math::min)));
    long nextIndex = entries.isEmpty() ? 0 : Math.min(entries.getLast().getIndex() + 1, queuedTail.getIndex());
    flushRouter.flush(() -> {
      verifyEntries(suspectIndex.get(), nextIndex);
      onDone.run();
    });
  }

  /** Durably rewrites a checkpoint that was saved or installed earlier. Any other checkpoint is ignored. */
  public void repairCheckpoint(RaftSnapshot checkpoint, Runnable onDone) {
    if (reader.isCheckpointWritten(checkpoint.tail().getIndex())) {
      maintenance.saveCheckpoint(reader.getDirectory(), CapturedRaftSnapshot.of(checkpoint), onDone);
    } else {
      scope.postCallback(onDone);
    }
  }

  /**
   * Verifies about {@code maxBytes} of entries from {@code fromIndex}, or from the first stored entry if that is later,
   * up to {@code maxIndex}, which is durable. At a segment's start it also verifies the header, the index and the
   * checkpoint. Damage goes to the listener, except that an index is rebuilt.
   *
   * @param onNextIndex receives the {@code fromIndex} of the next step, which always advances; the pass is complete
   *        when it exceeds {@code maxIndex}
   */
  public void scrub(long fromIndex, long maxIndex, int maxBytes, LongConsumer onNextIndex) {
    reader.scrub(fromIndex, maxIndex, maxBytes, onNextIndex);
  }

  /**
   * Stops all callbacks and discards the operations that have not begun. {@code onClosed} runs on the event loop once
   * no task uses the files and every descriptor and buffer is released.
   */
  public void close(Runnable onClosed) {
    scope.close(context.maintenanceExecutor(), List.of(flushRouter, blobStore), onClosed);
  }

  private void verifyEntries(long fromIndex, long toIndex) {
    long maxIndex = Math.min(toIndex, queuedTail.getIndex());
    if (fromIndex <= maxIndex) {
      reader.scrub(fromIndex, maxIndex, Blocks.MAX_TRANSFER_BYTES, nextIndex -> verifyEntries(nextIndex, maxIndex));
    }
  }

  private void recordDeletion(long startPosition) {
    undeletedBytePosition = Math.max(undeletedBytePosition, startPosition);
  }

  private void releaseExcessSpace() {
    for (Optional<Path> spare = spares.takeExcessSpare(); spare.isPresent(); spare = spares.takeExcessSpare()) {
      maintenance.deleteFile(spare.get());
    }
    if (!trimming && space.getRoomBytes() < 0 && space.getUnusedBytes() > FileSystem.BLOCK_BYTES) {
      trimming = true;
      flushRouter.addOperation(new WriteOperation.Trim());
      flushRouter.flush(() -> trimming = false);
    }
  }
}
