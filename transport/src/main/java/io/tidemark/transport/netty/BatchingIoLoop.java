package io.tidemark.transport.netty;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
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

  private final Queue<Runnable> flushTasks = new ArrayDeque<>();
  private int remainingInitialTaskCount; String name;
  private long taskPhaseStartNanos;

  BatchingIoLoop(ThreadFactory threadFactory, IoHandlerFactory ioHandlerFactory) {
    super(null, threadFactory, ioHandlerFactory);
  }

  /** Runs {@code flushTask} at the end of the current iteration. Call it on this loop. */
  void addFlushTask(Runnable flushTask) {
    flushTasks.add(flushTask);
  }

  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    remainingInitialTaskCount = pendingTasks();
    taskPhaseStartNanos = System.nanoTime();
    return super.runAllTasks(timeoutNanos);
  }

  @Override
  protected @Nullable Runnable pollTask() {
    if (remainingInitialTaskCount > 0) {
      remainingInitialTaskCount--;
    } else if (System.nanoTime() - taskPhaseStartNanos > TASK_PHASE_NANOS) {
      return null;
    }
    return super.pollTask();
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    if (flushTasks.isEmpty()) return;
    long t = System.nanoTime();
    while (!flushTasks.isEmpty()) {
      safeExecute(flushTasks.remove());
    }
    if (name == null) name = Thread.currentThread().getName().startsWith("node") ? "out" + Thread.currentThread().getName().substring(4) : "outc";
    io.tidemark.protocol.P.r(name, t);
  }
}
