package io.tidemark.simulation.runtime;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The latency of one disk, which outlives the processes that use it. */
public final class DiskTiming {
  /** The kinds of task, each of which has its own threads. */
  public enum Work {
    WRITE, MAINTENANCE, READ
  }

  /** {@code retry} continues after the stall; {@code completion} reports finished work in spite of it. */
  private record StalledAction(Runnable retry, @Nullable Runnable completion) {}

  private final Scheduler scheduler;
  private final long maxLatencyNanos;
  private final List<StalledAction> stalledActions = new ArrayList<>();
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

  public void stallReads() {
    stalledWork.add(Work.READ);
  }

  /** Lets the stalled tasks that have done their work report it. The others stay stalled. */
  public void reportFinishedWork() {
    List<StalledAction> completions = stalledActions.stream().filter(action -> action.completion() != null).toList();
    stalledActions.removeAll(completions);
    completions.forEach(action -> Objects.requireNonNull(action.completion()).run());
  }

  public void resume() {
    stalledWork.clear();
    List<StalledAction> actions = List.copyOf(stalledActions);
    stalledActions.clear();
    actions.forEach(action -> action.retry().run());
  }

  boolean isStalled(Work work) {
    return stalledWork.contains(work);
  }

  long drawLatencyNanos() {
    return scheduler.getRandom().drawLogUniform(maxLatencyNanos / 32, maxLatencyNanos);
  }

  void runAfterStall(Runnable retry, @Nullable Runnable completion) {
    stalledActions.add(new StalledAction(retry, completion));
  }
}
