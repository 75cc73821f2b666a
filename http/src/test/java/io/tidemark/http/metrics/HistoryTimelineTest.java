package io.tidemark.http.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.http.metrics.HistoryTimeline.Span;
import io.tidemark.protocol.model.HistoryPoint;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HistoryTimelineTest {
  @Test
  void prefersTheLeaderOfTheHighestTermAndFillsItsGapsFromFollowers() {
    HistoryPoint cutOff = createPoint(0, 40_000, 9, 0, false);
    HistoryPoint deposedLeader = createPoint(0, 30_000, 1, 1, true);
    HistoryPoint follower = createPoint(10_003, 30_003, 2, 2, false);
    HistoryPoint leader = createPoint(14_998, 20_002, 2, 2, true);
    HistoryPoint afterGap = createPoint(50_000, 55_000, 3, 3, true);
    assertThat(HistoryTimeline.combinePoints(List.of(leader, cutOff, afterGap, follower, deposedLeader), 5_000))
        .containsExactly(new Span(5_000, 10_000, deposedLeader), new Span(10_000, 15_000, follower),
            new Span(15_000, 20_000, leader), new Span(20_000, 30_000, follower), new Span(30_000, 40_000, cutOff),
            new Span(50_000, 55_000, afterGap));
  }

  private static HistoryPoint createPoint(long startMillis, long endMillis, long term, int leaderId, boolean isLeader) {
    return new HistoryPoint(startMillis, endMillis, term, leaderId, 0, 0, Optional.empty(),
        isLeader ? Optional.of(List.of()) : Optional.empty(), List.of());
  }
}
