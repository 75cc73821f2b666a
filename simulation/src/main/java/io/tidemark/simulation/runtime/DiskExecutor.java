package io.tidemark.simulation.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * A pool of disk threads. Tasks run in any order, each after a latency. What a task hands to other threads arrives
 * after a second latency, so a crash can come between the work and its completion.
 */
public final class DiskExecutor implements Executor {
  private final SimulatedProcess process;
  private final DiskTiming timing;
  private final DiskTiming.Work work;
  /** In order of the work: a pool's user may rely on a lock or a volatile field to order two tasks' completions. */
  private final Queue<List<Runnable>> completions = new ArrayDeque<>();
  private int unfinishedTaskCount;

  public DiskExecutor(SimulatedProcess process, DiskTiming timing, DiskTiming.Work work) {
    this.process = process;
    this.timing = timing;
    this.work = work;
  }

  public boolean isIdle() {
    return unfinishedTaskCount == 0;
  }

  @Override
  public void execute(Runnable task) {
    unfinishedTaskCount++;
    process.getScheduler().submit(() -> runAfterLatency(false, () -> runTask(task)));
  }

  private void runTask(Runnable task) {
    List<Runnable> submissions = new ArrayList<>();
    process.runAsThread(this, submissions, task);
    completions.add(submissions);
    runAfterLatency(true, () -> {
      unfinishedTaskCount--;
      completions.remove().forEach(Runnable::run);
    });
  }

  private void runAfterLatency(boolean isCompletion, Runnable action) {
    process.schedule(timing.drawLatencyNanos(), () -> {
      if (timing.isStalled(work)) {
        timing.runAfterStall(() -> runAfterLatency(isCompletion, action),
            isCompletion ? () -> process.schedule(0, action) : null);
      } else {
        action.run();
      }
    });
  }
}
