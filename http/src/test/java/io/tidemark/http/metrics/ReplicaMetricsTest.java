package io.tidemark.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.metrics.ReplicaSample;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReplicaMetricsTest {
  private static final ReplicaStatus STATUS =
      new ReplicaStatus(1, 1, ReplicaStatus.State.ACTIVE, 1, 0, 0, 0, 0, 0, 0, 0, "", null);

  @Test
  void distinguishesReplicasOfTwoLogsWithOneName() {
    List<MetricSnapshot> metrics = new ArrayList<>();

    ReplicaMetrics.collectGauges(
        List.of(createSample(7, "orders"), createSample(9, "orders"), createSample(8, "audit")), metrics::add);

    assertThat(metrics.getFirst().getDataPoints()).extracting(point -> point.getLabels().get("log"))
        .containsExactlyInAnyOrder("orders#7", "orders#9", "audit");
  }

  private static ReplicaSample createSample(long logId, String name) {
    return new ReplicaSample(logId, name, STATUS, Optional.empty());
  }
}
