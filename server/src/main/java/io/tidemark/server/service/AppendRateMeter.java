package io.tidemark.server.service;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Measures how fast a replica's applied log has grown in the last few seconds. */
public final class AppendRateMeter {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private record Sample(long nanoTime, long bytePosition) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  public void addSample(long nanoTime, long bytePosition) {
    if (samples.isEmpty() || nanoTime - samples.getLast().nanoTime() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nanoTime, bytePosition));
      // An idle log takes no samples, so their number does not bound their age.
      while (nanoTime - samples.getFirst().nanoTime() > WINDOW_NANOS) {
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
    return (long) (1e9 * (samples.getLast().bytePosition() - samples.getFirst().bytePosition())
        / (samples.getLast().nanoTime() - samples.getFirst().nanoTime()));
  }
}
