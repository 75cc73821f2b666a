package io.tidemark.bench.load;

import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One reading service: a client, its pauses and rate limit, and its statistics. Each of its logs has a thread. */
final class Reader {
  private static final long PAUSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double MAX_BURST_NANOS = 10e6;

  final Workload.ReaderGroup group;
  final String consumerName;
  final TidemarkClient client;
  final LongAdder checkpointCount = new LongAdder();
  final LongAdder evictionCount = new LongAdder();

  private final RunContext context;
  private final Histogram latencies = Latencies.createHistogram();
  private final LongConsumer latencyRecorder = this::recordLatency;
  private long measuredReadCount;
  private long receiveNanos;
  private long oldestSendNanos;
  private long newestSendNanos = -1;
  private double nextRecordNanos;
  private volatile boolean paused;

  /** What a reader has measured. */
  record Report(String groupName, long measuredReadCount, long evictionCount, long checkpointCount, byte[] latencies) {}

  Reader(RunContext context, Workload.ReaderGroup group, String consumerName, String rack) {
    this.context = context;
    this.group = group;
    this.consumerName = consumerName;
    client = context.createReaderClient(rack);
  }

  void setPaused(boolean value) {
    paused = value;
  }

  /** Waits out the pauses. They end with the load, so that the reader can finish. */
  void waitWhilePaused() throws InterruptedException {
    RunClock clock = context.clock;
    for (Workload.Pause pause : group.pauses()) {
      if (clock.getNanos() >= pause.startNanos()) {
        clock.waitUntil(pause.endNanos());
      }
    }
    while (paused && !clock.isStopped()) {
      clock.waitUntil(clock.getNanos() + PAUSE_POLL_NANOS);
    }
  }

  /** Verifies and measures a batch that was received at {@code nowNanos}. Only this reader's threads share the lock. */
  synchronized void processBatch(RecordBatch batch, ReadVerifier verifier, long nowNanos) {
    receiveNanos = Math.max(receiveNanos, nowNanos);
    oldestSendNanos = Long.MAX_VALUE;
    CursorView.verifyBatch(batch, verifier, latencyRecorder);
    if (oldestSendNanos != Long.MAX_VALUE) {
      context.timeline.recordRead(oldestSendNanos, nowNanos - oldestSendNanos);
    }
  }

  /** Returns the latest intended send time of any record that this reader has received. */
  synchronized long getNewestSendNanos() {
    return newestSendNanos;
  }

  synchronized Report createReport() {
    return new Report(group.name(), measuredReadCount, evictionCount.sum(), checkpointCount.sum(),
        Latencies.encodeHistogram(latencies));
  }

  /** Returns the result keys of a group. */
  static ObjectNode summarize(List<Report> readers, double measuredSeconds) {
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("count", readers.size())
        .put("total_read_rate",
            Math.round(readers.stream().mapToLong(Report::measuredReadCount).sum() / measuredSeconds))
        .put("evictions", readers.stream().mapToLong(Report::evictionCount).sum());
    return result.set("append_to_read_ms",
        Latencies.summarize(Latencies.merge(readers.stream().map(Report::latencies).map(Latencies::decodeHistogram))));
  }

  private void recordLatency(long intendedNanos) {
    if (group.maxRecordsPerSecond() > 0) {
      waitForRateLimit();
    }
    measuredReadCount += context.workload.isMeasured(receiveNanos) ? 1 : 0;
    oldestSendNanos = Math.min(oldestSendNanos, intendedNanos);
    newestSendNanos = Math.max(newestSendNanos, intendedNanos);
    if (context.workload.isMeasured(intendedNanos)) {
      Latencies.record(latencies, receiveNanos - intendedNanos);
    }
  }

  /** Limits single records, because one poll can return many seconds' worth of them. The limit ends with the load. */
  private void waitForRateLimit() {
    nextRecordNanos = Math.max(nextRecordNanos + 1e9 / group.maxRecordsPerSecond(), receiveNanos - MAX_BURST_NANOS);
    if (nextRecordNanos > receiveNanos) {
      try {
        context.clock.waitUntil((long) nextRecordNanos);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      receiveNanos = context.clock.getNanos();
    }
  }
}
