package io.tidemark.bench.load;

import io.tidemark.bench.verify.Violation;
import io.tidemark.client.ConsumerEvictedException;
import io.tidemark.client.LogReader;
import io.tidemark.client.MissingRangeException;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Optional;

/** Checks the below-floor errors that one reader gets, and the snapshots that they name. Not thread-safe. */
final class SnapshotChecker {
  private final RunContext context;
  private final TidemarkClient client;
  private final BenchLog log;
  private long missingSnapshotId = -1;

  SnapshotChecker(RunContext context, TidemarkClient client, BenchLog log) {
    this.context = context;
    this.client = client;
    this.log = log;
  }

  /**
   * Fetches and verifies the snapshot that {@code error} names. Returns nothing if it was removed in the meantime; the
   * caller then repeats its read, whose error must name another one.
   *
   * @throws IllegalStateException after reporting a violation that leaves the reader no way to continue
   */
  Optional<SnapshotInfo> restoreSnapshot(long readOffset, MissingRangeException error) {
    boolean usable = error instanceof ConsumerEvictedException
        ? log.retention().checkNamedSnapshot(readOffset, error.getFloorOffset(), error.getSnapshot())
        : log.retention().checkBelowFloor(readOffset, error.getFloorOffset(), error.getSnapshot());
    if (!usable) {
      throw new IllegalStateException("the error names no usable snapshot", error);
    }
    SnapshotInfo snapshot = error.getSnapshot().orElseThrow();
    if (snapshot.form() != SnapshotInfo.Form.STORED) {
      return Optional.of(snapshot);
    }
    try {
      log.retention().checkSnapshotContent(snapshot.offset(), context.snapshots.sizeBytes(),
          client.getSnapshots().fetchSnapshot(log.name(), snapshot.snapshotId()));
      return Optional.of(snapshot);
    } catch (TidemarkException e) {
      if (e.getCode() != ErrorCode.UNKNOWN_SNAPSHOT) {
        throw e;
      }
      if (snapshot.snapshotId() == missingSnapshotId) {
        log.history().report(Violation.SNAPSHOT_UNUSABLE, readOffset, "named twice, but " + e.getMessage());
        throw new IllegalStateException("the error names a snapshot that does not exist", e);
      }
      missingSnapshotId = snapshot.snapshotId();
      return Optional.empty();
    }
  }

  /** Reads offset 0, which must be below the floor, and returns the verified snapshot that the error names. */
  Optional<SnapshotInfo> restoreFromStart() {
    while (true) {
      try (LogReader _ = client.openReader(log.name(), ReadOptions.fromOffset(0))) {
        log.history().report(Violation.SNAPSHOT_UNUSABLE, 0, "a read below the floor was not refused");
        return Optional.empty();
      } catch (MissingRangeException e) {
        Optional<SnapshotInfo> snapshot = restoreSnapshot(0, e);
        if (snapshot.isPresent()) {
          return snapshot;
        }
      }
    }
  }
}
