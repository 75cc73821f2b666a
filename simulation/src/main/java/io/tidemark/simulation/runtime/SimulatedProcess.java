package io.tidemark.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One run of a program. Its threads pause together, and none runs again after {@link #terminate}. */
public final class SimulatedProcess {
  /** Surrounds every task of a process. */
  public interface TaskRunner {
    /** Runs {@code task}, handles what it throws, and inspects the process afterwards. */
    void runTask(Runnable task);
  }

  private final Scheduler scheduler;
  private final SimulatedClock clock;
  private final TaskRunner taskRunner;
  private final TrackingAllocator allocator = new TrackingAllocator();
  private final List<Runnable> resumeActions = new ArrayList<>();
  private boolean alive = true;
  private boolean paused;

  public SimulatedProcess(Scheduler scheduler, SimulatedClock clock, TaskRunner taskRunner) {
    this.scheduler = scheduler;
    this.clock = clock;
    this.taskRunner = taskRunner;
  }

  public TrackingAllocator getAllocator() {
    return allocator;
  }

  public boolean isPaused() {
    return paused;
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    resumeActions.forEach(action -> schedule(scheduler.getRandom().nextLong(100_000), action));
    resumeActions.clear();
  }

  public void terminate() {
    alive = false;
    resumeActions.clear();
  }

  /** Runs an action after a delay in true time; later if the process is paused then, and never once it has ended. */
  public void schedule(long delayNanos, Runnable action) {
    scheduler.schedule(delayNanos, () -> {
      if (alive && paused) {
        resumeActions.add(action);
      } else if (alive) {
        action.run();
      }
    });
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  SimulatedClock getClock() {
    return clock;
  }

  void runAsThread(Object thread, @Nullable List<Runnable> submissions, Runnable task) {
    taskRunner.runTask(() -> scheduler.runAsThread(thread, submissions, task));
  }
}
