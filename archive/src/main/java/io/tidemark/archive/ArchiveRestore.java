package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A prepared restore. Creating a log with these settings and this first offset completes it, and copies no record.
 *
 * @param nextOffset that of the first new record; the offsets from {@code endOffset} up to it are lost
 * @param lostSnapshots the stored snapshots that are missing or damaged, which the restored log omits
 * @param evictedConsumers the consumers that needed records which a later cut has deleted from the archive
 * @param missingEndOffset the end of such records that the floor may not pass yet, or 0
 * @param lostDecisionCount the number of the oldest decisions that it omits, up to a missing or damaged page
 */
public record ArchiveRestore(Map<String, String> settings, long firstOffset, long endOffset, long nextOffset,
    List<SnapshotInfo> lostSnapshots, List<String> evictedConsumers, long missingEndOffset, long lostDecisionCount) {
  /**
   * Where a restore ends: at the last entry that ends at or before {@code toOffset}.
   *
   * @param evictsProtected whether protected consumers are evicted if a cut after that entry has deleted their records;
   *        otherwise the restore is refused
   * @param usedEndOffset the end of the deleted logs of that name in the receiving cluster, or 0
   */
  public record Target(long toOffset, boolean evictsProtected, long usedEndOffset) {
    public static final Target END = new Target(Long.MAX_VALUE, false);

    /** Knows of no deleted log. */
    public Target(long toOffset, boolean evictsProtected) {
      this(toOffset, evictsProtected, 0);
    }
  }

  /**
   * Stores a {@link RestorePoint} at the {@code target} in {@code source}. Blocks.
   *
   * @param changes the settings that replace archived ones
   * @param attemptId a random number
   */
  public static ArchiveRestore prepareRestore(ArchiveReader reader, ArchiveKeys source, Target target,
      PendingRestore request, Map<String, String> changes, long attemptId, long timeMillis) {
    ObjectStore store = reader.getStore();
    // The source may still run, and must delete nothing between the read of its manifest and the final pin.
    String temporaryKey = Pins.formatTemporaryKey(source, timeMillis, attemptId);
    ArchiveReader.awaitResult(store.putObject(temporaryKey, List.of(new byte[1])));
    try {
      ArchiveRestore restore =
          storePoint(reader, reader.findManifest(source).orElseThrow(
              () -> new IllegalArgumentException("instance " + source.instance() + " was retired")), target, request,
              changes, attemptId, timeMillis);
      if (ArchiveReader.awaitResult(ArchiveException.recoverMissing(store.readObject(temporaryKey, 0, 1))).isEmpty()) {
        restore.cancelRestore(reader, source.logName(), attemptId);
        throw new ArchiveException(ArchiveException.Kind.UNAVAILABLE, store.getUri(), temporaryKey, "the restore took "
            + "over " + Units.formatDuration(Pins.TEMPORARY_PIN_TIMEOUT)
            + ", or this host's clock is behind; repeat it");
      }
      return restore;
    } finally {
      ArchiveReader.awaitResult(store.deleteObject(temporaryKey));
    }
  }

  /** Throws {@link IllegalArgumentException} unless a cluster of {@code clusterFormat} can run a restored log. */
  public static void requireFormat(int clusterFormat) {
    if (clusterFormat < FormatVersion.V5) {
      throw new IllegalArgumentException("a restore needs format version " + FormatVersion.V5
          + ", but this cluster uses " + clusterFormat + "; upgrade all its nodes first");
    }
  }

  /** Deletes the pin and the claim of this restore of {@code logName}. No log may have been created from it. Blocks. */
  public void cancelRestore(ArchiveReader reader, String logName, long attemptId) {
    removeOrigin(reader, settings);
    new StartClaims(reader, logName, attemptId).removeClaim(nextOffset);
  }

  /** Deletes the object that {@code settings} name as their origin. No log may have been created with them. Blocks. */
  public static void removeOrigin(ArchiveReader reader, Map<String, String> settings) {
    ArchiveReader.awaitResult(reader.getStore().deleteObject(Objects.requireNonNull(settings.get("archive-origin"))));
  }

  /** Returns the settings that create a partitioned log from the restores of all its partitions, in order. Blocks. */
  public static Map<String, String> combinePartitions(ArchiveReader reader, String logName,
      List<ArchiveRestore> partitions, long attemptId) {
    String origin = Pins.formatKey(new ArchiveKeys(logName, "partitions"), List.of(), attemptId);
    ArchiveReader.awaitResult(RestorePoint.putPartitionKeys(reader.getStore(), origin,
        partitions.stream().map(restore -> Objects.requireNonNull(restore.settings.get("archive-origin"))).toList()));
    Map<String, String> settings = new LinkedHashMap<>(partitions.getFirst().settings);
    settings.put("archive-origin", origin);
    return settings;
  }

  private static ArchiveRestore storePoint(ArchiveReader reader, Manifest manifest, Target target,
      PendingRestore request, Map<String, String> changes, long attemptId, long timeMillis) {
    ObjectStore store = reader.getStore();
    ArchiveKeys source = manifest.keys();
    long toOffset = target.toOffset();
    if (toOffset < manifest.floorOffset()) {
      throw new IllegalArgumentException(
          "offset " + toOffset + " is below the archive's floor " + manifest.floorOffset());
    }
    ArchiveReplay replay = new ArchiveReplay(reader, manifest, toOffset);
    LogTail tail = replay.getTail();
    List<ArchiveRef> roots = limitRoots(store, manifest.roots(), tail);
    RetentionState retention = replay.getState().getRetention();
    if (roots.isEmpty() || retention.getFormatVersion() < FormatVersion.V3) {
      throw new IllegalArgumentException(
          "offset " + toOffset + " precedes the first archived state that can be restored; choose a later offset");
    }
    // A cut that the archived entries lack has deleted nothing, unless it precedes the archive.
    boolean isPartial = tail.getIndex() < manifest.getRange().lastIndex();
    boolean precedesCut = isPartial || retention.getFloor().offset() < manifest.getRange().firstOffset();
    long floorOffset = precedesCut ? manifest.floorOffset() : manifest.missingEndOffset();
    if (tail.getEndOffset() < floorOffset) {
      throw new IllegalArgumentException("the last entry boundary at or before offset " + toOffset + " is "
          + tail.getEndOffset() + ", below the archive's floor " + floorOffset);
    }
    var blobs = new InstanceBlobs(store, source);
    List<SnapshotInfo> lostSnapshots = replay.listStoredSnapshots().stream()
        .filter(snapshot -> !blobs.obtainSnapshot(snapshot)).toList();
    var restore = new PendingRestore(request.actor(), "restored from instance " + source.instance() + " of "
        + store.getUri() + " at offset " + tail.getEndOffset() + ": " + request.reason());
    long intactPageIndex = blobs.obtainPages(retention.getDecisions());
    restore.replaceLostSnapshots(retention, tail, lostSnapshots,
        Math.max(floorOffset, manifest.getRange().firstOffset()), blobs::obtainSnapshot, timeMillis);
    restore.prepareState(retention, roots, manifest.descriptor().logId());
    long lostDecisionCount = restore.dropDecisionPages(retention, tail, intactPageIndex, timeMillis);
    if (!changes.isEmpty()) {
      restore.updateSettings(retention, tail, changes, timeMillis);
    }
    List<String> alreadyEvicted = retention.listEvictedConsumerNames();
    if (isPartial) {
      restore.raiseFloor(retention, tail, floorOffset, target.evictsProtected(), timeMillis);
    } else {
      restore.recordMissingRecords(retention, tail, floorOffset, timeMillis);
    }
    if (replay.endsAtCheckpoint() && tail.getEndOffset() == manifest.floorOffset()) {
      // The preceding segment has expired, and the restored log has no records.
      restore.dropRoots(retention);
    }
    boolean holdsFloor = retention.getFloor().offset() < floorOffset;
    long nextOffset = new StartClaims(reader, source.logName(), attemptId).claimStart(manifest, tail.getEndOffset(),
        target.usedEndOffset(), timeMillis);
    restore.setNextOffset(retention, nextOffset);
    String key = Pins.formatKey(source, roots, attemptId);
    long firstOffset = manifest.descriptor().firstOffset();
    ArchiveReader.awaitResult(
        new RestorePoint(source, firstOffset, new RaftSnapshot(tail, replay.getState().captureState().get()))
            .putPoint(store, key));
    Map<String, String> settings = retention.getSettings().toMap();
    settings.putAll(Map.of("archive-uri", store.getUri(), "archive-origin", key));
    return new ArchiveRestore(settings, firstOffset, tail.getEndOffset(), nextOffset, lostSnapshots,
        retention.listEvictedConsumerNames().stream().filter(name -> !alreadyEvicted.contains(name)).toList(),
        holdsFloor ? floorOffset : 0, lostDecisionCount);
  }

  /** Replaces a subtree that extends beyond {@code tail} by its children, so that the pin protects no later object. */
  private static List<ArchiveRef> limitRoots(ObjectStore store, List<ArchiveRef> roots, LogTail tail) {
    var limit = new ArchiveRange(0, tail.getIndex(), 0, tail.getEndOffset(), 0, 0);
    return roots.stream().filter(root -> root.range().firstIndex() <= tail.getIndex()).flatMap(root -> {
      if (root.level() == 1 || root.range().lastIndex() <= tail.getIndex()) {
        return Stream.of(root.limitTo(limit));
      }
      IndexNode node = IndexNode.CODEC.decode(ArchiveReader.awaitResult(SliceCache.loadSlice(store, root.slice())));
      return limitRoots(store, node.children(), tail).stream();
    }).toList();
  }
}
