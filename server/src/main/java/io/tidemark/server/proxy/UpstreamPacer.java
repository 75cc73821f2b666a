package io.tidemark.server.proxy;

import io.tidemark.server.read.ReaderPositions;
import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;

/**
 * Withholds upstream credit while more records would push those of the readers out of the cache. The records wait at
 * the peers instead. A reader that misses the cache costs the replicas a copy of the stream, which they can afford for
 * only a few proxies at a time. See journal/decisions/161-slow-hosts.md.
 */
final class UpstreamPacer {
  /**
   * The lag that may be added by the slowest reader that advances, or by paused readers that no other is ahead of.
   * Peers keep a log of 150 MB/s for longer.
   */
  private static final long MAX_ADDED_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1_800);
  /** The lag that the fastest reader may cause while it advances. A new reader at the end of the log waits for it. */
  private static final long MAX_FASTEST_LAG_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Chunk(long endOffset, int sizeBytes, long appendNanos) {}

  /** The log grew to {@code endOffset} after {@code startNanos}. */
  private record Growth(long endOffset, long startNanos) {}

  private final EventLoop loop;
  private final long maxUnreadBytes;
  private final LongFunction<ReaderPositions.Summary> summarizeReaders;
  private final IntConsumer returnCredit;
  private final Deque<Chunk> heldChunks = new ArrayDeque<>();
  /** Covers the offsets that are yet to be received. */
  private final Deque<Growth> growths = new ArrayDeque<>();
  /** The newest chunks, whose credit is returned although no reader may have been sent them. */
  private final Deque<Chunk> creditedChunks = new ArrayDeque<>();
  private long creditedBytes;
  /** The start of {@link #creditedChunks}. Its readers still count if a lack of memory has shrunk the cache. */
  private long minAwaitedOffset = Long.MAX_VALUE;
  private long lastGrowthNanos;
  /** The lag that the readers have not caused. */
  private long baseLagNanos;
  private long lastHoldNanos;
  private boolean isAheadOfGroup;
  private long groupLagNanos;
  private boolean pollScheduled;

  /**
   * @param maxUnreadBytes how far the credit may be ahead of the readers
   * @param summarizeReaders covers the readers of the cache, and any others from the given offset on
   */
  UpstreamPacer(EventLoop loop, long maxUnreadBytes, LongFunction<ReaderPositions.Summary> summarizeReaders,
      IntConsumer returnCredit) {
    this.loop = loop;
    this.maxUnreadBytes = maxUnreadBytes;
    this.summarizeReaders = summarizeReaders;
    this.returnCredit = returnCredit;
    lastGrowthNanos = loop.getNanoTime();
    lastHoldNanos = lastGrowthNanos;
  }

  /** {@code logEndOffset} is the highest offset that the log is known to have reached. */
  void addChunk(long endOffset, int sizeBytes, long logEndOffset) {
    long nowNanos = loop.getNanoTime();
    growths.add(new Growth(Math.max(endOffset, logEndOffset), lastGrowthNanos));
    lastGrowthNanos = nowNanos;
    while (growths.element().endOffset() < endOffset
        || growths.size() > 1 && nowNanos - growths.element().startNanos() > 2 * MAX_FASTEST_LAG_NANOS) {
      growths.remove();
    }
    heldChunks.add(new Chunk(endOffset, sizeBytes, growths.element().startNanos()));
    releaseChunks();
  }

  /** Passes the results of {@link PeerLags}. While many proxies are late, the readers may add that lag too. */
  void setGroupState(boolean isAhead, long lagNanos) {
    isAheadOfGroup = isAhead;
    groupLagNanos = lagNanos;
  }

  private void releaseChunks() {
    ReaderPositions.Summary readers = summarizeReaders.apply(minAwaitedOffset);
    long nowNanos = loop.getNanoTime();
    while (!heldChunks.isEmpty()) {
      long lagNanos = nowNanos - heldChunks.element().appendNanos();
      baseLagNanos = nowNanos - lastHoldNanos > MAX_ADDED_LAG_NANOS ? lagNanos : Math.min(baseLagNanos, lagNanos);
      boolean isTolerable = lagNanos - baseLagNanos < MAX_ADDED_LAG_NANOS + groupLagNanos;
      boolean waitsForFastest = isTolerable || readers.isMaxActive() && lagNanos < MAX_FASTEST_LAG_NANOS;
      long readOffset = Math.min(isTolerable ? readers.minActiveOffset() : Long.MAX_VALUE,
          waitsForFastest ? readers.maxOffset() : Long.MAX_VALUE);
      if (isAheadOfGroup || !returnCreditIfRead(readOffset, nowNanos)) {
        lastHoldNanos = nowNanos;
        schedulePoll();
        return;
      }
    }
  }

  private boolean returnCreditIfRead(long readOffset, long nowNanos) {
    while (!creditedChunks.isEmpty() && (creditedBytes >= maxUnreadBytes
        ? creditedChunks.element().endOffset() <= readOffset
        : nowNanos - creditedChunks.element().appendNanos() > MAX_FASTEST_LAG_NANOS)) {
      Chunk oldest = creditedChunks.remove();
      creditedBytes -= oldest.sizeBytes();
      minAwaitedOffset = oldest.endOffset();
    }
    if (creditedBytes >= maxUnreadBytes) {
      return false;
    }
    Chunk chunk = heldChunks.remove();
    creditedChunks.add(chunk);
    creditedBytes += chunk.sizeBytes();
    returnCredit.accept(chunk.sizeBytes());
    return true;
  }

  private void schedulePoll() {
    if (!pollScheduled) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, () -> {
        pollScheduled = false;
        releaseChunks();
      });
    }
  }
}
