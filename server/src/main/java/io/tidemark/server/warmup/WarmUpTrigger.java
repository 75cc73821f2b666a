package io.tidemark.server.warmup;

import io.tidemark.server.runtime.WarmUpControl;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link WarmUpWorkload} once, on a thread of its own, when the node first follows a busy log. That takes
 * several CPU seconds, which an idle or lightly loaded node does not spend.
 */
public final class WarmUpTrigger implements WarmUpControl {
  static final int MIN_RECORDS_PER_WINDOW = 10_000;
  static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  /** With fewer processors, the warm-up and its compilations would delay the node's replicas. */
  static final int MIN_PROCESSOR_COUNT = 4;
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpTrigger.class);

  private enum State {
    WAITING, RUNNING, ENDED
  }

  private final LongSupplier clock;
  private final Runnable workload;
  private volatile State state;
  private long windowStartNanos;
  private long windowRecordCount;

  /** Creates the trigger of this process. */
  public WarmUpTrigger() {
    this(Runtime.getRuntime().availableProcessors(), System::nanoTime, WarmUpWorkload::run);
  }

  WarmUpTrigger(int processorCount, LongSupplier clock, Runnable workload) {
    this.clock = clock;
    this.workload = workload;
    state = !Boolean.getBoolean("nowarm") ? State.WAITING : State.ENDED;
    windowStartNanos = clock.getAsLong();
  }

  @Override
  public void countRecords(int recordCount) {
    if (state == State.WAITING) {
      addToWindow(recordCount);
    }
  }

  @Override
  public boolean isRunning() {
    return state == State.RUNNING;
  }

  private synchronized void addToWindow(int recordCount) {
    long now = clock.getAsLong();
    if (now - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = now;
      windowRecordCount = 0;
    }
    windowRecordCount += recordCount;
    if (state == State.WAITING && windowRecordCount >= MIN_RECORDS_PER_WINDOW) {
      state = State.RUNNING;
      Thread.ofPlatform().daemon().name("warm-up").start(this::runWorkload);
    }
  }

  private void runWorkload() {
    long startNanos = clock.getAsLong();
    try {
      workload.run();
      LOGGER.info("the warm-up took {} ms", Duration.ofNanos(clock.getAsLong() - startNanos).toMillis());
    } catch (RuntimeException e) {
      LOGGER.warn("the warm-up failed, so this node's first leadership may delay appends", e);
    } finally {
      state = State.ENDED;
    }
  }
}
