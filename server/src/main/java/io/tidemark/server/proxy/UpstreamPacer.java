package io.tidemark.server.proxy;

import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * Returns the upstream credit of a chunk once the fastest reader has been sent it. A proxy that catches up faster than
 * its readers would push their records out of its cache, and have to fetch them again. The records wait at the peers
 * instead. See journal/decisions/161-slow-hosts.md.
 */
final class UpstreamPacer {
  /** The lag that paused readers may cause. Peers and replicas cache a log of 150 MB/s for longer. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  /** The lag that readers may cause while they advance. A new reader at the end of the log waits for it. */
  private static final long MAX_ACTIVE_LAG_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long ACTIVITY_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Chunk(long endOffset, int sizeBytes, long appendNanos) {}

  /** The log grew to {@code endOffset} after {@code startNanos}. */
  private record Growth(long endOffset, long startNanos) {}

  private final EventLoop loop;
  private final LongSupplier getMaxReaderOffset;
  private final IntConsumer returnCredit;
  private final Deque<Chunk> heldChunks = new ArrayDeque<>();
  /** Covers the offsets that are yet to be received. */
  private final Deque<Growth> growths = new ArrayDeque<>();
  private long lastGrowthNanos;
  private long lastReaderOffset;
  private long lastReadNanos;
  private boolean pollScheduled;

  UpstreamPacer(EventLoop loop, LongSupplier getMaxReaderOffset, IntConsumer returnCredit) {
    this.loop = loop;
    this.getMaxReaderOffset = getMaxReaderOffset;
    this.returnCredit = returnCredit;
    lastGrowthNanos = loop.getNanoTime();
    lastReadNanos = lastGrowthNanos;
  }

  /** {@code logEndOffset} is the highest offset that the log is known to have reached. */
  void addChunk(long endOffset, int sizeBytes, long logEndOffset) {
    long nowNanos = loop.getNanoTime();
    growths.add(new Growth(Math.max(endOffset, logEndOffset), lastGrowthNanos));
    lastGrowthNanos = nowNanos;
    while (growths.element().endOffset() < endOffset
        || growths.size() > 1 && nowNanos - growths.element().startNanos() > 2 * MAX_ACTIVE_LAG_NANOS) {
      growths.remove();
    }
    heldChunks.add(new Chunk(endOffset, sizeBytes, growths.element().startNanos()));
    releaseChunks();
  }

  private void releaseChunks() {
    long readerOffset = getMaxReaderOffset.getAsLong();
    long nowNanos = loop.getNanoTime();
    if (readerOffset != lastReaderOffset) {
      lastReaderOffset = readerOffset;
      lastReadNanos = nowNanos;
    }
    long maxLagNanos = nowNanos - lastReadNanos < ACTIVITY_TIMEOUT_NANOS ? MAX_ACTIVE_LAG_NANOS : MAX_LAG_NANOS;
    while (!heldChunks.isEmpty()
        && (heldChunks.element().endOffset() <= readerOffset
            || nowNanos - heldChunks.element().appendNanos() >= maxLagNanos)) {
      returnCredit.accept(heldChunks.remove().sizeBytes());
    }
    if (!heldChunks.isEmpty() && !pollScheduled) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, () -> {
        pollScheduled = false;
        releaseChunks();
      });
    }
  }
}
