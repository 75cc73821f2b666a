package io.tidemark.server.metrics;

import static io.tidemark.server.metrics.HistoryPoints.INTERVAL_MILLIS;
import static io.tidemark.server.metrics.HistoryPoints.MAX_CAPACITY;
import static io.tidemark.server.metrics.HistoryPoints.RETENTION_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.HistoryPoint.ConsumerLag;
import io.tidemark.protocol.model.HistoryPoint.Latency;
import io.tidemark.protocol.model.HistoryPoint.ReplicaLag;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HistoryPointsTest {
  private final HistoryPoints points = new HistoryPoints();

  @Test
  void keepsExactlyTheLastHour() {
    for (int index = 0; index < 2000; index++) {
      addPoint(index, 1, MAX_CAPACITY);
    }
    assertThat(points.listPoints(0)).hasSize(720).first().extracting(HistoryPoint::startMillis)
        .isEqualTo(2000 * INTERVAL_MILLIS - RETENTION_MILLIS);
  }

  @Test
  void mergedPointsKeepTotalsPeaksAndTheNewestInterval() {
    for (int index = 0; index < 720; index++) {
      addPoint(index, index == 100 ? 9000 : 1, 12);
    }
    List<HistoryPoint> merged = points.listPoints(0);
    assertThat(merged).hasSize(12);
    assertThat(merged.stream().mapToLong(HistoryPoint::recordCount).sum()).isEqualTo(7200);
    assertThat(merged.getLast().endMillis() - merged.getLast().startMillis()).isEqualTo(INTERVAL_MILLIS);
    assertThat(merged).filteredOn(point -> point.latency().orElseThrow().maxMicros() == 9000).singleElement()
        .satisfies(point -> {
          assertThat(100 * INTERVAL_MILLIS).isBetween(point.startMillis(), point.endMillis());
          assertThat(point.replicaLags()).contains(List.of(new ReplicaLag(3, 9000, 9000)));
          assertThat(point.consumerLags()).containsExactly(new ConsumerLag("reader", 9000));
        });
  }

  @Test
  void idleTimeTakesNoFurtherPoint() {
    addPoint(0, 1, MAX_CAPACITY);
    points.extendLastPoint(2 * RETENTION_MILLIS);
    points.compactPoints(MAX_CAPACITY);
    assertThat(points.listPoints(RETENTION_MILLIS)).extracting(HistoryPoint::endMillis)
        .containsExactly(2 * RETENTION_MILLIS);
  }

  @Test
  void pointAfterAClockStepReplacesThoseItOverlaps() {
    List.of(0, 1, 2, 3, 1).forEach(index -> addPoint(index, 1, MAX_CAPACITY));
    assertThat(points.listPoints(0)).extracting(HistoryPoint::startMillis).containsExactly(0L, INTERVAL_MILLIS);
  }

  @Test
  void idleLogsLeaveTheirShareToBusyOnes() {
    int[] countsBySize = new int[MAX_CAPACITY + 1];
    countsBySize[2] = 10_000;
    countsBySize[720] = 100;
    assertThat(HistoryPoints.computeCapacity(countsBySize, 140_000)).isEqualTo(MAX_CAPACITY);
    assertThat(HistoryPoints.computeCapacity(countsBySize, 40_000)).isEqualTo(100);
    countsBySize[2] = 0;
    countsBySize[720] = 10_000;
    assertThat(HistoryPoints.computeCapacity(countsBySize, 140_000)).isEqualTo(14);
  }

  @Test
  void latencySummaryHasAnExactMeanAndMaximum() {
    var histogram = new LatencyHistogram();
    for (int micros = 1; micros <= 1000; micros++) {
      histogram.addDuration(1000L * micros);
    }
    assertThat(histogram.summarizeDurations()).isEqualTo(new Latency(1000, 500, 990, 1000));
  }

  private void addPoint(int index, long peak, int capacity) {
    points.addPoint(new HistoryPoint(index * INTERVAL_MILLIS, (index + 1) * INTERVAL_MILLIS, 1, 1, 10, 1000,
        Optional.of(new Latency(1, peak, peak, peak)), Optional.of(List.of(new ReplicaLag(3, peak, peak))),
        List.of(new ConsumerLag("reader", peak))));
    points.compactPoints(capacity);
  }
}
