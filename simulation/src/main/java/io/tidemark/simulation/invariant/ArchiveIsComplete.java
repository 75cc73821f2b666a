package io.tidemark.simulation.invariant;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.ArchiveVerifier;
import io.tidemark.archive.ArchivedAccess;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.RestorePoint;
import io.tidemark.archive.store.ArchiveException;
import io.tidemark.core.retention.ArchiveState;
import io.tidemark.core.watermark.ArchivedPoint;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.simulation.runtime.SimulatedObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * No replica deletes an entry above the archived point. The store holds the committed entries from the floor to that
 * point and all that a restore needs, after each advance and each deletion.
 */
final class ArchiveIsComplete extends Invariant {
  private record Observation(ArchivedPoint archived, long deletionCount) {}

  private final SimulatedObjectStore store;
  private final Map<Long, Observation> observationsByLogId = new HashMap<>();

  ArchiveIsComplete(SimulatedObjectStore store) {
    this.store = store;
  }

  @Override
  void onReplicaChanged(CommittedLog log, @Nullable ReplicaView previous, ReplicaView current) {
    RetentionView retention = log.getRetention();
    ArchiveState archive = retention.archive().orElse(null);
    if (archive == null) {
      return;
    }
    ArchivedPoint archived = archive.archived();
    require(retention.getLocalFloorOffset() <= archived.offset(), "%s has a floor above its archived point", retention);
    boolean hasDeleted = previous != null && !previous.firstStored().equals(current.firstStored());
    require(!hasDeleted || current.firstStored().getIndex() <= Math.max(archived.index(), archive.epoch()),
        "%s has deleted entries above %s", current, archived);
    Observation observation = new Observation(archived, store.getDeletionCount());
    if (!archive.roots().isEmpty() && !observation.equals(observationsByLogId.put(log.getLogId(), observation))) {
      try {
        checkStore(log, archive);
      } catch (ArchiveException e) {
        require(false, "at %s, %s", archived, e.getMessage());
      }
    }
  }

  private void checkStore(CommittedLog log, ArchiveState archive) {
    ArchiveReader reader = new ArchiveReader(store.getDirectView());
    List<Manifest> manifests =
        reader.listLogNames().stream().flatMap(name -> reader.listManifests(name).stream()).toList();
    // Until a fork's first manifest, a restore reads the instance that the fork has left.
    Optional<Manifest> found = manifests.stream()
        .filter(manifest -> manifest.keys().instance().endsWith("-" + log.getLogId() + "-" + archive.epoch()))
        .findAny().or(() -> RestorePoint.parseSource(archive.pinKey())
            .filter(source -> source.instance().contains("-" + log.getLogId() + "-"))
            .flatMap(source -> manifests.stream().filter(manifest -> manifest.keys().equals(source)).findAny()))
        .filter(manifest -> manifest.getRange().lastIndex() >= archive.archived().index());
    require(found.isPresent(), "the newest manifest does not cover %s", archive.archived());
    Manifest newest = found.orElseThrow();
    List<Long> lostIds = ArchiveVerifier.verifyInstance(reader, newest).lostSnapshotIds();
    require(log.getRetention().snapshots().stream().map(SnapshotInfo::snapshotId).noneMatch(lostIds::contains),
        "the archive lacks a retained snapshot among %s", lostIds);
    long floorOffset = log.getRetention().floorOffset();
    reader.visitEntries(
        new Manifest(newest.keys(), newest.descriptor(), archive.roots(), floorOffset, List.of(), 0,
            ArchivedAccess.EMPTY, false, Optional.empty()),
        floorOffset, entry -> {
          require(ByteBufUtil.equals(entry.frame(), log.getEntry(entry.getIndex()).frame()),
              "the archive has %s, which is not committed", entry.header());
          return true;
        });
  }
}
