package io.tidemark.http.metrics;

import static io.tidemark.server.metrics.HistoryPoints.INTERVAL_MILLIS;

import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.server.metrics.HistoryPoints;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses, for each interval, the point of the replica that knew most. */
final class HistoryTimeline {
  /** A replica without a leader may just have been cut off, and a leader of an older term may have been deposed. */
  private static final Comparator<HistoryPoint> AUTHORITY_ORDER =
      Comparator.<HistoryPoint, Boolean>comparing(point -> point.leaderId() != 0).thenComparingLong(HistoryPoint::term)
          .thenComparing(point -> point.replicaLags().isPresent()).thenComparingLong(HistoryPoint::recordCount);

  /** The time for which {@code point} was chosen. */
  record Span(long startMillis, long endMillis, HistoryPoint point) {}

  private HistoryTimeline() {}

  /** Returns spans from {@code fromMillis} on, oldest first. A time that no point covers has none. */
  static List<Span> combinePoints(List<HistoryPoint> points, long fromMillis) {
    SortedMap<Long, HistoryPoint> pointsByInterval = new TreeMap<>();
    long firstInterval = fromMillis / INTERVAL_MILLIS;
    for (HistoryPoint point : points) {
      long endInterval = Math.min(roundToInterval(point.endMillis()), firstInterval + HistoryPoints.MAX_CAPACITY + 1);
      for (long index = Math.max(firstInterval, roundToInterval(point.startMillis())); index < endInterval; index++) {
        pointsByInterval.merge(index, point, (left, right) -> AUTHORITY_ORDER.compare(left, right) < 0 ? right : left);
      }
    }
    List<Span> spans = new ArrayList<>();
    pointsByInterval.forEach((index, point) -> {
      boolean continuesSpan = !spans.isEmpty() && spans.getLast().point().equals(point);
      long startMillis = continuesSpan ? spans.removeLast().startMillis() : index * INTERVAL_MILLIS;
      spans.add(new Span(startMillis, (index + 1) * INTERVAL_MILLIS, point));
    });
    return spans;
  }

  private static long roundToInterval(long timeMillis) {
    return (timeMillis + INTERVAL_MILLIS / 2) / INTERVAL_MILLIS;
  }
}
