package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.CheckedSession;
import io.tidemark.simulation.cluster.SimulatedClient;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.invariant.CommittedLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A session of the production client, with a record of what was acknowledged and how soon. */
final class Producer {
  static final int LARGE_VALUE_BYTES = Scenario.SEGMENT_BYTES / 3;
  private static final int SMALL_VALUE_BYTES = 200;
  private static final Duration APPEND_INTERVAL = ofMillis(10);

  private final SimulatedCluster cluster;
  private final CheckedSession session;
  private final NavigableMap<Long, byte[]> valuesByOffset = new TreeMap<>();
  private final List<CompletableFuture<Long>> outcomes = new ArrayList<>();
  private long maxLatencyNanos;

  Producer(SimulatedCluster cluster, SimulatedClient client, Response.LogLocation log) {
    this.cluster = cluster;
    session = cluster.awaitResult(client.openSession(log, ""));
  }

  CompletableFuture<Long> startAppend() {
    return startAppend(SMALL_VALUE_BYTES);
  }

  CompletableFuture<Long> startAppend(int valueBytes) {
    byte[] value = ByteBuffer.allocate(valueBytes).putInt(outcomes.size()).array();
    long startNanos = cluster.getScheduler().getNowNanos();
    outcomes.add(session.append(LogRequest.NO_NUMBER, value).whenComplete((offset, error) -> {
      if (error == null) {
        valuesByOffset.put(offset, value);
        maxLatencyNanos = Math.max(maxLatencyNanos, cluster.getScheduler().getNowNanos() - startNanos);
      }
    }));
    return outcomes.getLast();
  }

  /** Returns the record's offset once it is acknowledged. */
  long appendRecord() {
    return cluster.awaitResult(startAppend());
  }

  /** Appends records of which two fit in a segment, and waits for each. */
  void appendSegments(int segmentCount) {
    for (int index = 0; index < 2 * segmentCount; index++) {
      cluster.awaitResult(startAppend(LARGE_VALUE_BYTES));
    }
  }

  /** Appends at a fixed rate, without waiting for acknowledgements. */
  List<CompletableFuture<Long>> appendFor(Duration duration) {
    List<CompletableFuture<Long>> started = new ArrayList<>();
    for (long count = duration.dividedBy(APPEND_INTERVAL); count > 0; count--) {
      started.add(startAppend());
      cluster.runFor(APPEND_INTERVAL);
    }
    return started;
  }

  void awaitOutcomes() {
    cluster.runUntil("the outcome of every append", () -> outcomes.isEmpty() || outcomes.getLast().isDone(),
        Scenario.TIMEOUT);
  }

  /** Requires that every append so far succeeds, and returns the highest latency since the previous call. */
  Duration awaitAcknowledgements() {
    outcomes.forEach(cluster::awaitResult);
    Duration maxLatency = Duration.ofNanos(maxLatencyNanos);
    maxLatencyNanos = 0;
    return maxLatency;
  }

  /** Checks the result of a read from {@code floorOffset} to the end of the log. */
  void verifyAcknowledgedRecords(List<CommittedLog.StoredRecord> records, long floorOffset) {
    Map<Long, byte[]> readValues = records.stream()
        .collect(Collectors.toMap(CommittedLog.StoredRecord::offset, CommittedLog.StoredRecord::value));
    valuesByOffset.tailMap(floorOffset)
        .forEach((offset, value) -> assertThat(readValues.get(offset)).as("offset %d", offset).isEqualTo(value));
  }
}
