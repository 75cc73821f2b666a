package io.tidemark.bench.load;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Latencies by the second of the run in which the record was meant to be sent. Thread-safe. */
public final class Timeline {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AtomicReferenceArray<AtomicHistogram> acknowledgementLatencies;
  private final AtomicLongArray maxReadLatencies;

  /** One process's figures of one second. */
  record Second(byte[] latencies, long maxReadLatencyNanos) {}

  Timeline(long durationNanos) {
    int secondCount = (int) Math.ceilDiv(durationNanos, SECOND_NANOS);
    acknowledgementLatencies = new AtomicReferenceArray<>(secondCount);
    maxReadLatencies = new AtomicLongArray(secondCount);
  }

  public int getSecondCount() {
    return maxReadLatencies.length();
  }

  /** Returns the keys of one line of the latency file. */
  public ObjectNode describeSecond(int second) {
    Histogram latencies = getHistogram(second);
    ObjectNode line = JsonNodeFactory.instance.objectNode().put("second", second)
        .put("acknowledged", latencies.getTotalCount());
    line.set("ack_ms", Latencies.summarize(latencies));
    return line.put("append_to_read_max_ms", Latencies.round(maxReadLatencies.get(second) / 1e6));
  }

  /** Returns the append latencies of the seconds that overlap an interval. */
  JsonNode summarizeAcknowledgements(long startNanos, long endNanos) {
    return Latencies.summarize(Latencies.merge(IntStream
        .range((int) (startNanos / SECOND_NANOS), Math.min((int) (endNanos / SECOND_NANOS) + 1, getSecondCount()))
        .mapToObj(this::getHistogram)));
  }

  void recordAcknowledgement(long intendedNanos, long latencyNanos) {
    Latencies.record(getHistogram((int) (intendedNanos / SECOND_NANOS)), latencyNanos);
  }

  void recordRead(long intendedNanos, long latencyNanos) {
    int second = (int) (intendedNanos / SECOND_NANOS);
    if (latencyNanos > maxReadLatencies.get(second)) {
      maxReadLatencies.accumulateAndGet(second, latencyNanos, Math::max);
    }
  }

  List<Second> encodeSeconds() {
    return IntStream.range(0, getSecondCount())
        .mapToObj(second -> new Second(acknowledgementLatencies.get(second) == null ? new byte[0]
            : Latencies.encodeHistogram(getHistogram(second)), maxReadLatencies.get(second)))
        .toList();
  }

  void addSeconds(List<Second> seconds) {
    for (int second = 0; second < seconds.size(); second++) {
      getHistogram(second).add(Latencies.decodeHistogram(seconds.get(second).latencies));
      maxReadLatencies.accumulateAndGet(second, seconds.get(second).maxReadLatencyNanos, Math::max);
    }
  }

  private Histogram getHistogram(int second) {
    if (acknowledgementLatencies.get(second) == null) {
      acknowledgementLatencies.compareAndSet(second, null, Latencies.createSharedHistogram(2));
    }
    return acknowledgementLatencies.get(second);
  }
}
