package io.tidemark.bench.workload;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws indexes with probabilities proportional to their weights. Immutable. */
public final class WeightedSampler {
  private final double[] upperBounds;

  public WeightedSampler(double[] weights) {
    upperBounds = weights.clone();
    Arrays.parallelPrefix(upperBounds, Double::sum);
  }

  public double getTotalWeight() {
    return upperBounds[upperBounds.length - 1];
  }

  public int drawIndex(RandomGenerator random) {
    if (upperBounds.length == 1) {
      return 0;
    }
    int result = Arrays.binarySearch(upperBounds, random.nextDouble() * getTotalWeight());
    return Math.min(result >= 0 ? result + 1 : -result - 1, upperBounds.length - 1);
  }

  /** Draws {@code count} different indexes of {@code weights}, in time that does not depend on their skew. */
  public static List<Integer> drawDistinctIndexes(double[] weights, int count, RandomGenerator random) {
    // Each index gets an exponential arrival time with its weight as the rate; the earliest arrivals are the sample.
    double[] arrivals = Arrays.stream(weights).map(weight -> random.nextExponential() / weight).toArray();
    return IntStream.range(0, weights.length).boxed().sorted(Comparator.comparingDouble(index -> arrivals[index]))
        .limit(count).toList();
  }
}
