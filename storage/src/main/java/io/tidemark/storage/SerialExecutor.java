package io.tidemark.storage;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs tasks one at a time, in order, on a shared executor. */
final class SerialExecutor implements Executor {
  private static final int MAX_WRITES_PER_TURN = 8;

  private final Executor delegate;
  private final int maxTasksPerTurn;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean scheduled;

  /** Creates an executor that yields the thread after each task. */
  SerialExecutor(Executor delegate) {
    this(delegate, 1);
  }

  private SerialExecutor(Executor delegate, int maxTasksPerTurn) {
    this.delegate = delegate;
    this.maxTasksPerTurn = maxTasksPerTurn;
  }

  /** Returns an executor that keeps its thread for several consecutive tasks, which saves a wakeup each. */
  static SerialExecutor createForWrites(Executor delegate) {
    return new SerialExecutor(delegate, MAX_WRITES_PER_TURN);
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
      for (int count = 0; count < maxTasksPerTurn; count++) {
        Runnable task = pollTask();
        if (task == null) {
          return;
        }
        task.run();
      }
    } finally {
      scheduleTurn();
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    return tasks.poll();
  }
}
