package io.tidemark.faulttests.run;

import io.tidemark.client.BelowFloorException;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.LogReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.function.BooleanSupplier;

/** Reads just below the floor, and follows the error: registers at the named snapshot, fetches it and reads on. */
final class RestoringConsumer extends TemporaryConsumer {
  private static final int MAX_GAP_MILLIS = 1_000;

  private final KnownReplicas replicas;

  RestoringConsumer(KnownReplicas replicas) {
    this.replicas = replicas;
  }

  @Override
  void runConsumer(RecordingClient client, BooleanSupplier isRunning) throws InterruptedException {
    Thread.sleep(client.random.nextInt(MAX_GAP_MILLIS));
    readBelowFloor(client);
  }

  /** Does nothing if the log has not been cut. */
  void readBelowFloor(RecordingClient client) {
    long offset = client.queryOffsets().floorOffset() - 1;
    if (offset < client.client.getAdmin().resolveLog(client.logName).firstOffset()) {
      return;
    }
    try {
      client.openReader(client.createId(), ReadOptions.fromOffset(offset), offset,
          replicas.selectRandomNode(client.random), false).close();
    } catch (BelowFloorException e) {
      client.recordFailure(e);
      e.getSnapshot().ifPresent(snapshot -> restoreSnapshot(client, snapshot));
    }
  }

  private void restoreSnapshot(RecordingClient client, SnapshotInfo snapshot) {
    registerConsumer(client, ConsumerRegistration.fromOffset(client.createId(), snapshot.offset()));
    client.fetchSnapshot(snapshot, client.listSnapshots().contains(snapshot));
    String readerId = client.createId();
    try (LogReader reader = client.openReader(readerId, ReadOptions.fromOffset(snapshot.offset()), snapshot.offset(), 0,
        false)) {
      client.pollRecords(readerId, reader::poll);
    }
  }
}
