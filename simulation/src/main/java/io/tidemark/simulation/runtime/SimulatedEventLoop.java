package io.tidemark.simulation.runtime;

import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** An event loop whose tasks are separate scheduler events, so that other threads and faults come between them. */
public final class SimulatedEventLoop implements EventLoop {
  private static final class CancellableTask implements Timer, Runnable {
    private @Nullable Runnable task;

    CancellableTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }
  }

  private final SimulatedProcess process;
  private final Scheduler scheduler;
  private final long maxTaskDelayNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;
  private long iterationNanos;
  private int remainingIterationTaskCount;

  /** Creates a loop that waits up to {@code maxTaskDelayNanos} before each task. */
  public SimulatedEventLoop(SimulatedProcess process, long maxTaskDelayNanos) {
    this.process = process;
    this.maxTaskDelayNanos = maxTaskDelayNanos;
    scheduler = process.getScheduler();
  }

  /** Returns another event loop of the same process. */
  public SimulatedEventLoop createSibling() {
    return new SimulatedEventLoop(process, maxTaskDelayNanos);
  }

  @Override
  public void execute(Runnable task) {
    scheduler.submit(() -> enqueueTask(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    CancellableTask timer = new CancellableTask(task);
    process.schedule(process.getClock().convertToTrueNanos(Math.min(delayNanos, Long.MAX_VALUE / 8)), () -> {
      if (timer.task != null) {
        enqueueTask(timer);
      }
    });
    return timer;
  }

  @Override
  public boolean inEventLoop() {
    return scheduler.isCurrentThread(this);
  }

  @Override
  public long getNanoTime() {
    return process.getClock().getNanoTime();
  }

  @Override
  public long getTimeMillis() {
    return process.getClock().getTimeMillis();
  }

  /** Makes each iteration wait for {@code iterationTime}, and then run only the tasks that are queued by then. */
  public void setIterationTime(Duration iterationTime) {
    iterationNanos = iterationTime.toNanos();
  }

  public boolean isIdle() {
    return tasks.isEmpty();
  }

  private void enqueueTask(Runnable task) {
    tasks.add(task);
    scheduleNextTask();
  }

  private void scheduleNextTask() {
    if (!scheduled && !tasks.isEmpty()) {
      scheduled = true;
      long delayNanos = remainingIterationTaskCount == 0 ? iterationNanos : 0;
      process.schedule(delayNanos + 1 + scheduler.getRandom().nextLong(maxTaskDelayNanos), this::runNextTask);
    }
  }

  private void runNextTask() {
    remainingIterationTaskCount = (remainingIterationTaskCount == 0 ? tasks.size() : remainingIterationTaskCount) - 1;
    process.runAsThread(this, null, tasks.remove());
    scheduled = false;
    scheduleNextTask();
  }
}
