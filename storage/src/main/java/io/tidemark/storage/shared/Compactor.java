package io.tidemark.storage.shared;

import io.netty.buffer.ByteBuf;
import io.tidemark.storage.io.StorageContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the oldest shared segments by writing their live entries back to their logs. It runs only when a limit is near
 * or those logs are idle, because most entries of busy logs are deleted before then. Thread-safe.
 */
final class Compactor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compactor.class);
  /** Segments that are compacted together cost each log one flush, and are held in memory meanwhile. */
  private static final int MAX_BATCH_SEGMENT_COUNT = 4;
  /** No append waits for a write-back, but each one in the disk's queue delays the flushes for which appends wait. */
  private static final int MAX_CONCURRENT_WRITE_BACKS = 4;
  private static final int MIN_HEADROOM_SEGMENT_COUNT = 4;
  private static final int HEADROOM_DIVISOR = 16;

  private final StorageContext context;
  private final Path directory;
  private final SharedFlushOptions options;
  private final SharedSegmentPool pool;
  private final Collection<SharedLogIndex> indexes;
  /** Held while a pass uses the files, so that none does after {@link #close}. */
  private final Object passLock = new Object();
  private final Deque<Map.Entry<SharedLogIndex, WriteBack>> waitingWriteBacks = new ArrayDeque<>();
  private volatile LongSupplier getUnusedBytes = () -> 0;
  /** Whether a pass is queued or running. It lasts until its write-backs have finished. */
  private boolean running;
  private boolean passRequested;
  private int runningWriteBackCount;
  private boolean closed;

  /** {@code indexes} is a thread-safe view of those of all logs. */
  Compactor(StorageContext context, Path directory, SharedFlushOptions options, SharedSegmentPool pool,
      Collection<SharedLogIndex> indexes) {
    this.context = context;
    this.directory = directory;
    this.options = options;
    this.pool = pool;
    this.indexes = indexes;
  }

  void setUnusedSpace(LongSupplier supplier) {
    getUnusedBytes = supplier;
  }

  /** Checks the limits on a maintenance thread, soon or after the running pass. */
  void requestPass() {
    if (pool.getFileCount() > 0) {
      queuePass();
    }
  }

  void close() {
    synchronized (passLock) {
      closed = true;
    }
  }

  private synchronized void queuePass() {
    passRequested = running;
    if (!running) {
      running = true;
      context.maintenanceExecutor().execute(this::runPass);
    }
  }

  private void runPass() {
    Map<SharedLogIndex, WriteBack> writeBacks = new LinkedHashMap<>();
    try {
      synchronized (passLock) {
        for (SharedSegment segment : closed ? List.<SharedSegment>of() : enforceLimits()) {
          copyLiveEntries(segment, writeBacks);
        }
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      LOGGER.warn("Cannot compact the shared segments in {}: {}", directory, e.toString());
    }
    synchronized (this) {
      waitingWriteBacks.addAll(writeBacks.entrySet());
    }
    startWriteBacks();
  }

  /** Updates the number of files, and returns the segments to compact. */
  private List<SharedSegment> enforceLimits() throws IOException {
    long ownBytes = pool.getFileCount() * options.getSegmentBytes();
    int maxCount = options.computeMaxSegmentCount(
        Math.min(getUnusedBytes.getAsLong(), context.fileSystem().getFreeBytes(directory) + ownBytes));
    pool.setMaxSegmentCount(maxCount);
    pool.deleteSurplusFiles();
    List<SharedSegment> segments = pool.listLiveSegments();
    boolean isLimitNear =
        segments.size() + Math.max(MIN_HEADROOM_SEGMENT_COUNT, maxCount / HEADROOM_DIVISOR) >= maxCount
            || segments.stream().mapToLong(SharedSegment::getEntryCount).sum() > options.getMaxEntryCount()
            || indexes.stream().mapToLong(SharedLogIndex::countUnsealedEntries).sum() > options
                .getMaxUnsealedEntryCount();
    // A closed replica keeps its segments, but must not keep later ones.
    return segments.stream().filter(segment -> !listMovableRuns(segment).isEmpty()).limit(MAX_BATCH_SEGMENT_COUNT)
        .takeWhile(segment -> isLimitNear || isMostlyIdle(segment)).toList();
  }

  /** An idle log is not cut, so its entries would stay where they are slow to read. */
  private static boolean isMostlyIdle(SharedSegment segment) {
    return listMovableRuns(segment).stream()
        .mapToLong(run -> (run.owner.isIdle() ? 1L : -1L) * run.owner.getLiveExtents(run).count()).sum() >= 0;
  }

  private static List<Run> listMovableRuns(SharedSegment segment) {
    return segment.runs.stream().filter(run -> run.owner.isAttached() && run.owner.getLiveExtents(run).count() > 0)
        .toList();
  }

  private void copyLiveEntries(SharedSegment segment, Map<SharedLogIndex, WriteBack> writeBacks) throws IOException {
    List<Run> runs = listMovableRuns(segment);
    List<Extents> extents = runs.stream().map(run -> run.owner.getLiveExtents(run)).toList();
    List<ByteBuf> frames = runs.isEmpty() ? List.of() : SharedSegmentReader.copyFrames(context, extents);
    for (int runNumber = 0; runNumber < runs.size(); runNumber++) {
      writeBacks.computeIfAbsent(runs.get(runNumber).owner, _ -> new WriteBack(this::finishWriteBack))
          .addCopy(runs.get(runNumber), extents.get(runNumber).count(), frames.get(runNumber));
    }
  }

  /** Only progress causes another pass, so that a write-back which keeps failing is not repeated at once. */
  private synchronized void finishWriteBack(boolean isDurable) {
    runningWriteBackCount--;
    passRequested |= isDurable;
    startWriteBacks();
  }

  private synchronized void startWriteBacks() {
    while (!waitingWriteBacks.isEmpty() && runningWriteBackCount < MAX_CONCURRENT_WRITE_BACKS) {
      Map.Entry<SharedLogIndex, WriteBack> next = waitingWriteBacks.remove();
      if (next.getKey().tryStartWriteBack(next.getValue())) {
        runningWriteBackCount++;
      } else {
        next.getValue().releaseFrames();
      }
    }
    if (runningWriteBackCount == 0) {
      running = false;
      if (passRequested) {
        queuePass();
      }
    }
  }
}
