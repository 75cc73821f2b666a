package io.tidemark.server.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Measures how fast a replica's applied log has grown in the last few seconds. */
public final class AppendRateMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_APPLY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final class Sample {
    final long nanoTime;
    final long bytePosition;
    /** The time of the first entry after {@code bytePosition}, or 0 until that is applied. */
    long nextEntryMillis;

    Sample(long nanoTime, long bytePosition) {
      this.nanoTime = nanoTime;
      this.bytePosition = bytePosition;
    }
  }

  private final Deque<Sample> samples = new ArrayDeque<>();
  private boolean awaitsEntry;
  private long lastEntryMillis;
  /** The time of the last entry before the newest sample. */
  private long sampledEntryMillis;

  /** Notes the append time of an applied entry. */
  public void addEntryTime(long timeMillis) {
    lastEntryMillis = timeMillis;
    if (awaitsEntry) {
      awaitsEntry = false;
      for (Sample sample : samples) {
        if (sample.nextEntryMillis == 0) {
          sample.nextEntryMillis = timeMillis;
        }
      }
    }
  }

  public void addSample(long nanoTime, long bytePosition) {
    if (samples.isEmpty() || nanoTime - samples.getLast().nanoTime >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nanoTime, bytePosition));
      awaitsEntry = true;
      sampledEntryMillis = lastEntryMillis;
      // An idle log takes no samples, so their number does not bound their age. Those of a catch-up expire at once.
      while (nanoTime - samples.getFirst().nanoTime > WINDOW_NANOS
          || samples.size() > 2 && getAppendNanos() > nanoTime - samples.getFirst().nanoTime + MAX_APPLY_DELAY_NANOS) {
        samples.removeFirst();
      }
    }
  }

  /** Forgets the samples, so that the speed of catching up does not count as the rate of appends. */
  public void clearSamples() {
    samples.clear();
  }

  public long getBytesPerSecond() {
    if (samples.size() < 2) {
      return 0;
    }
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    return (long) (1e9 * (last.bytePosition - first.bytePosition)
        / Math.max(last.nanoTime - first.nanoTime, getAppendNanos()));
  }

  /** Returns the time over which the sampled entries were appended. In a catch-up, that exceeds the samples' range. */
  private long getAppendNanos() {
    long firstEntryMillis = samples.getFirst().nextEntryMillis;
    return firstEntryMillis == 0 ? 0 : TimeUnit.MILLISECONDS.toNanos(sampledEntryMillis - firstEntryMillis);
  }
}
