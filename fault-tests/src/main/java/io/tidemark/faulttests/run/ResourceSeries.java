package io.tidemark.faulttests.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * The samples of one resource of one process or directory. The first third of them is warm-up, and the median of the
 * last third may exceed that of the second by the resource's tolerance and 5%.
 */
final class ResourceSeries {
  static final int MIN_SAMPLE_COUNT = 6;

  private static final double TOLERATED_FRACTION = 0.05;

  private final String ownerName;
  private final Resource resource;
  private final List<Long> samples = new ArrayList<>();

  ResourceSeries(String ownerName, Resource resource) {
    this.ownerName = ownerName;
    this.resource = resource;
  }

  void addSample(long value) {
    samples.add(value);
  }

  /** Returns false if the resource grows, or if there are too few samples to tell. */
  boolean isFlat() {
    return samples.size() >= MIN_SAMPLE_COUNT
        && computeMedian(2) <= computeMedian(1) * (1 + TOLERATED_FRACTION) + resource.tolerance;
  }

  /** Returns the verdict, and the median of each third. */
  String formatVerdict() {
    return samples.size() < MIN_SAMPLE_COUNT
        ? "UNKNOWN   %s %s: %d samples, expected %d".formatted(ownerName, resource, samples.size(), MIN_SAMPLE_COUNT)
        : String.format(Locale.ROOT, "%-9s %-8s %-15s %,14d %,14d %,14d", isFlat() ? "ok" : "GROWS", ownerName,
            resource, computeMedian(0), computeMedian(1), computeMedian(2));
  }

  private long computeMedian(int thirdIndex) {
    List<Long> sorted = samples.subList(thirdIndex * samples.size() / 3, (thirdIndex + 1) * samples.size() / 3).stream()
        .sorted().toList();
    return sorted.get(sorted.size() / 2);
  }
}
