package io.tidemark.server.read;

import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** Runs tasks on the test's thread, in the order of their deadlines. */
public final class VirtualTimeLoop implements EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long nextSequence;

  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public EventLoop.Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public boolean inEventLoop() {
    return true;
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }
}
