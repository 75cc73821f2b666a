package io.tidemark.faulttests.run;

import io.tidemark.faulttests.history.Event;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** Publishes snapshots of two kinds, trims the log, and reads the new decision records. */
final class RetentionOperator implements Worker {
  private static final int MAX_GAP_MILLIS = 700;
  private static final int MIN_SNAPSHOT_BYTES = 32;
  private static final int MAX_SNAPSHOT_BYTES = 3 << 20;

  private final int maxSnapshotBytes;
  private final Map<String, Long> publishedOffsetByKind = new HashMap<>();
  private long nextDecisionId = 1;

  RetentionOperator(Workload workload) {
    maxSnapshotBytes = (int) Math.min(MAX_SNAPSHOT_BYTES, workload.getBudgetBytes() / 40);
  }

  @Override
  public void runStep(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    Thread.sleep(client.random.nextInt(MAX_GAP_MILLIS));
    switch (client.random.nextInt(6)) {
      case 0 -> trimLog(client);
      case 1 -> publishSnapshot(client, Workload.OTHER_KIND);
      case 2 -> nextDecisionId = client.readDecisions(nextDecisionId);
      default -> publishSnapshot(client, Workload.REQUIRED_KIND);
    }
  }

  /** Asks for as much as possible, so that only the checkpoints and snapshots limit the cut. */
  void trimLog(RecordingClient client) {
    client.recordResult(() -> client.admin.trimLog(client.logName),
        (time, trimmed) -> new Event.Trim(time, trimmed.floorOffset()));
  }

  void publishSnapshot(RecordingClient client, String kind) {
    long offset = client.queryOffsets().endOffset();
    if (offset <= publishedOffsetByKind.getOrDefault(kind, 0L)) {
      return;
    }
    byte[] content = new byte[client.random.nextInt(MIN_SNAPSHOT_BYTES, maxSnapshotBytes)];
    client.random.nextBytes(content);
    AtomicLong snapshotId = new AtomicLong(-1);
    client.recordChange(
        () -> snapshotId
            .set(client.client.getSnapshots().publishSnapshot(client.logName, offset, kind, content).snapshotId()),
        (time, outcome) -> new Event.SnapshotPublish(time,
            new Event.Snapshot(snapshotId.get(), kind, offset, Digests.digestSnapshot(content)), outcome));
    // A failed publication is repeated at the same offset, since a full log gets no later one.
    publishedOffsetByKind.put(kind, offset);
  }
}
