package io.tidemark.bench.load;

import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Histograms of latencies in microseconds. */
public final class Latencies {
  private static final long MAX_MICROS = TimeUnit.HOURS.toMicros(1);

  private Latencies() {}

  static Histogram createHistogram() {
    return new Histogram(MAX_MICROS, 3);
  }

  static AtomicHistogram createSharedHistogram(int significantDigits) {
    return new AtomicHistogram(MAX_MICROS, significantDigits);
  }

  static void record(Histogram histogram, long latencyNanos) {
    histogram.recordValue(Math.clamp(latencyNanos / 1000, 0, MAX_MICROS));
  }

  public static Histogram merge(Stream<? extends Histogram> histograms) {
    Histogram total = createHistogram();
    histograms.forEach(total::add);
    return total;
  }

  /** Returns the percentiles in milliseconds, or a JSON null if the histogram is empty. */
  public static JsonNode summarize(Histogram histogram) {
    if (histogram.getTotalCount() == 0) {
      return JsonNodeFactory.instance.nullNode();
    }
    return JsonNodeFactory.instance.objectNode()
        .put("p50", round(histogram.getValueAtPercentile(50) / 1e3))
        .put("p99", round(histogram.getValueAtPercentile(99) / 1e3))
        .put("p999", round(histogram.getValueAtPercentile(99.9) / 1e3))
        .put("max", round(histogram.getMaxValue() / 1e3));
  }

  /** Rounds to two decimals. */
  public static double round(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
