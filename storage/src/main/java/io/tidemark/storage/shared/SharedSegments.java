package io.tidemark.storage.shared;

import io.tidemark.core.log.Entry;
import io.tidemark.storage.fs.DiskFullException;
import io.tidemark.storage.fs.FileSystem;
import io.tidemark.storage.io.StorageContext;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the appends of many replicas durable with one write and one flush. The entries stay in these segments, and are
 * read from them, until their log deletes them or the {@link Compactor} moves them. While no segment is free, replicas
 * flush their own. See journal/decisions/180-shared-segments.md. Thread-safe.
 */
public final class SharedSegments implements Closeable {
  /** The number of private flushes in progress from which further ones are worth sharing. */
  private static final int MIN_CONCURRENT_FLUSHES = 4;
  /** After a failed write, the replicas write this fraction of a segment to their own. */
  private static final int RETRY_DIVISOR = 4;

  private final StorageContext context;
  private final SharedFlushOptions options;
  private final Map<Long, SharedLogIndex> indexesByLogId = new ConcurrentHashMap<>();
  private final Compactor compactor;
  private final SharedWriter writer;
  private final AtomicInteger privateFlushCount = new AtomicInteger();
  private final AtomicLong nodeBytes = new AtomicLong();
  private volatile long nextCheckNodeBytes;
  private volatile long retryNodeBytes;

  /** Indexes the files in {@code directory}, for the logs that {@code isStored} accepts. */
  public SharedSegments(StorageContext context, Path directory, SharedFlushOptions options, Predicate<Long> isStored)
      throws IOException {
    this.context = context;
    this.options = options;
    var pool = new SharedSegmentPool(context, directory, logId -> isStored.test(logId) ? getIndex(logId) : null);
    compactor = new Compactor(context, directory, options, pool, indexesByLogId.values());
    writer = new SharedWriter(context, pool, options.getSegmentBytes(), compactor::requestPass, this::suspendSharing);
  }

  /** Lets the segments grow beyond their reserved space, into a part of what the logs leave unused. */
  public void setUnusedSpace(LongSupplier getUnusedBytes) {
    compactor.setUnusedSpace(getUnusedBytes);
  }

  public SharedLogIndex getIndex(long logId) {
    return indexesByLogId.computeIfAbsent(logId, _ -> new SharedLogIndex(context, logId));
  }

  /** Forgets the entries of a replica whose removal is durable. */
  public void removeLog(long logId) {
    SharedLogIndex index = indexesByLogId.remove(logId);
    if (index != null) {
      index.applyEpochs(SharedEpochs.NONE);
      compactor.requestPass();
    }
  }

  /**
   * Lets the log's entries be written back, until {@link SharedLogIndex#detachReplica}.
   *
   * @param onWriteBack runs on any thread once {@link SharedLogIndex#findWriteBack} has a result, and must not block
   */
  public void attachReplica(SharedLogIndex index, Runnable onWriteBack) {
    index.attachReplica(onWriteBack);
    compactor.requestPass();
  }

  /** Reports that the log has had no entry for a while. That holds until its next shared flush. */
  public void markIdle(SharedLogIndex index) {
    if (!index.isIdle()) {
      index.setIdle(true);
      compactor.requestPass();
    }
  }

  /** Counts bytes that a replica appends by either path, and returns the total of all replicas. */
  public long addNodeBytes(long sizeBytes) {
    long totalBytes = nodeBytes.addAndGet(sizeBytes);
    if (totalBytes > nextCheckNodeBytes) {
      // Private segments also shrink the unused space.
      nextCheckNodeBytes = totalBytes + Math.max(options.getSegmentBytes(), FileSystem.MIN_FREE_BYTES);
      compactor.requestPass();
    }
    return totalBytes;
  }

  /** Counts the start of a replica's own write and flush with 1, and its end with -1. */
  public void addPrivateFlushes(int count) {
    privateFlushCount.addAndGet(count);
  }

  /** Returns whether a further flush would compete with others. */
  public boolean isDiskBusy() {
    return writer.isWriting() || privateFlushCount.get() >= MIN_CONCURRENT_FLUSHES;
  }

  /** Returns whether {@link #appendEntries} is likely to find room for entries of this number and size. */
  public boolean hasRoom(int entryCount, long sizeBytes) {
    return nodeBytes.get() >= retryNodeBytes && SharedSegment.HEADER_BYTES
        + (long) entryCount * SharedSegment.RECORD_PREFIX_BYTES + sizeBytes <= options.getSegmentBytes();
  }

  /**
   * Starts to make consecutive entries durable. The caller retains them until {@code onDone}.
   *
   * @param epoch an epoch that is durably open
   * @param onDone called on any thread with null once they are durable, or else with the failure. After a
   *        {@link DiskFullException}, the replica can still write them to its own segment
   */
  public void appendEntries(SharedLogIndex index, int epoch, List<Entry> entries,
      Consumer<@Nullable IOException> onDone) {
    if (index.isIdle()) {
      index.setIdle(false);
    }
    writer.addRequest(new SharedWriter.Request(index, epoch, entries, onDone));
  }

  /** The caller closes the replicas first. */
  @Override
  public void close() throws IOException {
    compactor.close();
    writer.closeFile();
  }

  SharedFlushOptions getOptions() {
    return options;
  }

  private void suspendSharing() {
    retryNodeBytes = nodeBytes.get() + options.getSegmentBytes() / RETRY_DIVISOR;
    compactor.requestPass();
  }
}
