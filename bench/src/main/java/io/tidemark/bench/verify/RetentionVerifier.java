package io.tidemark.bench.verify;

import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Checks the floor of one log against the checkpoints and snapshots that the run has submitted. Callers note each one
 * before they send it, so the noted offsets are upper bounds of the committed ones and no check fails falsely.
 * Thread-safe.
 */
public final class RetentionVerifier {
  private final LogVerifier log;
  private final Map<String, Long> checkpoints = new ConcurrentHashMap<>();
  private final AtomicLong snapshotOffset = new AtomicLong();
  private final boolean snapshotRequired;

  /** {@code snapshotRequired} is false if the log publishes its own position snapshots. */
  public RetentionVerifier(LogVerifier log, boolean snapshotRequired) {
    this.log = log;
    this.snapshotRequired = snapshotRequired;
  }

  /** Call it after the consumer's registration has succeeded, and before each checkpoint is sent. */
  public void noteCheckpoint(String consumerName, long offset) {
    checkpoints.merge(consumerName, offset, Math::max);
  }

  /** Call it before the snapshot is sent. */
  public void noteSnapshot(long offset) {
    snapshotOffset.accumulateAndGet(offset, Math::max);
  }

  /** Checks a floor that a node has reported. */
  public void checkFloor(long floorOffset) {
    checkpoints.forEach((name, checkpoint) -> {
      if (floorOffset > checkpoint) {
        log.report(Violation.FLOOR_ABOVE_CHECKPOINT, floorOffset, "consumer " + name + " is at " + checkpoint);
      }
    });
    if (snapshotRequired && floorOffset > snapshotOffset.get()) {
      log.report(Violation.FLOOR_ABOVE_SNAPSHOT, floorOffset, "the newest snapshot is at " + snapshotOffset.get());
    }
  }

  /** Checks a below-floor error for a read at {@code readOffset}, and returns whether it names a valid snapshot. */
  public boolean checkBelowFloor(long readOffset, long floorOffset, Optional<SnapshotInfo> snapshot) {
    checkFloor(floorOffset);
    if (readOffset >= floorOffset) {
      log.report(Violation.OFFSET_GAP, readOffset, "the read was refused although the floor is " + floorOffset);
    }
    if (snapshot.isEmpty() || snapshot.get().offset() < floorOffset) {
      log.report(Violation.SNAPSHOT_UNUSABLE, readOffset, "the floor is " + floorOffset + ", but the error names "
          + snapshot.map(named -> "a snapshot at " + named.offset()).orElse("no snapshot"));
      return false;
    }
    return true;
  }

  /** Returns the bytes that the run publishes as the snapshot at {@code offset}. */
  public byte[] createSnapshotContent(long offset, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(offset ^ (long) log.getLogTag() << Integer.SIZE).nextBytes(content);
    return content;
  }

  public void checkSnapshotContent(long offset, int publishedBytes, byte[] fetched) {
    if (!Arrays.equals(fetched, createSnapshotContent(offset, publishedBytes))) {
      log.report(Violation.SNAPSHOT_UNUSABLE, offset,
          "the " + fetched.length + " fetched bytes differ from the " + publishedBytes + " published bytes");
    }
  }
}
