package io.tidemark.simulation.runtime;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded generator with the distributions that the simulator draws from. */
public final class SeededRandom implements RandomGenerator {
  private final SplittableRandom source;

  public SeededRandom(long seed) {
    source = new SplittableRandom(seed);
  }

  @Override
  public long nextLong() {
    return source.nextLong();
  }

  /** Returns an independent generator, so that one component's draws do not shift another's. */
  public SeededRandom createChild() {
    return new SeededRandom(nextLong());
  }

  /** Returns true with the given probability. */
  public boolean drawChance(double probability) {
    return probability > 0 && nextDouble() < probability;
  }

  /** Returns a value in {@code [minimum, maximum]} for which each order of magnitude is equally likely. */
  public long drawLogUniform(long minimum, long maximum) {
    int minimumBits = Long.SIZE - Long.numberOfLeadingZeros(minimum);
    int maximumBits = Long.SIZE - Long.numberOfLeadingZeros(maximum);
    long upperBound = 1L << nextInt(minimumBits, maximumBits + 1);
    return nextLong(Math.max(minimum, upperBound / 2), Math.min(maximum, upperBound - 1) + 1);
  }

  /** Returns a log-uniform duration in nanoseconds between two bounds in milliseconds. */
  public long drawNanos(double minimumMillis, double maximumMillis) {
    return drawLogUniform((long) (minimumMillis * 1e6), (long) (maximumMillis * 1e6));
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(nextInt(elements.size()));
  }

  /** Returns {@code count} distinct elements, or all if there are fewer, in random order. */
  public <T> List<T> drawElements(List<T> elements, int count) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, this);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }
}
