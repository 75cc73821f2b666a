package io.tidemark.simulation.runtime;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The history of a run: a fingerprint that is always computed, and lines of text when an output is given. */
public final class Trace {
  private final Scheduler scheduler;
  private final @Nullable Consumer<String> output;
  private long fingerprint;

  public Trace(Scheduler scheduler, @Nullable Consumer<String> output) {
    this.scheduler = scheduler;
    this.output = output;
  }

  /** Writes a line with the simulated time in seconds. */
  public void writeLine(Supplier<String> line) {
    if (output != null) {
      output.accept(String.format(Locale.ROOT, "%10.6f %s", scheduler.getNowNanos() / 1e9, line.get()));
    }
  }

  /** Mixes {@code value} and the current time into the fingerprint. */
  public void updateFingerprint(long value) {
    fingerprint = (Long.rotateLeft(fingerprint, 23) + value + scheduler.getNowNanos()) * 0x9E3779B97F4A7C15L;
  }

  /** Returns a hash of every frame sent so far and its time. Two runs of one seed have the same. */
  public long getFingerprint() {
    return fingerprint;
  }
}
