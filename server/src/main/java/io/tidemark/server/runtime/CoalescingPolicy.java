package io.tidemark.server.runtime;

import io.tidemark.server.config.CoalescingMode;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Decides when an event loop and its replicas trade latency for larger batches and fewer messages. One busy log batches
 * by itself. The entries of many logs arrive independently, and each would cost its own wakeups and system calls. See
 * journal/measurements/60-many-logs-profile.md. Used on that event loop.
 */
public final class CoalescingPolicy {
  /** Each replica that is awake reports once in a window of this length. */
  public static final long WINDOW_NANOS = Deadlines.RESOLUTION_NANOS;

  /** A log counts with at most this many entries per window, so that a few hot logs cause no delay. */
  private static final int MAX_ENTRIES_PER_LOG = 10;
  private static final int START_ENTRY_COUNT = 100;
  /** Lower than the start, because coalescing and overload both put the same records into fewer entries. */
  private static final int CONTINUE_ENTRY_COUNT = 50;
  private static final long HOLD_WINDOW_COUNT = 20;
  private static final int FULL_LOAD_ENTRY_COUNT = 300;
  private static final long MAX_ITERATION_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();
  /** See journal/decisions/178-cost-per-record.md. */
  private static final long ALWAYS_ITERATION_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private final CoalescingMode mode;
  private final LongConsumer setIterationInterval;
  private boolean active;
  private long windowIndex;
  private long windowEntryCount;
  private long lastBusyWindowIndex;

  public CoalescingPolicy(CoalescingMode mode, LongConsumer setIterationInterval) {
    this.mode = mode;
    this.setIterationInterval = setIterationInterval;
    active = mode == CoalescingMode.ALWAYS;
    if (active) {
      setIterationInterval.accept(ALWAYS_ITERATION_INTERVAL_NANOS);
    }
  }

  public boolean isActive() {
    return active;
  }

  /** Counts the entries that one replica has appended since its previous report. */
  public void recordEntries(long entryCount, long nowNanos) {
    if (mode != CoalescingMode.AUTO) {
      return;
    }
    long currentIndex = Math.floorDiv(nowNanos, WINDOW_NANOS);
    if (currentIndex != windowIndex) {
      finishWindow();
      windowIndex = currentIndex;
      windowEntryCount = 0;
    }
    windowEntryCount += Math.clamp(entryCount, 0, MAX_ENTRIES_PER_LOG);
  }

  private void finishWindow() {
    if (windowEntryCount >= (active ? CONTINUE_ENTRY_COUNT : START_ENTRY_COUNT)) {
      lastBusyWindowIndex = windowIndex;
      active = true;
    } else if (windowIndex - lastBusyWindowIndex >= HOLD_WINDOW_COUNT) {
      active = false;
    }
    long load = active ? Math.min(windowEntryCount, FULL_LOAD_ENTRY_COUNT) : 0;
    setIterationInterval.accept(MAX_ITERATION_INTERVAL_NANOS * load / FULL_LOAD_ENTRY_COUNT);
  }
}
