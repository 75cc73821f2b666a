package io.tidemark.bench.load;

import io.tidemark.client.LogStatus;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.model.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import tools.jackson.databind.node.ObjectNode;

/** Measures the readers and replicas of the first log that start behind its end, until they reach it. Thread-safe. */
final class CatchUps {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private final RunContext context;
  private final List<CatchUp> catchUps = new ArrayList<>();
  /** The end that replicas have reported to readers. It includes the appends of other processes. */
  private final AtomicLong reportedEndOffset = new AtomicLong();

  private record Report(String subject, boolean finished, long startNanos, long endNanos, long recordCount) {}

  /** The progress of one reader or replica. */
  final class CatchUp {
    private final String subject;
    private final long startNanos = context.clock.getNanos();
    private final long startOffset;
    private long lastNanos = startNanos;
    private long lastOffset;
    /** The acknowledged end at the previous observation. Passing it means lagging by less than one observation. */
    private long targetOffset = getEndOffset();
    private boolean finished;

    private CatchUp(String subject, long startOffset) {
      this.subject = subject;
      this.startOffset = startOffset;
      lastOffset = startOffset;
    }

    /** Notes that the subject has all records below {@code offset}, and returns whether the measurement has ended. */
    synchronized boolean recordProgress(long offset) {
      if (!finished && !context.clock.isStopped()) {
        lastNanos = context.clock.getNanos();
        lastOffset = Math.max(lastOffset, offset);
        finished = offset >= targetOffset;
        targetOffset = getEndOffset();
      }
      return finished || context.clock.isStopped();
    }

    private synchronized Report createReport() {
      return new Report(subject, finished, startNanos, lastNanos, lastOffset - startOffset);
    }
  }

  CatchUps(RunContext context) {
    this.context = context;
  }

  synchronized CatchUp startCatchUp(String subject, long startOffset) {
    catchUps.add(new CatchUp(subject, startOffset));
    return catchUps.getLast();
  }

  /** Follows the durable offset of a restarted node's replica. Records below the floor are skipped, not counted. */
  void measureReplica(TidemarkAdmin admin, int nodeId) throws InterruptedException {
    CatchUp catchUp = null;
    while (context.clock.waitUntil(context.clock.getNanos() + POLL_INTERVAL_NANOS)) {
      LogStatus log;
      try {
        log = admin.getLogStatus(context.logs.getFirst().name());
      } catch (TidemarkException e) {
        context.recordClientError(e);
        continue;
      }
      Optional<Long> durableOffset = log.replicas().stream().flatMap(replica -> replica.status().stream())
          .filter(status -> status.nodeId() == nodeId && status.leaderId() != 0).map(ReplicaStatus::durableOffset)
          .findFirst();
      if (durableOffset.isEmpty()) {
        continue;
      }
      if (catchUp == null) {
        catchUp = startCatchUp("node " + nodeId, Math.max(durableOffset.get(), log.floorOffset()));
      } else if (catchUp.recordProgress(durableOffset.get())) {
        return;
      }
    }
  }

  void raiseEndOffset(long endOffset) {
    reportedEndOffset.accumulateAndGet(endOffset, Math::max);
  }

  /** Adds the catch-ups of all processes. Call it after the timelines are merged. */
  synchronized void addToResult(ObjectNode result) throws IOException, InterruptedException {
    List<Report> reports = context.group
        .exchangeValues("catch-ups", catchUps.stream().map(CatchUp::createReport).toArray(Report[]::new),
            Report[].class)
        .stream().flatMap(Stream::of).toList();
    for (Report report : reports) {
      double seconds = Math.max(1, report.endNanos - report.startNanos) / 1e9;
      result.withArrayProperty("catch_ups").addObject().put("subject", report.subject).put("finished", report.finished)
          .put("start_s", Latencies.round(report.startNanos / 1e9)).put("seconds", Latencies.round(seconds))
          .put("records", report.recordCount).put("records_per_s", Math.round(report.recordCount / seconds))
          .set("ack_ms", context.timeline.summarizeAcknowledgements(report.startNanos, report.endNanos));
    }
  }

  private long getEndOffset() {
    return Math.max(context.logs.getFirst().history().getAcknowledgedEndOffset(), reportedEndOffset.get());
  }
}
