package io.tidemark.core.state;

import io.tidemark.core.log.EntryHeader;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries whose time is below that of their predecessor, which format 3 allows. Between two such steps, entry times
 * can be searched by bisection.
 */
public final class ClockSteps {
  /** Two leaders' clocks may differ by this much although each is within the tolerance of the cluster's clock. */
  public static final long MIN_STEP_MILLIS = 10_000;

  private static final int MAX_STEP_COUNT = 64;

  /**
   * The entry at {@code index} has the time {@code toMillis}, and its predecessor has {@code fromMillis}.
   *
   * @param offset that of the first record after the step
   * @param maxTimestamp the highest timestamp of the indexed records before the step
   */
  public record Step(long index, long offset, long fromMillis, long toMillis, long maxTimestamp) {}

  record Image(long lastTimeMillis, List<Step> steps) {}

  private final List<Step> steps;
  private long lastTimeMillis;

  ClockSteps(Image image) {
    lastTimeMillis = image.lastTimeMillis();
    steps = new ArrayList<>(image.steps());
  }

  /** Returns an empty table for the entries that follow {@code entry}. */
  static ClockSteps createAfter(EntryHeader entry) {
    return new ClockSteps(new Image(entry.timeMillis(), List.of()));
  }

  /** Returns the steps in log order. One below the floor may stand for several, with their highest time. */
  public List<Step> listSteps() {
    return List.copyOf(steps);
  }

  /** Returns the highest time that a step has left, or 0. */
  long getMaxFromMillis() {
    return steps.stream().mapToLong(Step::fromMillis).max().orElse(0);
  }

  /** Returns whether an entry with the time {@code toMillis} may follow one with {@code fromMillis}. */
  boolean allowsStep(long fromMillis, long toMillis) {
    return fromMillis - toMillis > MIN_STEP_MILLIS && steps.size() < MAX_STEP_COUNT;
  }

  void addEntry(EntryHeader entry, long maxTimestamp) {
    if (entry.timeMillis() < lastTimeMillis) {
      steps.add(new Step(entry.index(), entry.firstOffset(), lastTimeMillis, entry.timeMillis(), maxTimestamp));
    }
    lastTimeMillis = entry.timeMillis();
  }

  void mergeStepsBelow(long floorOffset) {
    while (steps.size() > 1 && steps.get(1).offset() < floorOffset) {
      Step first = steps.removeFirst();
      Step second = steps.getFirst();
      steps.set(0, new Step(second.index(), second.offset(), Math.max(first.fromMillis(), second.fromMillis()),
          second.toMillis(), second.maxTimestamp()));
    }
  }

  Image createImage() {
    return new Image(lastTimeMillis, listSteps());
  }
}
