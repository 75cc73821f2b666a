package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSubscription;
import io.tidemark.client.internal.SubscriptionListener;
import io.tidemark.client.internal.SubscriptionSpec;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.read.RecordChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A window of records older than a proxy's cache, which moves with the readers that are inside it. It waits for the
 * slowest of them until that has cost the fastest its <em>wait budget</em>.
 */
final class BacklogCursor implements SubscriptionListener {
  /** The cursor holds up to 1.5 windows, and its stripes two more. */
  static final int LARGE_WINDOW_BYTES = 8 << 20;
  static final int SMALL_WINDOW_BYTES = 1 << 20;
  /** A cursor holds two messages, so it counts as one more cursor for each multiple of this size. */
  static final int LARGE_CHUNK_BYTES = 5 << 18;

  private static final long MAX_WAIT_BUDGET_NANOS = TimeUnit.SECONDS.toNanos(4);
  /** Waiting for another cursor never spends this part, which covers the jitter of the readers. */
  private static final long RESERVED_WAIT_BUDGET_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** What a cursor needs of the log that it reads. */
  interface Log {
    Response.LogLocation getLocation();

    /** Returns the end of the proxy's new records. */
    long getReceivedOffset();

    long getReceivedLeaderEpochId();

    /** Returns the lowest offset from {@code minOffset} on of a reader that advances, or {@link Long#MAX_VALUE}. */
    long findMinActiveOffset(long minOffset);
  }

  final Log log;
  private final AsyncClient client;
  private final Consumer<BacklogCursor> onChunkAdded;
  /** The chunks whose credit has been returned. They precede {@link #heldChunks}. */
  private final Deque<RecordChunk> creditedChunks = new ArrayDeque<>();
  private final Deque<RecordChunk> heldChunks = new ArrayDeque<>();
  /** The readers of {@link #endOffset}. */
  private final List<Consumer<Boolean>> waiters = new ArrayList<>();
  private @Nullable AsyncSubscription subscription;
  /** Why no replica supplies {@link #endOffset}, if the readers must be told. The cursor is then closed. */
  private Optional<Failure> failure = Optional.empty();
  /** The replicas that have reported an unavailable archive since the last records. */
  private int archiveFailureCount;
  private int windowBytes;
  private long creditedBytes;
  private long heldBytes;
  private long endOffset;
  private long leaderEpochId;
  /** The highest offset that a reader has asked for, and the end of what it was given. */
  private long requestedOffset;
  private long suppliedOffset;
  private long lastUseNanos;
  /** Since the subscription opened. */
  private long receivedBytes;
  private double bytesPerRecord;
  private int lastChunkBytes;
  private long waitBudgetNanos = MAX_WAIT_BUDGET_NANOS;
  private long sampleNanos;
  private long sampleEndOffset;
  private long sampleLogOffset;
  private double recordsPerNano;
  private double logRecordsPerNano;
  /** The recent part of the time in which readers waited for the source. */
  private double starvedFraction;

  BacklogCursor(AsyncClient client, Log log, long offset, Consumer<BacklogCursor> onChunkAdded) {
    this.client = client;
    this.log = log;
    this.onChunkAdded = onChunkAdded;
    endOffset = offset;
    sampleEndOffset = offset;
    sampleLogOffset = log.getReceivedOffset();
    sampleNanos = client.getEventLoop().getNanoTime();
    lastUseNanos = sampleNanos;
  }

  long getEndOffset() {
    return endOffset;
  }

  boolean containsOffset(long offset) {
    return offset >= getFirstOffset() && offset < endOffset;
  }

  Optional<Failure> findFailure() {
    return failure;
  }

  boolean isOpen() {
    return subscription != null;
  }

  boolean isLarge() {
    return isOpen() && windowBytes == LARGE_WINDOW_BYTES;
  }

  /** Returns whether its readers are sequential, and limited by a small window. */
  boolean needsLargeWindow() {
    return isOpen() && !isLarge() && receivedBytes >= 4L * SMALL_WINDOW_BYTES && starvedFraction > 0.25
        && lastChunkBytes < LARGE_CHUNK_BYTES;
  }

  /** Returns the size of the latest message. A batch is sent whole, so that can exceed any window. */
  int getLastChunkBytes() {
    return lastChunkBytes;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  /** Returns the time since records were read, or arrived for a waiting reader. */
  long getIdleNanos() {
    return client.getEventLoop().getNanoTime() - lastUseNanos;
  }

  double getBytesPerNano() {
    return recordsPerNano * bytesPerRecord;
  }

  /** Returns whether the cursor has received enough since it opened to make way for another, and lose nothing. */
  boolean hasFinishedTurn() {
    return hasWaiters() && !isLarge() && receivedBytes >= 8L * SMALL_WINDOW_BYTES;
  }

  /** Returns whether {@code follower} is behind and worth waiting for, so that one cursor serves all readers. */
  boolean shouldWaitFor(BacklogCursor follower) {
    // The margin keeps a cursor from closing and opening with every change of the follower's speed.
    double reachableRecordCount =
        (isOpen() ? 0.75 : 1.5) * follower.recordsPerNano * (double) (waitBudgetNanos - RESERVED_WAIT_BUDGET_NANOS);
    long distance = endOffset - follower.endOffset;
    return follower.log.equals(log) && follower.isOpen() && distance > 0 && distance <= reachableRecordCount
        && 2 * follower.recordsPerNano >= recordsPerNano;
  }

  /** Calls back in a later task: with true if the reader should ask again, and with false if it cannot be served. */
  void addWaiter(Consumer<Boolean> onDone) {
    if (waiters.isEmpty()) {
      lastUseNanos = client.getEventLoop().getNanoTime();
    }
    waiters.add(onDone);
    requestedOffset = endOffset;
    suppliedOffset = endOffset;
    returnCredit();
  }

  /** Returns retained chunks, the first of which holds {@code offset}. The cursor must contain that offset. */
  List<RecordChunk> readChunks(long offset, int maxBytes) {
    List<RecordChunk> chunks = RecordChunk.retainPrefix(Stream.concat(creditedChunks.stream(), heldChunks.stream())
        .dropWhile(chunk -> chunk.endOffset() <= offset).toList(), maxBytes);
    lastUseNanos = client.getEventLoop().getNanoTime();
    requestedOffset = Math.max(requestedOffset, offset);
    suppliedOffset = Math.max(suppliedOffset, chunks.getLast().endOffset());
    returnCredit();
    return chunks;
  }

  /** Subscribes at the end offset, in place of any earlier subscription. */
  void openSubscription(int newWindowBytes) {
    if (subscription != null) {
      subscription.close();
    }
    while (!heldChunks.isEmpty()) {
      creditChunk();
    }
    windowBytes = newWindowBytes;
    receivedBytes = 0;
    subscription = client.subscribe(log.getLocation(),
        SubscriptionSpec.followFrom(endOffset).withLeaderEpochId(log.getReceivedLeaderEpochId()), this);
  }

  /** Ends the subscription and releases the records. The waiters stay. */
  void closeSubscription() {
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
    Stream.concat(creditedChunks.stream(), heldChunks.stream()).forEach(chunk -> chunk.batches().release());
    creditedChunks.clear();
    heldChunks.clear();
    creditedBytes = 0;
    heldBytes = 0;
  }

  void notifyWaiters(boolean canRetry) {
    List<Consumer<Boolean>> notified = List.copyOf(waiters);
    waiters.clear();
    if (!notified.isEmpty()) {
      client.getEventLoop().execute(() -> notified.forEach(waiter -> waiter.accept(canRetry)));
    }
  }

  /** Measures the time since the previous call, and gives up on the slowest reader if the wait budget is spent. */
  void takeSample(long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - sampleNanos);
    double weight = Math.min(1, elapsedNanos / AVERAGING_NANOS);
    returnCredit();
    boolean isHeld = hasWaiters() && (!isOpen() || heldBytes > windowBytes / 2);
    if (isOpen()) {
      recordsPerNano += weight * ((double) (endOffset - sampleEndOffset) / elapsedNanos - recordsPerNano);
      starvedFraction += weight * ((hasWaiters() && !isHeld ? 1 : 0) - starvedFraction);
    }
    logRecordsPerNano +=
        weight * ((double) (log.getReceivedOffset() - sampleLogOffset) / elapsedNanos - logRecordsPerNano);
    sampleNanos = nowNanos;
    sampleEndOffset = endOffset;
    sampleLogOffset = log.getReceivedOffset();
    // Readers thus stay together if the fastest gets half of its own speed, and gains on the end of the log.
    long earnedNanos = isHeld ? -elapsedNanos : recordsPerNano > logRecordsPerNano ? elapsedNanos : 0;
    waitBudgetNanos = Math.clamp(waitBudgetNanos + earnedNanos, 0, MAX_WAIT_BUDGET_NANOS);
    if (waitBudgetNanos == 0 && !creditedChunks.isEmpty()) {
      evictChunk();
      waitBudgetNanos = RESERVED_WAIT_BUDGET_NANOS / 4;
      returnCredit();
    }
  }

  @Override
  public int getMaxWindowBytes() {
    return windowBytes;
  }

  @Override
  public boolean allowsStripes() {
    return windowBytes == LARGE_WINDOW_BYTES;
  }

  @Override
  public void onHistory(long id) {
    leaderEpochId = id;
  }

  @Override
  public void onRecords(ByteBuf batches, long fromOffset, long toOffset, long visibleOffset) {
    heldChunks.add(new RecordChunk(fromOffset, toOffset, leaderEpochId, OwnedBuffers.retainOrCopy(batches)));
    heldBytes += batches.readableBytes();
    receivedBytes += batches.readableBytes();
    lastChunkBytes = batches.readableBytes();
    bytesPerRecord = (double) batches.readableBytes() / (toOffset - fromOffset);
    endOffset = toOffset;
    archiveFailureCount = 0;
    if (hasWaiters()) {
      lastUseNanos = client.getEventLoop().getNanoTime();
    }
    notifyWaiters(true);
    onChunkAdded.accept(this);
  }

  @Override
  public void onSourceFailure(Failure cause) {
    if (cause.waitsForArchive() && ++archiveFailureCount >= log.getLocation().replicas().size()) {
      reportFailure(cause);
    }
  }

  @Override
  public void onFailure(TidemarkException exception) {
    // A conclusive BELOW_FLOOR concerns missing records above the floor, of which the proxy knows nothing.
    if (exception.getCode() == ErrorCode.CORRUPT_DATA
        || exception.getCode() == ErrorCode.BELOW_FLOOR && exception.getFailure().conclusive()) {
      reportFailure(exception.getFailure());
    } else {
      closeSubscription();
      notifyWaiters(false);
    }
  }

  private void reportFailure(Failure cause) {
    failure = Optional.of(cause);
    lastUseNanos = client.getEventLoop().getNanoTime();
    closeSubscription();
    notifyWaiters(true);
  }

  private long getFirstOffset() {
    RecordChunk first = creditedChunks.isEmpty() ? heldChunks.peek() : creditedChunks.peek();
    return first == null ? endOffset : first.firstOffset();
  }

  /** Returns the credit of the chunks that have been read, as far as older chunks that no reader needs make room. */
  private void returnCredit() {
    long neededOffset = Math.min(requestedOffset, log.findMinActiveOffset(getFirstOffset()));
    while (subscription != null && !heldChunks.isEmpty() && heldChunks.element().endOffset() <= suppliedOffset) {
      if (creditedBytes < windowBytes / 2) {
        subscription.returnCredit(creditChunk());
      } else if (creditedChunks.element().endOffset() <= neededOffset) {
        evictChunk();
      } else {
        return;
      }
    }
  }

  private int creditChunk() {
    RecordChunk chunk = heldChunks.remove();
    int sizeBytes = chunk.batches().readableBytes();
    creditedChunks.add(chunk);
    heldBytes -= sizeBytes;
    creditedBytes += sizeBytes;
    return sizeBytes;
  }

  private void evictChunk() {
    RecordChunk chunk = creditedChunks.remove();
    creditedBytes -= chunk.batches().readableBytes();
    chunk.batches().release();
  }
}
