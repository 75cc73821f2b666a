package io.tidemark.storage.write;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.recovery.ReplicaDirectory;
import io.tidemark.storage.wal.SharedFlushPolicy;
import io.tidemark.storage.wal.WalEpoch;
import io.tidemark.storage.wal.WriteAheadLog;
import io.tidemark.storage.wal.WriteBackScheduler;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replica's operations durable by one of two paths: its own {@link WriteQueue}, or the node's
 * {@link WriteAheadLog}. Flushes are reported in order, whichever path finishes first. Used on the event loop.
 */
public final class FlushRouter implements Closeable {
  private static final class PendingFlush {
    private final Runnable onDurable;
    private boolean durable;

    PendingFlush(Runnable onDurable) {
      this.onDurable = onDurable;
    }
  }

  private final long logId;
  private final ReplicaDirectory directory;
  private final TaskScope scope;
  private final WriteQueue writeQueue;
  private final WriteAheadLog wal;
  private final WriteBackScheduler writeBackScheduler;
  private final SharedFlushPolicy policy;
  private final List<WriteOperation> unflushed = new ArrayList<>();
  private final DeferredEntries deferred;
  private final ReplayReservation reservation;
  /** The first index of each unfinished write-back, oldest first. */
  private final Deque<Long> writeBackIndexes = new ArrayDeque<>();
  private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
  private WalEpoch epoch;
  /** The hard state once the started flushes have finished. */
  private HardState hardState;
  /** Whether the queued operations end in a segment that recovery can continue from the write-ahead log. */
  private boolean segmentOpen;
  /** Unfinished flushes that do more than extend that segment. No later entry may be durable before them. */
  private int barrierCount;
  /** Whether the policy chose to share the latest flush of entries. */
  private boolean prefersSharing;

  public FlushRouter(long logId, ReplicaDirectory directory, TaskScope scope, WriteQueue writeQueue, WriteAheadLog wal,
      ReplayReservation reservation, HardState hardState) throws IOException {
    this.hardState = hardState;
    this.reservation = reservation;
    this.directory = directory;
    epoch = WalEpoch.readFile(directory);
    this.logId = logId;
    this.scope = scope;
    this.writeQueue = writeQueue;
    this.wal = wal;
    deferred = new DeferredEntries(directory.context().allocator());
    policy = new SharedFlushPolicy(wal, logId);
    writeBackScheduler = wal.getWriteBackScheduler();
    writeBackScheduler.addReplica(logId, () -> scope.postCallback(this::startScheduledWriteBack));
  }

  public void addOperation(WriteOperation operation) {
    if (scope.isStopped()) {
      operation.releaseEntries();
      return;
    }
    boolean discardsEntries =
        operation instanceof WriteOperation.Truncate || operation instanceof WriteOperation.Install;
    if (discardsEntries && wal.hasLogged(logId)) {
      epoch = wal.createUnusedEpoch(epoch);
      unflushed.add(new WriteOperation.SaveWalEpoch(directory, epoch));
    }
    unflushed.add(operation);
  }

  /** Starts the added operations, followed by a flush. */
  public void flush(Runnable onDurable) {
    if (scope.isStopped()) {
      return;
    }
    PendingFlush flush = new PendingFlush(onDurable);
    pendingFlushes.add(flush);
    if (tryShareVote(flush)) {
      return;
    }
    boolean isBarrier = !segmentOpen;
    long sizeBytes = 0;
    for (WriteOperation operation : unflushed) {
      if (operation instanceof WriteOperation.Append(Entry entry)) {
        sizeBytes += entry.getSize();
        reservation.recordAppend(entry.header());
        isBarrier |= entry.header().startsSegment();
        segmentOpen = true;
      } else {
        isBarrier = true;
        segmentOpen = false;
      }
    }
    if (isBarrier) {
      reservation.resetReservation();
    }
    boolean isChosen = policy.recordFlush(sizeBytes);
    prefersSharing = sizeBytes > 0 ? isChosen : prefersSharing;
    boolean mayShare = isChosen && sizeBytes > 0 && !isBarrier && barrierCount == 0 && reservation.coversEntries();
    if (!mayShare || !tryShareFlush(flush, sizeBytes)) {
      flushSegment(flush, isBarrier);
    }
    unflushed.clear();
  }

  /** Runs {@code task} once the segment files hold the durable entries up to {@code index}; at once if they do. */
  public void runWhenWritten(long index, Runnable task) {
    boolean isDeferred = !deferred.isEmpty() && deferred.getFirstIndex() <= index;
    if (isDeferred || writeBackIndexes.stream().anyMatch(firstIndex -> firstIndex <= index)) {
      startSegmentWrite(List.of(), task);
    } else {
      task.run();
    }
  }

  /** Writes the entries that only the write-ahead log holds to the segment, which frees their memory. */
  public void startWriteBack() {
    if (!deferred.isEmpty()) {
      startSegmentWrite(List.of(), () -> {});
    }
  }

  /** Runs after the scope has stopped and its tasks have ended. The write-ahead log keeps its entries for recovery. */
  @Override
  public void close() throws IOException {
    writeBackScheduler.removeReplica(logId);
    unflushed.forEach(WriteOperation::releaseEntries);
    deferred.takeChunks().forEach(ByteBuf::release);
    writeQueue.close();
  }

  private void startScheduledWriteBack() {
    if (deferred.isEmpty()) {
      writeBackScheduler.finishWriteBack(logId);
    } else {
      startSegmentWrite(List.of(), () -> writeBackScheduler.finishWriteBack(logId));
    }
  }

  /**
   * Passes a flush that changes only the term and the vote to the node's {@link VoteTable}. No earlier flush may be
   * unfinished, and later ones wait for it, so that a crash still leaves a prefix of the operations.
   */
  private boolean tryShareVote(PendingFlush flush) {
    HardState previous = hardState;
    int saveCount = 0;
    for (WriteOperation operation : unflushed) {
      if (operation instanceof WriteOperation.SaveHardState(HardState next)) {
        hardState = next;
        saveCount++;
      }
    }
    if (saveCount == 0 || saveCount < unflushed.size() || pendingFlushes.size() > 1) {
      return false;
    }
    scope.acquireReference();
    if (!wal.getVoteTable().trySave(logId, previous, hardState, failure -> handleSharedVote(flush, failure))) {
      scope.releaseReference();
      return false;
    }
    unflushed.clear();
    barrierCount++;
    writeQueue.suspendWrites();
    return true;
  }

  /** Runs on the thread of the vote table. */
  private void handleSharedVote(PendingFlush flush, @Nullable IOException failure) {
    if (failure == null) {
      scope.postCallback(() -> {
        barrierCount--;
        writeQueue.resumeWrites();
        completeFlush(flush);
      });
    } else {
      scope.reportFailure(failure);
    }
    scope.releaseReference();
  }

  private boolean tryShareFlush(PendingFlush flush, long sizeBytes) {
    List<Entry> entries = new ArrayList<>(unflushed.size());
    unflushed.forEach(operation -> entries.add(((WriteOperation.Append) operation).entry()));
    ByteBuf chunk = deferred.retainChunk(Math.toIntExact(sizeBytes));
    try {
      scope.acquireReference();
      if (!wal.tryAppend(logId, epoch, entries, chunk, failure -> handleSharedFlush(flush, failure))) {
        scope.releaseReference();
        return false;
      }
      deferred.addEntries(chunk, entries);
    } finally {
      chunk.release();
    }
    entries.forEach(Entry::release);
    if (policy.recordSharedFlush(sizeBytes)) {
      writeBackScheduler.requestWriteBack(logId);
    }
    return true;
  }

  /** Runs on the thread of the write-ahead log. */
  private void handleSharedFlush(PendingFlush flush, @Nullable IOException failure) {
    switch (failure) {
      case null -> scope.postCallback(() -> completeFlush(flush));
      case DiskFullException _ -> scope.postCallback(() -> startSegmentWrite(List.of(), () -> completeFlush(flush)));
      default -> scope.reportFailure(failure);
    }
    scope.releaseReference();
  }

  private void flushSegment(PendingFlush flush, boolean isBarrier) {
    barrierCount += isBarrier ? 1 : 0;
    startSegmentWrite(unflushed, () -> {
      barrierCount -= isBarrier ? 1 : 0;
      completeFlush(flush);
    });
  }

  /** Passes the deferred appends and then {@code operations} to the write queue. */
  private void startSegmentWrite(List<WriteOperation> operations, Runnable onDurable) {
    if (!deferred.isEmpty()) {
      writeBackIndexes.add(deferred.getFirstIndex());
      policy.recordWriteBack();
    }
    List<ByteBuf> chunks = deferred.takeChunks();
    int chunkCount = chunks.size();
    chunks.forEach(chunk -> writeQueue.addOperation(new WriteOperation.WriteBack(chunk)));
    operations.forEach(writeQueue::addOperation);
    if (prefersSharing && segmentOpen) {
      reservation.planExtension().ifPresent(writeQueue::addOperation);
    }
    writeQueue.flush(chunkCount == 0 ? onDurable : () -> {
      writeBackIndexes.removeFirst();
      wal.releaseChunks(logId, chunkCount);
      onDurable.run();
    });
  }

  private void completeFlush(PendingFlush flush) {
    flush.durable = true;
    while (!pendingFlushes.isEmpty() && pendingFlushes.getFirst().durable && !scope.isStopped()) {
      pendingFlushes.removeFirst().onDurable.run();
    }
  }
}
