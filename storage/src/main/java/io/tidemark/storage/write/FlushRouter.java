package io.tidemark.storage.write;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.io.TaskScope;
import io.tidemark.storage.segment.SparseIndex;
import io.tidemark.storage.shared.SharedEpochs;
import io.tidemark.storage.shared.SharedFlushPolicy;
import io.tidemark.storage.shared.SharedLogIndex;
import io.tidemark.storage.shared.SharedSegments;
import io.tidemark.storage.wal.VoteTable;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes a replica's operations durable by one of two paths: its own {@link WriteQueue}, or the node's
 * {@link SharedSegments}. Flushes are reported in order, whichever path finishes first. Used on the event loop.
 */
public final class FlushRouter implements Closeable {
  /** What the router shares with other replicas, and its part of that. */
  public record SharedStorage(SharedSegments segments, VoteTable voteTable, SharedLogIndex index,
      EpochPlanner epochs) {}

  private static final class PendingFlush {
    private final Runnable onDurable;
    private boolean durable;

    PendingFlush(Runnable onDurable) {
      this.onDurable = onDurable;
    }
  }

  private final long logId;
  private final TaskScope scope;
  private final WriteQueue writeQueue;
  private final SharedSegments sharedSegments;
  private final VoteTable voteTable;
  private final SharedLogIndex sharedIndex;
  private final EpochPlanner epochs;
  private final SharedFlushPolicy policy;
  private final SpaceReservation reservation;
  private final Consumer<EntryHeader> addScanPoint;
  private final List<WriteOperation> unflushed = new ArrayList<>();
  private final Deque<PendingFlush> pendingFlushes = new ArrayDeque<>();
  /** The hard state once the started flushes have finished. */
  private HardState hardState;
  /** Whether the queued operations end in a segment that shared entries can continue. */
  private boolean segmentOpen;
  /** Unfinished flushes that do more than extend that segment. No later entry may be durable before them. */
  private int barrierCount;
  /** Those of them that truncate or replace entries. A write-back waits for them, since it may hold such entries. */
  private int discardCount;
  /** Unfinished flushes of the shared segments. A barrier waits for them, since it must not be durable first. */
  private int sharedFlushCount;
  private boolean barrierWaiting;
  private boolean writeBackWaiting;
  /** The last shared entry, until the write queue is told to skip it. */
  private @Nullable EntryHeader skippedEntry;
  private long nextScanPointPosition;
  /** Whether the policy chose to share the latest flush of entries. */
  private boolean prefersSharing;
  private boolean preparingSpace;

  /** @param addScanPoint offers a shared entry to the sparse index of its segment */
  public FlushRouter(long logId, TaskScope scope, WriteQueue writeQueue, SharedStorage shared,
      SpaceReservation reservation, Consumer<EntryHeader> addScanPoint, HardState hardState) {
    this.logId = logId;
    this.scope = scope;
    this.writeQueue = writeQueue;
    this.reservation = reservation;
    this.addScanPoint = addScanPoint;
    this.hardState = hardState;
    sharedSegments = shared.segments();
    voteTable = shared.voteTable();
    sharedIndex = shared.index();
    epochs = shared.epochs();
    policy = new SharedFlushPolicy(sharedSegments);
    sharedSegments.attachReplica(sharedIndex, () -> scope.postCallback(this::startWriteBack));
  }

  public void addOperation(WriteOperation operation) {
    if (scope.isStopped()) {
      operation.releaseEntries();
      return;
    }
    if (operation instanceof WriteOperation.Truncate(LogTail tail)) {
      epochs.planTruncation(tail).ifPresent(unflushed::add);
    } else if (operation instanceof WriteOperation.Install) {
      epochs.recordInstallation();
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
    boolean discardsEntries = false;
    long sizeBytes = 0;
    for (WriteOperation operation : unflushed) {
      if (operation instanceof WriteOperation.Append(Entry entry)) {
        sizeBytes += entry.getSize();
        reservation.recordAppend(entry.header());
        if (entry.header().startsSegment()) {
          isBarrier = true;
          sharedIndex.setUnsealedPosition(entry.header().bytePosition());
        }
        segmentOpen = true;
      } else {
        isBarrier = true;
        discardsEntries |= operation instanceof WriteOperation.Truncate || operation instanceof WriteOperation.Install;
        segmentOpen = false;
      }
    }
    if (isBarrier) {
      reservation.resetReservation();
    }
    boolean isChosen = policy.recordFlush(sizeBytes);
    prefersSharing = sizeBytes > 0 ? isChosen : prefersSharing;
    if (isChosen && sizeBytes > 0 && !isBarrier && barrierCount == 0 && reservation.coversEntries()
        && epochs.getUsableEpoch().isPresent() && sharedSegments.hasRoom(unflushed.size(), sizeBytes)) {
      shareFlush(flush);
    } else {
      flushSegment(flush, isBarrier, discardsEntries);
    }
    unflushed.clear();
  }

  /** Reports that the log has had no entry for a while, so that its shared entries may be written back. */
  public void markIdle() {
    policy.setSharing(false);
    sharedSegments.markIdle(sharedIndex);
  }

  /** Runs after the scope has stopped and its tasks have ended. */
  @Override
  public void close() throws IOException {
    sharedIndex.detachReplica();
    unflushed.forEach(WriteOperation::releaseEntries);
    writeQueue.close();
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
    if (!voteTable.trySave(logId, previous, hardState, failure -> handleSharedVote(flush, failure))) {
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

  private void shareFlush(PendingFlush flush) {
    List<Entry> entries = new ArrayList<>(unflushed.size());
    for (WriteOperation operation : unflushed) {
      entries.add(((WriteOperation.Append) operation).entry());
    }
    EntryHeader last = entries.getLast().header();
    skippedEntry = last;
    epochs.recordSharedEntries(last.bytePosition() + last.getFrameBytes());
    if (last.bytePosition() >= nextScanPointPosition) {
      nextScanPointPosition = last.bytePosition() + SparseIndex.SHARED_INTERVAL_BYTES;
      addScanPoint.accept(last);
    }
    policy.setSharing(true);
    sharedFlushCount++;
    scope.acquireReference();
    sharedSegments.appendEntries(sharedIndex, epochs.getUsableEpoch().orElseThrow(), entries,
        failure -> handleSharedFlush(flush, entries, failure));
    if (!preparingSpace && (reservation.isExtensionDue() || reservation.pollSpareRequest())) {
      preparingSpace = true;
      startSegmentWrite(List.of(), () -> preparingSpace = false);
    }
  }

  /** Runs on the thread of the shared segments. */
  private void handleSharedFlush(PendingFlush flush, List<Entry> entries, @Nullable IOException failure) {
    if (failure != null && !(failure instanceof DiskFullException)) {
      scope.reportFailure(failure);
    }
    scope.postCallback(() -> finishSharedFlush(flush, entries, failure == null), () -> entries.forEach(Entry::release));
    scope.releaseReference();
  }

  private void finishSharedFlush(PendingFlush flush, List<Entry> entries, boolean isDurable) {
    if (!isDurable) {
      writeQueue.startWriteBack(new WriteOperation.WriteBack(Entry.retainFrames(entries), failure -> {
        if (failure == null) {
          finishSharedFlush(flush, List.of(), true);
        } else {
          scope.reportFailure(failure);
        }
      }));
      return;
    }
    if (--sharedFlushCount == 0 && barrierWaiting) {
      barrierWaiting = false;
      writeQueue.resumeWrites();
    }
    completeFlush(flush);
  }

  private void flushSegment(PendingFlush flush, boolean isBarrier, boolean discardsEntries) {
    if (isBarrier && sharedFlushCount > 0) {
      barrierWaiting = true;
      writeQueue.suspendWrites();
    }
    barrierCount += isBarrier ? 1 : 0;
    discardCount += discardsEntries ? 1 : 0;
    SharedEpochs remainingEpochs = epochs.getEpochs();
    startSegmentWrite(unflushed, () -> {
      barrierCount -= isBarrier ? 1 : 0;
      if (discardsEntries) {
        finishDiscard(remainingEpochs);
      }
      completeFlush(flush);
    });
  }

  private void finishDiscard(SharedEpochs remainingEpochs) {
    sharedIndex.applyEpochs(remainingEpochs);
    nextScanPointPosition = 0;
    if (--discardCount == 0 && writeBackWaiting) {
      startWriteBack();
    }
  }

  /** Passes {@code operations} to the write queue, with those that let later flushes be shared. */
  private void startSegmentWrite(List<WriteOperation> operations, Runnable onDurable) {
    if (skippedEntry != null) {
      writeQueue.addOperation(new WriteOperation.Skip(skippedEntry.getTailAfter()));
      skippedEntry = null;
    }
    operations.forEach(writeQueue::addOperation);
    boolean preparesSharing = prefersSharing && segmentOpen;
    if (preparesSharing && reservation.isExtensionDue()) {
      writeQueue.addOperation(reservation.planExtension());
    }
    writeQueue.flush(onDurable);
    if (preparesSharing) {
      epochs.planOpening(sharedFlushCount == 0).ifPresent(opening -> {
        writeQueue.addOperation(opening);
        writeQueue.flush(() -> {});
      });
    }
  }

  private void startWriteBack() {
    writeBackWaiting = discardCount > 0;
    if (!writeBackWaiting) {
      writeQueue.startWriteBack(
          new WriteOperation.WriteBack(sharedIndex.findWriteBack().orElseThrow().retainCurrentFrames(),
              failure -> sharedIndex.finishWriteBack(failure == null)));
    }
  }

  private void completeFlush(PendingFlush flush) {
    flush.durable = true;
    while (!pendingFlushes.isEmpty() && pendingFlushes.getFirst().durable && !scope.isStopped()) {
      pendingFlushes.removeFirst().onDurable.run();
    }
  }
}
