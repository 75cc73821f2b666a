package io.tidemark.server.metrics;

import io.tidemark.protocol.model.HistoryPoint;
import io.tidemark.protocol.model.HistoryPoint.ConsumerLag;
import io.tidemark.protocol.model.HistoryPoint.Latency;
import io.tidemark.protocol.model.HistoryPoint.ReplicaLag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** One replica's points of the last hour, oldest first. To fit a capacity it merges points, and keeps their peaks. */
public final class HistoryPoints {
  public static final long INTERVAL_MILLIS = 5_000;
  public static final long RETENTION_MILLIS = Duration.ofHours(1).toMillis();
  /** The capacity at which no points are merged. */
  public static final int MAX_CAPACITY = (int) (RETENTION_MILLIS / INTERVAL_MILLIS) + 1;
  private static final int MIN_CAPACITY = 4;
  private static final int MAX_CONSUMER_COUNT = 5;
  /** Makes a merge across a gap or a change of the leader the last choice. */
  private static final double DISCONTINUITY_COST = 1e6;

  private final ArrayList<HistoryPoint> points = new ArrayList<>(0);
  /** The end of the last point. It is a field, so that extending an idle point allocates nothing. */
  private long endMillis;

  /**
   * Returns the highest capacity with which all histories fit in {@code maxPointCount} after one more point each.
   *
   * @param countsBySize the number of histories that have each size
   */
  public static int computeCapacity(int[] countsBySize, long maxPointCount) {
    long growingCount = 0;
    for (int count : countsBySize) {
      growingCount += count;
    }
    long pointCount = 0;
    for (int capacity = 0; capacity < MAX_CAPACITY; capacity++) {
      pointCount += growingCount;
      if (pointCount > maxPointCount) {
        return Math.max(MIN_CAPACITY, capacity);
      }
      growingCount -= countsBySize[capacity];
    }
    return MAX_CAPACITY;
  }

  /** Returns the consumers that a point names: those that are furthest behind. */
  public static List<ConsumerLag> selectConsumers(Stream<ConsumerLag> lags) {
    return selectHighest(lags, Comparator.comparingLong(ConsumerLag::lagRecords), ConsumerLag::name,
        MAX_CONSUMER_COUNT);
  }

  public int getSize() {
    return points.size();
  }

  /** Adds the newest point. After the clock has stepped back, it replaces those that it overlaps. */
  public void addPoint(HistoryPoint point) {
    applyExtension();
    while (!points.isEmpty() && points.getLast().endMillis() > point.startMillis()) {
      points.removeLast();
    }
    points.add(point);
    endMillis = point.endMillis();
  }

  public void extendLastPoint(long newEndMillis) {
    endMillis = newEndMillis;
  }

  /** Removes expired points, and merges others until at most {@code capacity} remain. */
  public void compactPoints(int capacity) {
    int oldSize = points.size();
    while (points.size() > 1 && points.getFirst().endMillis() <= endMillis - RETENTION_MILLIS) {
      points.removeFirst();
    }
    while (points.size() > capacity) {
      applyExtension();
      int index = findCheapestMerge();
      points.set(index, mergePoints(points.get(index), points.remove(index + 1)));
    }
    if (points.size() < oldSize - 1 || points.size() < oldSize && Integer.bitCount(oldSize) == 1) {
      points.trimToSize();
    }
  }

  /** Returns the points that end after {@code fromMillis}. */
  public List<HistoryPoint> listPoints(long fromMillis) {
    applyExtension();
    return points.stream().filter(point -> point.endMillis() > fromMillis).toList();
  }

  private void applyExtension() {
    if (!points.isEmpty() && points.getLast().endMillis() != endMillis) {
      points.add(points.removeLast().withEndMillis(endMillis));
    }
  }

  /** Returns the index of the pair that is shortest for its age, so that recent points keep their resolution. */
  private int findCheapestMerge() {
    int cheapestIndex = 0;
    double lowestCost = Double.MAX_VALUE;
    for (int index = 0; index + 1 < points.size(); index++) {
      HistoryPoint first = points.get(index);
      HistoryPoint second = points.get(index + 1);
      boolean isContinuous = first.endMillis() == second.startMillis() && first.leaderId() == second.leaderId();
      double cost = (isContinuous ? 1 : DISCONTINUITY_COST) * (second.endMillis() - first.startMillis())
          / (endMillis - second.endMillis() + INTERVAL_MILLIS);
      if (cost < lowestCost) {
        lowestCost = cost;
        cheapestIndex = index;
      }
    }
    return cheapestIndex;
  }

  private static HistoryPoint mergePoints(HistoryPoint first, HistoryPoint second) {
    HistoryPoint longer =
        first.endMillis() - first.startMillis() > second.endMillis() - second.startMillis() ? first : second;
    Optional<List<ReplicaLag>> replicaLags = Stream.concat(first.replicaLags().stream(), second.replicaLags().stream())
        .reduce((left, right) -> selectHighest(Stream.concat(left.stream(), right.stream()),
            Comparator.comparingLong(ReplicaLag::lagMillis), ReplicaLag::nodeId, Integer.MAX_VALUE));
    return new HistoryPoint(first.startMillis(), second.endMillis(), longer.term(), longer.leaderId(),
        first.recordCount() + second.recordCount(), first.byteCount() + second.byteCount(),
        Stream.concat(first.latency().stream(), second.latency().stream()).reduce(HistoryPoints::mergeLatencies),
        replicaLags, selectConsumers(Stream.concat(first.consumerLags().stream(), second.consumerLags().stream())));
  }

  private static Latency mergeLatencies(Latency first, Latency second) {
    long batchCount = first.batchCount() + second.batchCount();
    return new Latency(batchCount,
        (first.meanMicros() * first.batchCount() + second.meanMicros() * second.batchCount()) / batchCount,
        Math.max(first.p99Micros(), second.p99Micros()), Math.max(first.maxMicros(), second.maxMicros()));
  }

  /** Returns the highest item of each key, in descending order. */
  private static <T> List<T> selectHighest(Stream<T> items, Comparator<T> order, Function<T, Object> getKey,
      int maxCount) {
    Set<Object> keys = new HashSet<>();
    return List.copyOf(
        items.sorted(order.reversed()).filter(item -> keys.add(getKey.apply(item))).limit(maxCount).toList());
  }
}
