package io.tidemark.simulation.runtime;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The latency of one disk, which outlives the processes that use it. */
public final class DiskTiming {
  /** The kinds of task, each of which has its own threads. */
  public enum Work {
    WRITE, MAINTENANCE, READ
  }

  private final Scheduler scheduler;
  private final long maxLatencyNanos;
  private final List<Runnable> stalledActions = new ArrayList<>();
  private final Set<Work> stalledWork = EnumSet.noneOf(Work.class);

  public DiskTiming(Scheduler scheduler, long maxLatencyNanos) {
    this.scheduler = scheduler;
    this.maxLatencyNanos = maxLatencyNanos;
  }

  /** Keeps all tasks but reads from starting, and those that have done their work from reporting it. */
  public void stall() {
    stalledWork.add(Work.WRITE);
    stallMaintenance();
  }

  public void stallMaintenance() {
    stalledWork.add(Work.MAINTENANCE);
  }

  public void resume() {
    stalledWork.clear();
    List<Runnable> actions = List.copyOf(stalledActions);
    stalledActions.clear();
    actions.forEach(Runnable::run);
  }

  boolean isStalled(Work work) {
    return stalledWork.contains(work);
  }

  long drawLatencyNanos() {
    return scheduler.getRandom().drawLogUniform(maxLatencyNanos / 32, maxLatencyNanos);
  }

  void runAfterStall(Runnable action) {
    stalledActions.add(action);
  }
}
