package io.tidemark.client.internal;

import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Lets the sessions of a client that appends to many logs send in rounds, so that their batches share one wakeup of the
 * event loop and one request per node. One busy log batches by itself, and is never delayed. See
 * journal/decisions/182-producer-rounds.md. Thread-safe.
 */
final class AppendPacer {
  static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  /** With fewer batches in a window, most rounds would have only one. */
  static final int MIN_BATCH_COUNT = 100;
  static final int MIN_LOG_COUNT = 8;

  private final EventLoop loop;
  /** Up to {@link #MIN_LOG_COUNT} of the logs that have had a batch in this window. */
  private final Set<Long> windowLogIds = new HashSet<>();
  private List<Runnable> waitingTasks = new ArrayList<>();
  private long windowStartNanos;
  private int windowBatchCount;
  private volatile boolean pacing;
  private volatile boolean groupsAllowed;
  private long nextRoundNanos;

  AppendPacer(EventLoop loop) {
    this.loop = loop;
    windowStartNanos = loop.getNanoTime();
    nextRoundNanos = windowStartNanos;
  }

  /** Runs {@code sendTask} on the event loop, at once or in the next round. */
  synchronized void submitSend(long logId, Runnable sendTask) {
    long nowNanos = loop.getNanoTime();
    countBatch(logId, nowNanos);
    if (!pacing) {
      loop.execute(sendTask);
      return;
    }
    waitingTasks.add(sendTask);
    if (waitingTasks.size() == 1) {
      loop.schedule(Math.max(0, nextRoundNanos - nowNanos), () -> startRound().forEach(Runnable::run));
    }
  }

  /** Records whether the cluster's nodes accept an {@link AppendGroup}, as the newest session shows. */
  void setGroupsAllowed(boolean isAllowed) {
    groupsAllowed = isAllowed;
  }

  /** Returns whether the batches of a round are sent as one request per node. */
  boolean isGrouping() {
    return pacing && groupsAllowed;
  }

  private void countBatch(long logId, long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      pacing = elapsedNanos < 2 * WINDOW_NANOS && windowBatchCount >= MIN_BATCH_COUNT
          && windowLogIds.size() == MIN_LOG_COUNT;
      windowStartNanos = nowNanos;
      windowBatchCount = 0;
      windowLogIds.clear();
    }
    windowBatchCount++;
    if (windowLogIds.size() < MIN_LOG_COUNT) {
      windowLogIds.add(logId);
    }
  }

  private synchronized List<Runnable> startRound() {
    List<Runnable> tasks = waitingTasks;
    waitingTasks = new ArrayList<>(tasks.size());
    nextRoundNanos = loop.getNanoTime() + ROUND_INTERVAL_NANOS;
    return tasks;
  }
}
