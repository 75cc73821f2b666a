package io.tidemark.bench.verify;

import io.tidemark.protocol.model.SnapshotInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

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
  private final Set<String> evictableNames = new HashSet<>();
  /** The floors that have passed evictable consumers, until an eviction explains them. */
  private final Map<String, Long> unexplainedFloors = new HashMap<>();
  private long highestFloorOffset;
  private boolean consumersRemoved;

  /** {@code snapshotRequired} is false if the log publishes its own snapshots, or another process does. */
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

  /** Lets the floor pass the consumer, provided that it turns out to be evicted. */
  public synchronized void noteEvictable(String consumerName) {
    evictableNames.add(consumerName);
  }

  /** Call it once the log lists the consumer as evicted, and before it registers again. */
  public synchronized void noteEviction(String consumerName) {
    checkpoints.remove(consumerName);
    unexplainedFloors.remove(consumerName);
  }

  /** Call it before the run unregisters its consumers. A floor that is reported afterwards may have passed them. */
  public synchronized void noteConsumerRemoval() {
    consumersRemoved = true;
    unexplainedFloors.clear();
  }

  /** After the run, checks that each evictable consumer that the floor has passed is evicted. */
  public synchronized void checkEvictions(Predicate<String> isEvicted) {
    unexplainedFloors.forEach((name, floorOffset) -> {
      if (!isEvicted.test(name)) {
        log.report(Violation.FLOOR_ABOVE_CHECKPOINT, floorOffset, "consumer " + name + " was passed but not evicted");
      }
    });
  }

  public synchronized long getHighestFloorOffset() {
    return highestFloorOffset;
  }

  /** Checks a floor that a node has reported. */
  public synchronized void checkFloor(long floorOffset) {
    highestFloorOffset = Math.max(highestFloorOffset, floorOffset);
    checkpoints.forEach((name, checkpoint) -> {
      boolean isPassed = floorOffset > checkpoint && !consumersRemoved;
      if (isPassed && evictableNames.contains(name)) {
        unexplainedFloors.put(name, floorOffset);
      } else if (isPassed) {
        log.report(Violation.FLOOR_ABOVE_CHECKPOINT, floorOffset, "consumer " + name + " is at " + checkpoint);
      }
    });
    if (snapshotRequired && floorOffset > snapshotOffset.get()) {
      log.report(Violation.FLOOR_ABOVE_SNAPSHOT, floorOffset, "the newest snapshot is at " + snapshotOffset.get());
    }
  }

  /** Checks a below-floor error for a read at {@code readOffset}, and returns whether it names a valid snapshot. */
  public boolean checkBelowFloor(long readOffset, long floorOffset, Optional<SnapshotInfo> snapshot) {
    if (readOffset >= floorOffset) {
      log.report(Violation.OFFSET_GAP, readOffset, "the read was refused although the floor is " + floorOffset);
    }
    return checkNamedSnapshot(readOffset, floorOffset, snapshot);
  }

  /** Like {@link #checkBelowFloor} for an evicted consumer, whose {@code readOffset} may be above the floor. */
  public boolean checkNamedSnapshot(long readOffset, long floorOffset, Optional<SnapshotInfo> snapshot) {
    checkFloor(floorOffset);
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
