package io.tidemark.client.internal;

import io.tidemark.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** An event loop whose time moves only when the test says so. */
final class VirtualLoop implements EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks = new PriorityQueue<>(
      Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long nextSequence;

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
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
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }

  int getTaskCount() {
    return tasks.size();
  }

  void advanceMillis(long millis) {
    long endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }
}
