package io.tidemark.client;

import io.tidemark.transport.MemoryQuota;
import java.util.function.LongSupplier;

/**
 * Makes a reader take the memory of its received records from a quota that it shares with others.
 *
 * @param getProgress increases while the caller uses the records
 * @param onStalled must make the caller close the reader; runs if others wait, and there is no progress
 * @param maxWindowBytes lowers {@link ClientOptions#getReadWindowBytes} for this reader
 */
public record ReadMemory(MemoryQuota quota, LongSupplier getProgress, Runnable onStalled, int maxWindowBytes) {
  /** Keeps the client's read window. */
  public ReadMemory(MemoryQuota quota, LongSupplier getProgress, Runnable onStalled) {
    this(quota, getProgress, onStalled, Integer.MAX_VALUE);
  }
}
