package io.tidemark.server.replica;

import io.tidemark.server.loop.EventLoopContext;
import io.tidemark.server.metrics.HistoryPoints;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Records the history of the replicas on one event loop, within its share of the heap. It sends no message and wakes no
 * idle log. See journal/decisions/230-log-history.md.
 */
public final class HistoryRecorder {
  /** The size of a leader's point with five lagging replicas and five lagging consumers. */
  private static final int POINT_BYTES = 540;
  private static final int REPLICAS_PER_ROUND = 64;
  /** Appends run between two rounds. */
  private static final long ROUND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ReplicaManager replicas;
  private final EventLoopContext loop;
  private final long maxPointCount;
  private final int[] countsBySize = new int[HistoryPoints.MAX_CAPACITY + 1];
  private int capacity = HistoryPoints.MAX_CAPACITY;

  private HistoryRecorder(ReplicaManager replicas, EventLoopContext loop) {
    this.replicas = replicas;
    this.loop = loop;
    maxPointCount = replicas.getResources().getHistoryBytes() / POINT_BYTES / replicas.getLoopContexts().size();
  }

  /** Starts a recorder on each event loop. It ends with that loop. */
  public static void startRecorders(ReplicaManager replicas) {
    for (EventLoopContext loop : replicas.getLoopContexts()) {
      loop.eventLoop().execute(new HistoryRecorder(replicas, loop)::schedulePass);
    }
  }

  /** All nodes end their intervals at the same instants, so that the points of a log's replicas line up. */
  private void schedulePass() {
    long delayMillis =
        HistoryPoints.INTERVAL_MILLIS - replicas.getClock().getTimeMillis() % HistoryPoints.INTERVAL_MILLIS;
    loop.eventLoop().schedule(TimeUnit.MILLISECONDS.toNanos(delayMillis + 1), () -> {
      long nowMillis = replicas.getClock().getTimeMillis();
      recordRound(replicas.getReplicasOf(loop).values().iterator(), nowMillis);
    });
  }

  private void recordRound(Iterator<LogReplica> remaining, long nowMillis) {
    for (int count = 0; count < REPLICAS_PER_ROUND && remaining.hasNext(); count++) {
      HistoryPoints points = remaining.next().recordHistory(nowMillis);
      points.compactPoints(capacity);
      countsBySize[points.getSize()]++;
    }
    if (remaining.hasNext()) {
      loop.eventLoop().schedule(ROUND_DELAY_NANOS, () -> recordRound(remaining, nowMillis));
    } else {
      capacity = HistoryPoints.computeCapacity(countsBySize, maxPointCount);
      Arrays.fill(countsBySize, 0);
      schedulePass();
    }
  }
}
