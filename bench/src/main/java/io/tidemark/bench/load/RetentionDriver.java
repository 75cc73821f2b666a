package io.tidemark.bench.load;

import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Publishes the snapshots that allow the logs to be cut, and checks the floors that result. */
final class RetentionDriver {
  private static final long FLOOR_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RunContext context;
  private final TidemarkClient client;
  private final LongAdder snapshotCount = new LongAdder();

  RetentionDriver(RunContext context) {
    this.context = context;
    client = context.createClient("");
  }

  /**
   * @param unreadLogIndexes the logs that no reader covers. Their publishers read the records before each snapshot,
   *     since the final read could not verify them after a cut.
   */
  void startTasks(TaskGroup tasks, Set<Integer> unreadLogIndexes) {
    long intervalNanos = context.assignment.isCoordinator() ? context.snapshots.intervalNanos() : 0;
    for (int index = 0; intervalNanos > 0 && index < context.logs.size(); index++) {
      BenchLog log = context.logs.get(index);
      long firstNanos = intervalNanos + intervalNanos / context.logs.size() * index;
      boolean readsRecords = unreadLogIndexes.contains(index);
      tasks.start(() -> publishSnapshots(log, firstNanos, intervalNanos, readsRecords));
    }
    tasks.start(this::checkFloors);
  }

  long getSnapshotCount() {
    return snapshotCount.sum();
  }

  private void publishSnapshots(BenchLog log, long firstNanos, long intervalNanos, boolean readsRecords)
      throws InterruptedException {
    long publishedOffset = 0;
    long readOffset = 0;
    long dueNanos = firstNanos;
    while (context.clock.waitUntil(dueNanos)) {
      long offset = log.history().getAcknowledgedEndOffset();
      if (offset > publishedOffset) {
        log.retention().noteSnapshot(offset);
        try {
          if (readsRecords) {
            verifyRecordsFrom(log, readOffset);
            readOffset = offset;
          }
          client.getSnapshots().publishSnapshot(log.name(), offset, SnapshotInfo.DEFAULT_KIND,
              log.retention().createSnapshotContent(offset, context.snapshots.sizeBytes()));
          publishedOffset = offset;
          snapshotCount.increment();
        } catch (TidemarkException e) {
          context.recordClientError(e);
        }
      }
      dueNanos = Math.max(dueNanos + intervalNanos, context.clock.getNanos());
    }
  }

  private void verifyRecordsFrom(BenchLog log, long offset) {
    try (LogReader reader = log.history().checkEndOffset(
        () -> client.openReader(log.name(), ReadOptions.fromOffset(offset)), LogReader::getEndOffset)) {
      FinalRead.verifyRecords(log, reader);
    }
  }

  /** Queries the logs in turn. */
  private void checkFloors() throws InterruptedException {
    for (int round = 0; context.clock.waitUntil(context.clock.getNanos() + FLOOR_CHECK_INTERVAL_NANOS); round++) {
      try {
        checkOffsets(client, context.logs.get(round % context.logs.size()));
      } catch (TidemarkException e) {
        context.recordClientError(e);
      }
    }
  }

  /** Queries and checks the floor and the end of a log. */
  static Response.Offsets checkOffsets(TidemarkClient client, BenchLog log) {
    Response.Offsets offsets = log.history().checkEndOffset(() -> client.getAdmin().getOffsets(log.name()),
        Response.Offsets::endOffset);
    log.retention().checkFloor(offsets.floorOffset());
    return offsets;
  }
}
