package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.retention.PendingRestore;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.ArchiveRange;
import io.tidemark.protocol.model.ArchiveRef;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A prepared restore. Creating a log with these settings and this first offset completes it, and copies no record.
 *
 * @param lostSnapshots the stored snapshots that the archive lacks, which the restored log omits
 */
public record ArchiveRestore(Map<String, String> settings, long firstOffset, long endOffset,
    List<SnapshotInfo> lostSnapshots) {
  /** Above every index. */
  private static final long PIN_ALL_INDEX = 1L << 62;

  /**
   * Stores a {@link RestorePoint} at the last entry of {@code source} that ends at or before {@code toOffset}. Blocks.
   *
   * @param attemptId a random number
   */
  public static ArchiveRestore prepareRestore(ArchiveReader reader, ArchiveKeys source, long toOffset,
      PendingRestore request, long attemptId) {
    ObjectStore store = reader.getStore();
    // The source may still run, and must delete nothing between the read of its manifest and the final pin.
    String temporaryKey = formatPinKey(source, PIN_ALL_INDEX, attemptId);
    ArchiveReader.awaitResult(store.putObject(temporaryKey, List.of(new byte[1])));
    try {
      return storePoint(reader, reader.findManifest(source).orElseThrow(), toOffset, request, attemptId);
    } finally {
      ArchiveReader.awaitResult(store.deleteObject(temporaryKey));
    }
  }

  /** Returns the settings that create a partitioned log from the restores of all its partitions, in order. Blocks. */
  public static Map<String, String> combinePartitions(ArchiveReader reader, String logName,
      List<ArchiveRestore> partitions, long attemptId) {
    String origin = formatPinKey(new ArchiveKeys(logName, "partitions"), 0, attemptId);
    ArchiveReader.awaitResult(RestorePoint.putPartitionKeys(reader.getStore(), origin,
        partitions.stream().map(restore -> Objects.requireNonNull(restore.settings.get("archive-origin"))).toList()));
    Map<String, String> settings = new LinkedHashMap<>(partitions.getFirst().settings);
    settings.put("archive-origin", origin);
    return settings;
  }

  private static ArchiveRestore storePoint(ArchiveReader reader, Manifest manifest, long toOffset,
      PendingRestore request, long attemptId) {
    ObjectStore store = reader.getStore();
    ArchiveKeys source = manifest.keys();
    if (toOffset < manifest.floorOffset()) {
      throw new IllegalArgumentException(
          "offset " + toOffset + " is below the archive's floor " + manifest.floorOffset());
    }
    ArchiveReplay replay = new ArchiveReplay(reader, manifest, toOffset);
    LogTail tail = replay.getTail();
    ArchiveRange limit = new ArchiveRange(0, tail.getIndex(), 0, tail.getEndOffset(), 0, 0);
    List<ArchiveRef> roots = manifest.roots().stream().filter(root -> root.range().firstIndex() <= tail.getIndex())
        .map(root -> root.limitTo(limit)).toList();
    RetentionState retention = replay.getState().getRetention();
    if (roots.isEmpty() || retention.getFormatVersion() < FormatVersion.V3) {
      throw new IllegalArgumentException("offset " + toOffset + " precedes the first archived state of format 3");
    }
    List<SnapshotInfo> lostSnapshots = replay.listStoredSnapshots().stream()
        .filter(snapshot -> isMissing(new ArchivedBlob(store, source.formatSnapshotKey(snapshot)))).toList();
    new PendingRestore(request.actor(), "restored from instance " + source.instance() + " of " + store.getUri()
        + " at offset " + tail.getEndOffset() + ": " + request.reason()).prepareState(retention, roots, lostSnapshots);
    String key = formatPinKey(source, tail.getIndex(), attemptId);
    long firstOffset = manifest.descriptor().firstOffset();
    ArchiveReader.awaitResult(
        new RestorePoint(source, firstOffset, new RaftSnapshot(tail, replay.getState().captureState().get()))
            .putPoint(store, key));
    Map<String, String> settings = retention.getSettings().toMap();
    settings.putAll(Map.of("archive-uri", store.getUri(), "archive-origin", key));
    return new ArchiveRestore(settings, firstOffset, tail.getEndOffset(), lostSnapshots);
  }

  private static boolean isMissing(ArchivedBlob blob) {
    try {
      ArchiveReader.awaitResult(blob.readBytes(0, 1));
      return false;
    } catch (ArchiveException e) {
      if (e.getKind() != ArchiveException.Kind.MISSING) {
        throw e;
      }
      return true;
    }
  }

  private static String formatPinKey(ArchiveKeys source, long index, long attemptId) {
    return source.getRestoreDirectory() + ArchiveKeys.formatName(index, 0) + "-" + Long.toHexString(attemptId);
  }
}
