package io.tidemark.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.SegmentTable;
import io.tidemark.protocol.message.Response;
import io.tidemark.simulation.cluster.SimulatedCluster;
import io.tidemark.simulation.invariant.CommittedLog;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A log whose retain-bytes is small for its append rate. */
class SegmentSizeTest {
  private static final int VALUE_BYTES = 16 << 10;
  /** 512 KiB, for segments of 64 KiB at a low rate. */
  private static final int RETAINED_RECORD_COUNT = 32;

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeSetting("disk-capacity", "1GiB").start();
  private final Response.LogLocation log = cluster.createLog("events", Map.of("max-bytes", "128MiB", "retain-bytes",
      Integer.toString(RETAINED_RECORD_COUNT * VALUE_BYTES), "snapshot-policy", "position"));
  private final Producer producer = new Producer(cluster, cluster.getClient(), log);
  private final SegmentTable segments =
      cluster.awaitLeader(log.logId()).findReplica(log.logId()).orElseThrow().getRaft().getSegments();

  @Test
  void highRateStartsFewSegmentsAndKeepsRetainBytes() {
    Set<Long> startIndexes = new HashSet<>();
    CommittedLog committed = cluster.getCommittedLog(log.logId());

    for (int recordCount = 1; recordCount <= 400; recordCount++) {
      appendRecord(ofMillis(10));
      startIndexes.add(segments.getLastStart().getIndex());
      assertThat(committed.getCommitOffset() - committed.getRetention().floorOffset())
          .isGreaterThanOrEqualTo(Math.min(recordCount, RETAINED_RECORD_COUNT * 3 / 4));
    }

    // Segments of 64 KiB would hold three records each.
    assertThat(startIndexes).hasSizeLessThan(12);
    assertThat(committed.getRetention().floorOffset()).isGreaterThan(200);
  }

  @Test
  void lowRateAfterHighRateIsCutToRetainBytes() {
    for (int recordCount = 0; recordCount < 50; recordCount++) {
      appendRecord(ofMillis(10));
    }

    for (int recordCount = 0; recordCount < 120; recordCount++) {
      appendRecord(ofSeconds(1));
    }

    CommittedLog committed = cluster.getCommittedLog(log.logId());
    assertThat(committed.getCommitOffset() - committed.getRetention().floorOffset())
        .isBetween(RETAINED_RECORD_COUNT * 3L / 4, RETAINED_RECORD_COUNT + 2L);
  }

  private void appendRecord(Duration delay) {
    cluster.awaitResult(producer.startAppend(VALUE_BYTES));
    cluster.runFor(delay);
  }
}
