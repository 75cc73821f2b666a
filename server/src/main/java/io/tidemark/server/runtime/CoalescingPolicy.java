package io.tidemark.server.runtime;

import io.tidemark.server.config.CoalescingMode;
import java.time.Duration;
import java.util.function.LongConsumer;

/**
 * Decides when a node trades latency for larger batches and fewer messages. One busy log batches by itself. The entries
 * of many logs arrive independently, and each would cost its own wakeups and system calls. See
 * journal/decisions/430-rounds-per-node.md. Thread-safe.
 */
public final class CoalescingPolicy {
  /** Each replica that is awake reports once in a window of this length. */
  public static final long WINDOW_NANOS = Deadlines.RESOLUTION_NANOS;

  private static final long MAX_TICK_NANOS = Duration.ofMillis(10).toNanos();
  /**
   * A log with this many entries in a window counts as one busy log, and one with fewer as a fraction. The longest tick
   * still allows as many, so the measured load does not depend on the policy's own decision.
   */
  public static final int BUSY_ENTRY_COUNT = (int) (WINDOW_NANOS / MAX_TICK_NANOS);
  private static final double START_LOG_COUNT = 6;
  private static final double CONTINUE_LOG_COUNT = 4;
  /** The load decays by this factor per window, so that a stall or an overload does not shorten the tick at once. */
  private static final double DECAY_FACTOR = 0.9;
  /** After this many windows without a report, the node is idle. */
  private static final int IDLE_WINDOW_COUNT = 20;
  /**
   * With n busy logs and a tick of T, the cost follows n/T and the delay T. Their weighted sum is least if T follows
   * the square root of n, by this factor.
   */
  private static final double TICK_NANOS_PER_ROOT = 600_000;
  /** An append takes about this many iterations of event loops, which together add at most one more tick. */
  private static final int ITERATIONS_PER_TICK = 5;
  /** See journal/decisions/178-cost-per-record.md. */
  private static final long ALWAYS_ITERATION_NANOS = Duration.ofMillis(2).toNanos();

  private final CoalescingMode mode;
  private final LongConsumer setIterationInterval;

  private volatile long tickNanos;
  private volatile long windowIndex;
  private long windowEntryCount;
  private double busyLogCount;

  /** @param setIterationInterval sets the minimum duration of an iteration of all the node's event loops */
  public CoalescingPolicy(CoalescingMode mode, LongConsumer setIterationInterval) {
    this.mode = mode;
    this.setIterationInterval = setIterationInterval;
    if (mode == CoalescingMode.ALWAYS) {
      applyLoad();
    }
  }

  public boolean isActive() {
    return tickNanos > 0;
  }

  /** Returns the interval at which the node's leaders start their rounds, or 0 if each starts them at once. */
  public long getTickNanos(long nowNanos) {
    boolean isIdle = Math.floorDiv(nowNanos, WINDOW_NANOS) - windowIndex >= IDLE_WINDOW_COUNT;
    return isIdle && mode == CoalescingMode.AUTO ? 0 : tickNanos;
  }

  /** Counts the entries that one replica has appended since its previous report. */
  public synchronized void recordEntries(long entryCount, long nowNanos) {
    long elapsedCount = Math.floorDiv(nowNanos, WINDOW_NANOS) - windowIndex;
    // Another event loop may have read the clock later, and reported earlier.
    if (elapsedCount > 0 || elapsedCount <= -IDLE_WINDOW_COUNT) {
      busyLogCount = Math.abs(elapsedCount) >= IDLE_WINDOW_COUNT
          ? 0
          : Math.max((double) windowEntryCount / BUSY_ENTRY_COUNT, busyLogCount * DECAY_FACTOR)
              * StrictMath.pow(DECAY_FACTOR, (double) (elapsedCount - 1));
      windowIndex += elapsedCount;
      windowEntryCount = 0;
      applyLoad();
    }
    windowEntryCount += Math.clamp(entryCount, 0, BUSY_ENTRY_COUNT);
  }

  private void applyLoad() {
    // Whole milliseconds keep the ticks of a node's event loops in phase while the load varies.
    long loadTickNanos = Math.min(MAX_TICK_NANOS,
        Duration.ofMillis(Math.round(TICK_NANOS_PER_ROOT * Math.sqrt(busyLogCount) / 1e6)).toNanos());
    tickNanos = switch (mode) {
      case OFF -> 0;
      case AUTO -> busyLogCount >= (isActive() ? CONTINUE_LOG_COUNT : START_LOG_COUNT) ? loadTickNanos : 0;
      case ALWAYS -> Math.max(loadTickNanos, ALWAYS_ITERATION_NANOS);
    };
    setIterationInterval
        .accept(mode == CoalescingMode.ALWAYS ? ALWAYS_ITERATION_NANOS : tickNanos / ITERATIONS_PER_TICK);
  }
}
