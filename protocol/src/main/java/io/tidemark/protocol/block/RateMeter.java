package io.tidemark.protocol.block;

import java.util.concurrent.TimeUnit;

/** The smoothed growth of a counter. */
final class RateMeter {
  private static final long MIN_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final double AVERAGING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  /** Limits the effect of a jump, as when a process learns after a pause how far the log has grown. */
  private static final double MAX_SAMPLE_FACTOR = 4;
  private static final double MAX_FIRST_BYTES_PER_NANO = 0.05;

  private long sampleNanos;
  private long sampleBytes;
  private double bytesPerNano;

  RateMeter(long totalBytes, long nowNanos) {
    sampleBytes = totalBytes;
    sampleNanos = nowNanos;
  }

  void addSample(long totalBytes, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos >= MIN_SAMPLE_NANOS) {
      double sample = Math.min((double) Math.max(0, totalBytes - sampleBytes) / elapsedNanos,
          MAX_SAMPLE_FACTOR * bytesPerNano + MAX_FIRST_BYTES_PER_NANO);
      bytesPerNano += (sample - bytesPerNano) * elapsedNanos / (elapsedNanos + AVERAGING_NANOS);
      sampleBytes = totalBytes;
      sampleNanos = nowNanos;
    }
  }

  long estimateBytes(long durationNanos) {
    return (long) (bytesPerNano * durationNanos);
  }
}
