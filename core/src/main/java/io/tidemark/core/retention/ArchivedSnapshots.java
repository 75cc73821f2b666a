package io.tidemark.core.retention;

import io.tidemark.protocol.model.SnapshotInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Keeps a restored floor covered by snapshots. A cut does not wait for the upload of its snapshot, which a successor
 * may remove first. So the archive keeps the records from its last archived snapshots on, and a restore that lacks a
 * later snapshot returns to those.
 */
final class ArchivedSnapshots {
  private ArchivedSnapshots() {}

  /** Returns the next {@link ArchiveState#archivedSnapshots}, given the stored snapshots that a commit adds. */
  static List<SnapshotInfo> mergeSnapshots(RetentionData data, ArchiveState archive, List<Long> snapshotIds) {
    Stream<SnapshotInfo> added = data.snapshots.listSnapshots().stream().filter(
        snapshot -> snapshot.form() != SnapshotInfo.Form.STORED || snapshotIds.contains(snapshot.snapshotId()));
    Set<String> seenKinds = new HashSet<>();
    return createCatalog(Stream.concat(archive.archivedSnapshots().stream(), added)).listSnapshots().reversed().stream()
        .filter(snapshot -> snapshot.offset() >= archive.pendingFloor().offset() && seenKinds.add(snapshot.kind()))
        .toList();
  }

  /** Returns the highest offset up to the floor that {@code available} covers, for each kind that a cut needs. */
  static long computeCoveredOffset(RetentionData data, List<SnapshotInfo> available, long minOffset) {
    SnapshotCatalog catalog = createCatalog(available.stream());
    long coveredOffset = data.listLimits().stream().filter(limit -> limit.isSnapshot() && limit.exists())
        .map(limit -> limit.name().isEmpty() ? catalog.findNewestOfAllKeys() : catalog.findNewest(limit.name()))
        .mapToLong(covering -> covering.map(SnapshotInfo::offset).orElse(minOffset)).min().orElse(Long.MAX_VALUE);
    return Math.min(data.floorOffset, Math.max(minOffset, coveredOffset));
  }

  /**
   * Replaces {@code lostSnapshots} by the last archived ones, and lowers the floor to the offset that those cover.
   *
   * @param minOffset the archive may lack the records below it
   * @param isIntact tells whether the archive has a stored snapshot
   */
  static void replaceLostSnapshots(RetentionData data, List<SnapshotInfo> lostSnapshots, long minOffset,
      Predicate<SnapshotInfo> isIntact) {
    if (lostSnapshots.isEmpty()) {
      return;
    }
    List<SnapshotInfo> remaining =
        data.snapshots.listSnapshots().stream().filter(snapshot -> !lostSnapshots.contains(snapshot)).toList();
    List<SnapshotInfo> fallbacks = data.archive.stream().flatMap(state -> state.archivedSnapshots().stream())
        .filter(fallback -> remaining.stream()
            .noneMatch(snapshot -> snapshot.kind().equals(fallback.kind()) && snapshot.offset() >= fallback.offset()))
        .filter(fallback -> fallback.form() != SnapshotInfo.Form.STORED || isIntact.test(fallback)).toList();
    long keptOffset = data.archive.map(state -> Math.max(state.pendingFloor().offset(), state.missingEndOffset()))
        .orElse(data.floorOffset);
    long floorOffset = computeCoveredOffset(data, Stream.concat(remaining.stream(), fallbacks.stream()).toList(),
        Math.max(minOffset, keptOffset));
    data.floorOffset = floorOffset;
    data.snapshots.removeSnapshots(lostSnapshots);
    fallbacks.stream().filter(fallback -> fallback.offset() >= floorOffset).forEach(data.snapshots::addSnapshot);
    data.invalidateCaches();
  }

  private static SnapshotCatalog createCatalog(Stream<SnapshotInfo> snapshots) {
    var catalog = new SnapshotCatalog(new SnapshotCatalog.Image(List.of(), List.of()));
    snapshots.distinct().forEach(catalog::addSnapshot);
    return catalog;
  }
}
