package io.tidemark.bench.load;

import io.tidemark.protocol.Trial;
import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ObjectNode;

/** What the producers of a run submitted and got back. Thread-safe. */
public final class AppendStatistics {
  private final Workload workload;
  private final Timeline timeline;
  private final Histogram latencies = Latencies.createSharedHistogram(3);
  private final Histogram sendDelays = Latencies.createSharedHistogram(3);
  private final LatenciesByLog latenciesByLog;
  private final LongAdder scheduledCount = new LongAdder();
  private final LongAdder measuredScheduledCount = new LongAdder();
  private final LongAdder acknowledgedCount = new LongAdder();
  private final LongAdder measuredAcknowledgedCount = new LongAdder();
  private final LongAdder failedCount = new LongAdder();
  private final AcknowledgementTimes acknowledgementTimes = new AcknowledgementTimes();
  private final AtomicLong newestAcknowledgedSendNanos = new AtomicLong(-1);

  private record Report(long scheduledCount, long measuredScheduledCount, long acknowledgedCount,
      long measuredAcknowledgedCount, long failedCount, byte[] latencies, byte[] sendDelays,
      List<byte[]> latenciesByLog, byte[] acknowledgementTimes, List<Timeline.Second> seconds) {}

  AppendStatistics(Workload workload, Timeline timeline) {
    this.workload = workload;
    this.timeline = timeline;
    latenciesByLog = new LatenciesByLog(workload.logs().count());
  }

  public long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  public long getScheduledCount() {
    return scheduledCount.sum();
  }

  /** Returns the number of records that are due but neither acknowledged nor failed. */
  public long getPendingCount() {
    long finishedCount = acknowledgedCount.sum() + failedCount.sum();
    return scheduledCount.sum() - finishedCount;
  }

  /** Returns the latest intended send time of any acknowledged record. No record is sent before that time. */
  public long getNewestAcknowledgedSendNanos() {
    return newestAcknowledgedSendNanos.get();
  }

  /** Returns the latencies of the measured interval, in microseconds. */
  public Histogram copyLatencies() {
    return latencies.copy();
  }

  long getUnacknowledgedCount() {
    return scheduledCount.sum() - acknowledgedCount.sum();
  }

  void recordSend(long intendedNanos, long nowNanos) {
    scheduledCount.increment();
    if (workload.isMeasured(intendedNanos)) {
      measuredScheduledCount.increment();
      Latencies.record(sendDelays, nowNanos - intendedNanos);
    }
  }

  void recordFailure() {
    failedCount.increment();
  }

  void recordAcknowledgement(int logIndex, long intendedNanos, long nowNanos) {
    timeline.recordAcknowledgement(intendedNanos, nowNanos - intendedNanos);
    if (Trial.ENABLED && (intendedNanos >> 4) % 4 == 0) {
      Trial.record("ack", nowNanos - intendedNanos);
    }
    if (workload.isMeasured(intendedNanos)) {
      Latencies.record(latencies, nowNanos - intendedNanos);
      latenciesByLog.recordLatency(logIndex, nowNanos - intendedNanos);
    }
    if (workload.isMeasured(nowNanos)) {
      measuredAcknowledgedCount.increment();
    }
    newestAcknowledgedSendNanos.accumulateAndGet(intendedNanos, Math::max);
    endGap(nowNanos);
    acknowledgedCount.increment();
  }

  /** Ends the current interval without acknowledgements. It counts if it overlaps the measured interval. */
  void endGap(long nowNanos) {
    acknowledgementTimes.recordTime(nowNanos);
  }

  /** Adds the figures and the timelines of the other processes to this one's. Call it after the load. */
  void mergeProcesses(ProcessGroup group) throws IOException, InterruptedException {
    Report own = new Report(scheduledCount.sum(), measuredScheduledCount.sum(), acknowledgedCount.sum(),
        measuredAcknowledgedCount.sum(), failedCount.sum(), Latencies.encodeHistogram(latencies),
        Latencies.encodeHistogram(sendDelays), latenciesByLog.encodeHistograms(), acknowledgementTimes.encodeTimes(),
        timeline.encodeSeconds());
    for (Report other : group.exchangeWithOthers("appends", own, Report.class)) {
      scheduledCount.add(other.scheduledCount);
      measuredScheduledCount.add(other.measuredScheduledCount);
      acknowledgedCount.add(other.acknowledgedCount);
      measuredAcknowledgedCount.add(other.measuredAcknowledgedCount);
      failedCount.add(other.failedCount);
      latencies.add(Latencies.decodeHistogram(other.latencies));
      sendDelays.add(Latencies.decodeHistogram(other.sendDelays));
      latenciesByLog.addHistograms(other.latenciesByLog);
      acknowledgementTimes.addTimes(other.acknowledgementTimes);
      timeline.addSeconds(other.seconds);
    }
  }

  void addToResult(ObjectNode result) {
    result.put("offered_rate", Math.round(measuredScheduledCount.sum() / workload.getMeasuredSeconds()));
    result.put("achieved_rate", Math.round(measuredAcknowledgedCount.sum() / workload.getMeasuredSeconds()));
    result.set("ack_ms", Latencies.summarize(latencies));
    latenciesByLog.addToResult(result);
    result.put("longest_ack_gap_ms", Latencies
        .round(acknowledgementTimes.findLongestGapNanos(workload.warmupNanos(), workload.durationNanos()) / 1e6));
    result.set("send_delay_ms", Latencies.summarize(sendDelays));
  }
}
