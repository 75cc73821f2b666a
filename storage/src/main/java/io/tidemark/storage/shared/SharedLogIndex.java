package io.tidemark.storage.shared;

import io.netty.buffer.ByteBuf;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds one log's entries in the shared segments. Their space in the log's own segments is reserved, but holds no
 * frames until they are <em>written back</em>. It outlives the runs of the replica. Thread-safe.
 */
public final class SharedLogIndex {
  private final StorageContext context;
  private final long logId;
  /** The runs with live entries, by ascending byte position once {@link #applyEpochs} has been called. */
  private final List<Run> runs = new ArrayList<>();
  /** By epoch, the end of the last record that a restart could find, apart from those in {@code runs}. */
  private final Map<Integer, Long> releasedEndPositions = new HashMap<>();
  private SharedEpochs appliedEpochs = SharedEpochs.NONE;
  private @Nullable Runnable onWriteBack;
  private @Nullable WriteBack writeBack;
  private volatile long unsealedPosition;
  private volatile boolean idle;

  public SharedLogIndex(StorageContext context, long logId) {
    this.context = context;
    this.logId = logId;
  }

  /** Returns a reader of the entries that are indexed now. The caller closes it. */
  public synchronized SharedEntryCursor openCursor() {
    return new SharedEntryCursor(context, listExtents());
  }

  /** Forgets the entries that {@code epochs}, which are durable, do not include. */
  public synchronized void applyEpochs(SharedEpochs epochs) {
    appliedEpochs = epochs;
    runs.removeIf(run -> releaseFrom(run, epochs.getEndPosition(run.epoch)));
    releasedEndPositions.keySet().retainAll(epochs.endPositionsById().keySet());
  }

  /** Returns the argument of the last {@link #applyEpochs}. */
  public synchronized SharedEpochs getEpochs() {
    return appliedEpochs;
  }

  /** Forgets entries before {@code bytePosition}, whose deletion is durable. */
  public synchronized void releaseBefore(long bytePosition) {
    runs.removeIf(run -> run.getEndPosition() <= bytePosition && releaseFrom(run, 0));
  }

  /**
   * Forgets each record that has the byte position of one of the {@code committed} entries but another header, and the
   * rest of its run. Such records were truncated, and an outdated file of epochs has made them valid again. Blocks.
   */
  public void releaseConflictingRecords(List<Entry> committed) throws IOException {
    try (SharedEntryCursor cursor = openCursor()) {
      for (Entry entry : committed) {
        Entry stored = cursor.seekEntry(entry.header().bytePosition()) ? cursor.readEntry() : null;
        if (stored != null && !stored.header().equals(entry.header())) {
          releaseRunFrom(cursor.getRun(), entry.header().bytePosition());
        }
      }
    }
  }

  /** Returns the end of the last record that a restart with {@code epochs} could find, live or not, or 0. */
  public synchronized long findLoggedEndPosition(SharedEpochs epochs) {
    long position = 0;
    for (Map.Entry<Integer, Long> released : releasedEndPositions.entrySet()) {
      position = Math.max(position, Math.min(released.getValue(), epochs.getEndPosition(released.getKey())));
    }
    for (Run run : runs) {
      position = Math.max(position, Math.min(run.getEndPosition(), epochs.getEndPosition(run.epoch)));
    }
    return position;
  }

  /** Tells where the log's last segment starts. A restart reads the entries from there on. */
  public void setUnsealedPosition(long bytePosition) {
    unsealedPosition = bytePosition;
  }

  /** Returns the write-back that the replica has been told of and has not finished. */
  public synchronized Optional<WriteBack> findWriteBack() {
    return Optional.ofNullable(writeBack);
  }

  /** Ends the current write-back, if there is one. With {@code isDurable}, its entries are forgotten. */
  public void finishWriteBack(boolean isDurable) {
    takeWriteBack(isDurable).ifPresent(finished -> finished.finish(isDurable));
  }

  /** Ends the current write-back and refuses further ones, because the replica is closed. */
  public void detachReplica() {
    attachReplica(null);
    finishWriteBack(false);
  }

  /** Passes the live entries of each run to {@code consumer}, and omits damaged ones. Blocks. */
  public void readAllEntries(EntriesConsumer consumer) throws IOException {
    readRuns(listExtents(), consumer);
  }

  /** Like {@link #readAllEntries}, for one epoch. */
  public void readEntries(int epoch, EntriesConsumer consumer) throws IOException {
    readRuns(listExtents().stream().filter(extents -> extents.epoch() == epoch).toList(), consumer);
  }

  /** Takes entries that are valid until it returns, unless it retains them. */
  public interface EntriesConsumer {
    void acceptEntries(List<Entry> entries) throws IOException;
  }

  long getLogId() {
    return logId;
  }

  boolean isIdle() {
    return idle;
  }

  void setIdle(boolean isIdle) {
    idle = isIdle;
  }

  synchronized void attachReplica(@Nullable Runnable listener) {
    onWriteBack = listener;
  }

  synchronized boolean isAttached() {
    return onWriteBack != null;
  }

  /** Tells the replica of the write-back, unless it is closed. */
  synchronized boolean tryStartWriteBack(WriteBack next) {
    if (onWriteBack == null) {
      return false;
    }
    writeBack = next;
    onWriteBack.run();
    return true;
  }

  /** Indexes a record that is durable. */
  synchronized void addEntry(SharedSegment segment, int epoch, EntryHeader header, int filePosition) {
    if (runs.isEmpty() || !runs.getLast().tryAddEntry(segment, epoch, header, filePosition)) {
      addRun(segment, epoch, header.bytePosition(), new int[]{0, filePosition, header.getFrameBytes()});
    }
  }

  synchronized void addRun(SharedSegment segment, int epoch, long firstPosition, int[] values) {
    runs.add(new Run(this, segment, epoch, firstPosition, values));
  }

  /** Records that a restart may find records up to {@code endPosition} that are not indexed. */
  synchronized void recordUnindexedEnd(int epoch, long endPosition) {
    releasedEndPositions.merge(epoch, endPosition, Math::max);
  }

  synchronized Extents getLiveExtents(Run run) {
    return run.getLiveExtents();
  }

  synchronized Extents getAllExtents(Run run) {
    return run.getAllExtents();
  }

  synchronized Set<Integer> listUsedEpochs() {
    return runs.stream().map(run -> run.epoch).collect(Collectors.toSet());
  }

  synchronized long countUnsealedEntries() {
    long count = 0;
    for (int runNumber = runs.size() - 1; runNumber >= 0
        && runs.get(runNumber).getEndPosition() > unsealedPosition; runNumber--) {
      Run run = runs.get(runNumber);
      count += run.getLiveCount()
          - (run.firstPosition >= unsealedPosition ? 0 : run.getLiveExtents().countEntriesBefore(unsealedPosition));
    }
    return count;
  }

  private synchronized List<Extents> listExtents() {
    return runs.stream().map(Run::getLiveExtents).toList();
  }

  private synchronized Optional<WriteBack> takeWriteBack(boolean isDurable) {
    Optional<WriteBack> taken = findWriteBack();
    writeBack = null;
    if (isDurable && taken.isPresent()) {
      runs.removeIf(run -> taken.get().containsRun(run) && releaseFrom(run, 0));
    }
    return taken;
  }

  private synchronized void releaseRunFrom(Extents extents, long bytePosition) {
    runs.removeIf(run -> run.segment.equals(extents.segment()) && run.epoch == extents.epoch()
        && run.firstPosition == extents.firstPosition() && releaseFrom(run, bytePosition));
  }

  private boolean releaseFrom(Run run, long bytePosition) {
    boolean isEmpty = run.releaseFrom(bytePosition);
    if (isEmpty) {
      recordUnindexedEnd(run.epoch, run.getEndPosition());
    }
    return isEmpty;
  }

  private void readRuns(List<Extents> selected, EntriesConsumer consumer) throws IOException {
    for (Extents extents : selected) {
      ByteBuf frames = SharedSegmentReader.copyFrames(context, List.of(extents)).getFirst();
      try {
        consumer.acceptEntries(Entry.readAll(frames));
      } finally {
        frames.release();
      }
    }
  }
}
