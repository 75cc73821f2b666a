package io.tidemark.simulation.runtime;

/** A host's clocks. Both run at a constant rate that differs from true time, and the wall clock can jump. */
public final class SimulatedClock {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;
  private static final long MILLION = 1_000_000;

  private final Scheduler scheduler;
  private final long nanoTimeOrigin;
  private final long driftPartsPerMillion;
  private long wallOffsetMillis;

  public SimulatedClock(Scheduler scheduler, long nanoTimeOrigin, long driftPartsPerMillion) {
    this.scheduler = scheduler;
    this.nanoTimeOrigin = nanoTimeOrigin;
    this.driftPartsPerMillion = driftPartsPerMillion;
  }

  public long getNanoTime() {
    return nanoTimeOrigin + getElapsedNanos();
  }

  public long getTimeMillis() {
    return EPOCH_MILLIS + wallOffsetMillis + getElapsedNanos() / MILLION;
  }

  public void shiftWallClock(long deltaMillis) {
    wallOffsetMillis += deltaMillis;
  }

  /** Returns a true duration after which {@link #getNanoTime} has advanced by at least {@code localNanos}. */
  long convertToTrueNanos(long localNanos) {
    return (long) (localNanos * (double) MILLION / (MILLION + driftPartsPerMillion)) + 4;
  }

  private long getElapsedNanos() {
    long nowNanos = scheduler.getNowNanos();
    return nowNanos + (long) (nowNanos * (double) driftPartsPerMillion / MILLION);
  }
}
