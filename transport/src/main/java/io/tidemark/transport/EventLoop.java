package io.tidemark.transport;

import java.util.concurrent.Executor;

/**
 * A thread that runs tasks in the order of submission, with its clocks. Code that gets time, threads and sockets only
 * from here and from {@link Network} runs unchanged in the simulator.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Call it on the task's event loop. */
    void cancel();
  }

  /**
   * Queues a task, from any thread. A task queued from the loop itself runs after the input that is being processed,
   * which is how callers batch work. Tasks queued after shutdown are dropped.
   */
  @Override
  void execute(Runnable task);

  /** Runs a task after the others of this iteration, and before the connections are flushed. Call it on this loop. */
  default void executeBeforeFlush(Runnable task) {
    execute(task);
  }

  /** Runs a task after a delay. May be called from any thread. */
  Timer schedule(long delayNanos, Runnable task);

  /** Returns whether the caller runs on this loop. */
  boolean inEventLoop();

  /** Returns the monotonic clock. */
  long getNanoTime();

  /** Returns the wall clock, which may jump. */
  long getTimeMillis();

  /**
   * Lets the loop start an iteration at most once per {@code intervalNanos}, so that the input and tasks that arrive
   * meanwhile share one wakeup and one write per connection. 0, the initial value, adds no delay. May be called
   * from any thread.
   */
  default void setMinIterationInterval(long intervalNanos) {}

  /**
   * Tells the loop whether a reply is expected soon. If so, it may poll for a bounded time instead of sleeping. The
   * latest call counts. Call it on this loop.
   */
  default void setReplyDue(boolean isDue) {}

  /**
   * Runs {@code onReadable} in each iteration that finds the file descriptor readable, until the loop stops. Returns
   * false if this loop cannot poll descriptors.
   */
  default boolean watchDescriptor(int descriptor, Runnable onReadable) {
    return false;
  }

  /** Returns the fraction of the recent time in which this loop worked. May be called from any thread. */
  default double getUtilization() {
    return 0;
  }

  /** Runs a task now if the caller is on this loop, and queues it otherwise. */
  default void dispatch(Runnable task) {
    if (inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
