package io.tidemark.bench.group;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The processes of a run, seen from one of them. All must pass through the same phases, each phase once. */
public interface ProcessGroup {
  /** Returns the index of this process, from 0. */
  int getIndex();

  int getCount();

  /** Publishes {@code value}, and returns the values of all processes by index once each has reached {@code phase}. */
  <T> List<T> exchangeValues(String phase, T value, Class<T> type) throws IOException, InterruptedException;

  /** Like {@link #exchangeValues}, without this process's own value in the result. */
  default <T> List<T> exchangeWithOthers(String phase, T value, Class<T> type)
      throws IOException, InterruptedException {
    List<T> values = new ArrayList<>(exchangeValues(phase, value, type));
    values.remove(getIndex());
    return values;
  }

  /** Returns once every process has reached {@code phase}. */
  default void waitForAll(String phase) throws IOException, InterruptedException {
    exchangeValues(phase, true, Boolean.class);
  }

  /** Returns the time of the monotonic clock that {@link #measureClockOffsets} compares. */
  long getClockNanos();

  /** Returns the clock offsets of all processes by index. */
  List<ClockOffset> measureClockOffsets(String phase) throws IOException, InterruptedException;

  /** Throws if a process is known to have failed. */
  void checkProcesses() throws RunAbortedException;
}
