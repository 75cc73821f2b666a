package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResourceSeriesTest {
  private static final int ROUND_COUNT = 45;

  @Test
  void rejectsSteadyGrowth() {
    ResourceSeries heap = createSeries(Resource.HEAP_BYTES, ROUND_COUNT, round -> 20_000_000 + 250_000L * round);

    assertThat(heap.isFlat()).isFalse();
    assertThat(heap.formatVerdict()).startsWith("GROWS");
    assertThat(createSeries(Resource.DESCRIPTORS, ROUND_COUNT, round -> 200 + 2L * round).isFlat()).isFalse();
  }

  @Test
  void acceptsWarmUpAndSinglePeaks() {
    assertThat(createSeries(Resource.DESCRIPTORS, ROUND_COUNT,
        round -> round == ROUND_COUNT - 1 ? 5_000 : 20L * Math.min(round, ROUND_COUNT / 3)).isFlat()).isTrue();
  }

  @Test
  void rejectsTooFewSamples() {
    ResourceSeries threads = createSeries(Resource.THREADS, ResourceSeries.MIN_SAMPLE_COUNT - 1, _ -> 40);

    assertThat(threads.isFlat()).isFalse();
    assertThat(threads.formatVerdict()).isEqualTo("UNKNOWN   node 1 THREADS: 5 samples, expected 6");
  }

  private static ResourceSeries createSeries(Resource resource, int sampleCount, IntToLongFunction valueByRound) {
    var series = new ResourceSeries("node 1", resource);
    IntStream.range(0, sampleCount).mapToLong(valueByRound).forEach(series::addSample);
    return series;
  }
}
