package io.tidemark.faulttests.history;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The violations that a check found, and the amount of evidence that it had. */
public final class Report {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);
  private final Map<String, Long> statistics = new LinkedHashMap<>();

  public Set<Promise> getViolatedPromises() {
    return Set.copyOf(violationCounts.keySet());
  }

  public boolean isPassed() {
    return violationCounts.isEmpty();
  }

  /** Returns the statistics, a verdict for each promise, and the first violations of each. */
  public String formatText() {
    StringBuilder text = new StringBuilder();
    statistics.forEach((name, count) -> text.append("%,12d  %s\n".formatted(count, name)));
    for (Promise promise : Promise.values()) {
      Long count = violationCounts.get(promise);
      text.append(count == null ? "ok        " + promise : "VIOLATED  " + promise + " (" + count + ")").append('\n');
      examples.getOrDefault(promise, List.of()).forEach(example -> text.append("    ").append(example).append('\n'));
    }
    return text.append(isPassed() ? "PASSED" : "FAILED").toString();
  }

  /** Records a violation of {@code promise} unless {@code condition} holds. */
  void require(boolean condition, Promise promise, String format, @Nullable Object... arguments) {
    if (!condition && violationCounts.merge(promise, 1L, Long::sum) <= MAX_EXAMPLE_COUNT) {
      examples.computeIfAbsent(promise, _ -> new ArrayList<>()).add(format.formatted(arguments));
    }
  }

  /** Records a statistic, and a lack of evidence if it is below {@code minimum}. */
  void addStatistic(String name, long count, long minimum) {
    statistics.put(name, count);
    require(count >= minimum, Promise.SUFFICIENT_EVIDENCE, "%d %s, expected at least %d", count, name, minimum);
  }
}
