package io.tidemark.storage.io;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks one at a time, in order, on a shared executor. */
public final class SerialExecutor implements Executor {
  private final Executor delegate;
  private final BooleanSupplier mayKeepThread;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  /** Creates an executor that yields the thread after each task. */
  public SerialExecutor(Executor delegate) {
    this(delegate, () -> false);
  }

  /** @param mayKeepThread whether the next task may follow on the same thread, which saves a wakeup */
  public SerialExecutor(Executor delegate, BooleanSupplier mayKeepThread) {
    this.delegate = delegate;
    this.mayKeepThread = mayKeepThread;
  }

  @Override
  public synchronized void execute(Runnable task) {
    tasks.add(task);
    if (!scheduled) {
      scheduleTurn();
    }
  }

  private synchronized void scheduleTurn() {
    scheduled = !tasks.isEmpty();
    if (scheduled) {
      delegate.execute(this::runTurn);
    }
  }

  private void runTurn() {
    try {
      do {
        Runnable task = pollTask();
        if (task == null) {
          return;
        }
        task.run();
      } while (mayKeepThread.getAsBoolean());
    } finally {
      scheduleTurn();
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    return tasks.poll();
  }
}
