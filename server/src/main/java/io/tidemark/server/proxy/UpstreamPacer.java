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
 * instead, for at most {@link #MAX_LAG_NANOS}. See journal/decisions/161-slow-hosts.md.
 */
final class UpstreamPacer {
  /** Below the time for which peers and replicas cache a log of 150 MB/s. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Chunk(long endOffset, int sizeBytes, long deadlineNanos) {}

  /** The log grew to {@code endOffset} after {@code startNanos}. */
  private record Growth(long endOffset, long startNanos) {}

  private final EventLoop loop;
  private final LongSupplier getMaxReaderOffset;
  private final IntConsumer returnCredit;
  private final Deque<Chunk> heldChunks = new ArrayDeque<>();
  /** Covers the offsets that are yet to be received. */
  private final Deque<Growth> growths = new ArrayDeque<>();
  private long lastGrowthNanos;
  private boolean pollScheduled;

  UpstreamPacer(EventLoop loop, LongSupplier getMaxReaderOffset, IntConsumer returnCredit) {
    this.loop = loop;
    this.getMaxReaderOffset = getMaxReaderOffset;
    this.returnCredit = returnCredit;
    lastGrowthNanos = loop.getNanoTime();
  }

  /** {@code logEndOffset} is the highest offset that the log is known to have reached. */
  void addChunk(long endOffset, int sizeBytes, long logEndOffset) {
    long nowNanos = loop.getNanoTime();
    growths.add(new Growth(Math.max(endOffset, logEndOffset), lastGrowthNanos));
    lastGrowthNanos = nowNanos;
    while (growths.element().endOffset() < endOffset
        || growths.size() > 1 && nowNanos - growths.element().startNanos() > 10 * MAX_LAG_NANOS) {
      growths.remove();
    }
    heldChunks.add(new Chunk(endOffset, sizeBytes, growths.element().startNanos() + MAX_LAG_NANOS));
    releaseChunks();
  }

  private void releaseChunks() {
    long readerOffset = getMaxReaderOffset.getAsLong();
    long nowNanos = loop.getNanoTime();
    while (!heldChunks.isEmpty()
        && (heldChunks.element().endOffset() <= readerOffset || nowNanos - heldChunks.element().deadlineNanos() >= 0)) {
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
