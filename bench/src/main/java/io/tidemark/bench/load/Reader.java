package io.tidemark.bench.load;

import io.tidemark.bench.verify.ReadVerifier;
import io.tidemark.bench.verify.Violation;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.MissingRangeException;
import io.tidemark.client.RecordBatch;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** One reading service: a client, its pauses and rate limit, and its statistics. Each of its logs has a thread. */
final class Reader {
  static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private static final long PAUSE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double MAX_BURST_NANOS = 10e6;

  final Workload.ReaderGroup group;
  final String consumerName;
  /** The reader's index in its group. */
  final int index;
  final TidemarkClient client;
  final LongAdder checkpointCount = new LongAdder();
  final LongAdder evictionCount = new LongAdder();

  private final RunContext context;
  private final Histogram latencies = Latencies.createHistogram();
  private final LongConsumer latencyRecorder = this::recordLatency;
  private long measuredReadCount;
  private long receivedBytes;
  private long recordBytes;
  private long receiveNanos;
  private long oldestSendNanos;
  private long newestSendNanos = -1;
  private double nextRecordNanos;
  private volatile boolean paused;

  /** What a reader has measured. */
  record Report(String groupName, long measuredReadCount, long evictionCount, long checkpointCount, byte[] latencies,
      long receivedBytes, long recordBytes) {}

  Reader(RunContext context, Workload.ReaderGroup group, int index, String consumerName, String rack) {
    this.index = index;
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
  synchronized void processBatch(RecordBatch batch, Function<CursorView, ReadVerifier> selectVerifier, long nowNanos) {
    receiveNanos = Math.max(receiveNanos, nowNanos);
    oldestSendNanos = Long.MAX_VALUE;
    receivedBytes += batch.getSizeBytes();
    recordBytes += CursorView.verifyRecords(batch, selectVerifier, latencyRecorder);
    if (oldestSendNanos != Long.MAX_VALUE) {
      context.timeline.recordRead(oldestSendNanos, nowNanos - oldestSendNanos);
    }
  }

  /** The name is unique, so it exists only if another instance or an attempt with an unknown outcome has succeeded. */
  void registerConsumer(BenchLog log, ConsumerRegistration registration) {
    try {
      client.getAdmin().registerConsumer(log.name(), registration);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.CONSUMER_EXISTS) {
        throw e;
      }
    }
  }

  void countCheckpoint(CompletableFuture<?> checkpoint) {
    checkpoint.whenComplete((_, error) -> {
      if (error == null) {
        checkpointCount.increment();
      } else {
        context.recordClientError(error);
      }
    });
  }

  /** Reports that a protected consumer has lost records, and returns the exception that ends its task. */
  IllegalStateException reportEviction(BenchLog log, long offset, MissingRangeException error) {
    log.history().report(Violation.READER_EVICTED, offset, consumerName + " got " + error.getMessage());
    return new IllegalStateException("consumer " + consumerName + " cannot continue", error);
  }

  /** Returns the latest intended send time of any record that this reader has received. */
  synchronized long getNewestSendNanos() {
    return newestSendNanos;
  }

  synchronized Report createReport() {
    return new Report(group.name(), measuredReadCount, evictionCount.sum(), checkpointCount.sum(),
        Latencies.encodeHistogram(latencies), receivedBytes, recordBytes);
  }

  /** Returns the result keys of a group. */
  static ObjectNode summarize(List<Report> readers, double measuredSeconds) {
    ObjectNode result = JsonNodeFactory.instance.objectNode().put("count", readers.size())
        .put("total_read_rate",
            Math.round(readers.stream().mapToLong(Report::measuredReadCount).sum() / measuredSeconds))
        .put("evictions", readers.stream().mapToLong(Report::evictionCount).sum())
        .put("received_per_record_byte",
            Latencies.round((double) readers.stream().mapToLong(Report::receivedBytes).sum()
                / Math.max(1, readers.stream().mapToLong(Report::recordBytes).sum())));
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
