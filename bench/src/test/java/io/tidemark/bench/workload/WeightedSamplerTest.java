package io.tidemark.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WeightedSamplerTest {
  @Test
  void drawsInProportionToWeights() {
    WeightedSampler sampler = new WeightedSampler(new double[]{3, 0, 1});
    RandomGenerator random = new SplittableRandom(1);
    int[] counts = new int[3];
    for (int draw = 0; draw < 40_000; draw++) {
      counts[sampler.drawIndex(random)]++;
    }

    assertThat(counts[0]).isCloseTo(30_000, within(500));
    assertThat(counts[1]).isZero();
  }

  @Test
  void drawsDistinctIndexesFromSkewedWeights() {
    double[] weights = new Workload.Population(100, 10).computeWeights();

    assertThat(WeightedSampler.drawDistinctIndexes(weights, 99, new SplittableRandom(1))).hasSize(99)
        .doesNotHaveDuplicates().contains(0);
  }
}
