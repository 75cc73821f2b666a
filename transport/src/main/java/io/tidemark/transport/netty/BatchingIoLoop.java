package io.tidemark.transport.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop whose iteration is: read the sockets, run tasks, flush the connections that were written to.
 *
 * <p>
 * Netty alone runs tasks for up to a second while more keep arriving, which would delay both reads and flushes. Here an
 * iteration runs every task that was queued when its task phase began, and later ones only for a short time.
 */
final class BatchingIoLoop extends SingleThreadIoEventLoop {
  private static final long TASK_PHASE_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final Deque<Runnable> flushTasks = new ArrayDeque<>();
  private final BusyPolling polling = new BusyPolling();
  private final LoadMeter loadMeter = new LoadMeter(System.nanoTime());
  private int remainingInitialTaskCount;
  private long taskPhaseStartNanos;
  private volatile long minIterationNanos;
  private long iterationStartNanos = System.nanoTime();

  BatchingIoLoop(ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
    super(null, threadFactory, ioHandlerFactory);
  }

  /** Runs {@code flushTask} at the end of the current iteration. Call it on this loop. */
  void addFlushTask(Runnable flushTask) {
    flushTasks.add(flushTask);
  }

  /** Like {@link #addFlushTask}, but before the others. */
  void addFirstFlushTask(Runnable flushTask) {
    flushTasks.addFirst(flushTask);
  }

  void setMinIterationInterval(long intervalNanos) {
    minIterationNanos = intervalNanos;
  }

  /** Call it on this loop. */
  void setReplyDue(boolean isDue) {
    polling.setReplyDue(isDue, System.nanoTime());
  }

  /** Call it on this loop. */
  void recordInput() {
    loadMeter.startWork(System.nanoTime());
  }

  double getUtilization() {
    return loadMeter.getUtilization();
  }

  /** Netty polls the sockets without blocking while this returns true. */
  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || polling.shouldPoll(System.nanoTime());
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Only the latency depends on Thread.yield.
  protected int runIo() {
    if (minIterationNanos > 0) {
      // Netty takes a parked loop to be running, so neither a socket nor a task from another thread wakes it.
      LockSupport.parkNanos(iterationStartNanos + minIterationNanos - System.nanoTime());
      iterationStartNanos = System.nanoTime();
    }
    int eventCount = super.runIo();
    if (eventCount == 0 && !super.hasTasks() && polling.shouldPoll(System.nanoTime())) {
      // Linux may have queued a thread that this loop woke on this processor, expecting the loop to sleep.
      Thread.yield();
    }
    return eventCount;
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    remainingInitialTaskCount = pendingTasks();
    taskPhaseStartNanos = System.nanoTime();
    boolean hasRunTasks = super.runAllTasks(timeoutNanos);
    loadMeter.finishIteration(System.nanoTime());
    return hasRunTasks;
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (remainingInitialTaskCount > 0) {
      remainingInitialTaskCount--;
    } else if (System.nanoTime() - taskPhaseStartNanos > Math.max(TASK_PHASE_NANOS, minIterationNanos)) {
      return null;
    }
    Runnable task = super.pollTask();
    if (task != null) {
      loadMeter.startWork(taskPhaseStartNanos);
    }
    return task;
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    while (!flushTasks.isEmpty()) {
      safeExecute(flushTasks.remove());
    }
  }
}
