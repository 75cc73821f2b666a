package io.tidemark.faulttests.history;

import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The highest value that was reached before each point in time. */
final class Timeline {
  /** Both keys and values increase. */
  private final NavigableMap<Long, Long> maximumByTime = new TreeMap<>();

  void addValue(long timeMicros, long value) {
    if (value <= getMaximumBefore(timeMicros + 1)) {
      return;
    }
    maximumByTime.put(timeMicros, value);
    Iterator<Long> laterValues = maximumByTime.tailMap(timeMicros, false).values().iterator();
    while (laterValues.hasNext() && laterValues.next() <= value) {
      laterValues.remove();
    }
  }

  /** Returns the highest value with a time strictly before {@code timeMicros}, or 0. */
  long getMaximumBefore(long timeMicros) {
    Map.Entry<Long, Long> entry = maximumByTime.lowerEntry(timeMicros);
    return entry == null ? 0 : entry.getValue();
  }

  long getMaximum() {
    return getMaximumBefore(Long.MAX_VALUE);
  }

  /** Passes each new maximum to {@code action}, after its time. */
  void forEachIncrease(BiConsumer<Long, Long> action) {
    maximumByTime.forEach(action);
  }
}
