package io.tidemark.bench.load;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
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

  /** Returns the form in which processes exchange a histogram. It has no bytes if the histogram is empty. */
  public static byte[] encodeHistogram(Histogram histogram) {
    if (histogram.getTotalCount() == 0) {
      return new byte[0];
    }
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    // A histogram keeps the buffers with which it was encoded, so a copy is encoded.
    return Arrays.copyOf(buffer.array(), histogram.copy().encodeIntoCompressedByteBuffer(buffer));
  }

  public static Histogram decodeHistogram(byte[] encoded) {
    try {
      return encoded.length == 0 ? new Histogram(1)
          : Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0);
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a process reported an invalid histogram", e);
    }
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
