package io.tidemark.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/** Runs tasks one at a time, in order, on a shared executor, and yields the thread after each. */
final class SerialExecutor implements Executor {
  private final Executor delegate;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  SerialExecutor(Executor delegate) {
    this.delegate = delegate;
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (!scheduled) {
      scheduleNextTask();
    }
  }

  private synchronized void scheduleNextTask() {
    Runnable task = tasks.poll();
    scheduled = task != null;
    if (task != null) {
      delegate.execute(() -> {
        try {
          task.run();
        } finally {
          scheduleNextTask();
        }
      });
    }
  }
}
