package io.tidemark.transport.netty;

import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Runs tasks at once, and timers when the test says so. */
final class ManualTimerLoop implements EventLoop {
  private final List<Runnable> timers = new ArrayList<>();

  void runTimers(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      List<Runnable> due = List.copyOf(timers);
      timers.clear();
      due.forEach(Runnable::run);
    }
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    timers.add(task);
    return () -> timers.remove(task);
  }

  @Override
  public boolean inEventLoop() {
    return true;
  }

  @Override
  public long getNanoTime() {
    return 0;
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }
}
