package io.tidemark.bench.load;

import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/** The append latencies of each log, so that the busy logs do not hide those of the quiet ones. Thread-safe. */
final class LatenciesByLog {
  private static final int QUIETEST_DIVISOR = 10;
  /** A 99th percentile of fewer samples is only their maximum. */
  private static final int MIN_SAMPLE_COUNT = 100;

  /** In the order of falling rates; empty for a single log. */
  private final List<Histogram> histograms;

  LatenciesByLog(int logCount) {
    histograms = Stream.<Histogram>generate(() -> Latencies.createSharedHistogram(2))
        .limit(logCount > 1 ? logCount : 0).toList();
  }

  void recordLatency(int logIndex, long latencyNanos) {
    if (!histograms.isEmpty()) {
      Latencies.record(histograms.get(logIndex), latencyNanos);
    }
  }

  List<byte[]> encodeHistograms() {
    return histograms.stream().map(Latencies::encodeHistogram).toList();
  }

  void addHistograms(List<byte[]> encoded) {
    for (int index = 0; index < encoded.size(); index++) {
      histograms.get(index).add(Latencies.decodeHistogram(encoded.get(index)));
    }
  }

  void addToResult(ObjectNode result) {
    if (histograms.isEmpty()) {
      return;
    }
    int quietCount = Math.ceilDiv(histograms.size(), QUIETEST_DIVISOR);
    result.set("busiest_log_ack_ms", Latencies.summarize(histograms.getFirst()));
    result.set("quietest_logs_ack_ms",
        Latencies.summarize(Latencies.merge(histograms.reversed().stream().limit(quietCount))));
    histograms.stream().filter(histogram -> histogram.getTotalCount() >= MIN_SAMPLE_COUNT)
        .mapToLong(histogram -> histogram.getValueAtPercentile(99)).max()
        .ifPresent(micros -> result.put("worst_log_ack_p99_ms", Latencies.round(micros / 1e3)));
  }
}
