package io.tidemark.client;

import io.tidemark.transport.MemoryQuota;
import java.util.function.LongSupplier;

/**
 * Makes a reader take the memory of its received records from a quota that it shares with others.
 *
 * @param getProgress increases while the caller uses the records
 * @param onStalled must make the caller close the reader; runs if others wait, and there is no progress
 */
public record ReadMemory(MemoryQuota quota, LongSupplier getProgress, Runnable onStalled) {}
