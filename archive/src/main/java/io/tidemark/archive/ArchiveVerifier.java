package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;

/** Reads everything that a reader or a restore of one instance needs, and checks its checksums and its order. */
public final class ArchiveVerifier {
  /** What was verified. {@code lostSnapshotIds} were replaced before their upload, so a restore omits them. */
  public record Report(String log, String instance, long floorOffset, long endOffset, long entryBytes,
      int snapshotCount, List<Long> lostSnapshotIds, long decisionCount) {}

  private final ArchiveReader reader;
  private final Manifest manifest;
  private final ArchiveKeys keys;
  private final LogTail start;
  private LogTail tail;

  private ArchiveVerifier(ArchiveReader reader, Manifest manifest) {
    this.reader = reader;
    this.manifest = manifest;
    keys = manifest.keys();
    start = reader.readCheckpoint(manifest, manifest.floorOffset()).tail();
    tail = start;
  }

  /** Blocks, and throws {@link ArchiveException} for the first object that is missing or damaged. */
  public static Report verifyInstance(ArchiveReader reader, Manifest manifest) {
    return new ArchiveVerifier(reader, manifest).verifyAll();
  }

  private Report verifyAll() {
    reader.visitFromIndex(manifest, start.getIndex() + 1, entry -> {
      verifyEntry(entry.header());
      return true;
    });
    ArchiveReplay replay = new ArchiveReplay(reader, manifest, Long.MAX_VALUE);
    List<SnapshotInfo> snapshots = replay.listStoredSnapshots().stream()
        .filter(snapshot -> manifest.snapshotIds().contains(snapshot.snapshotId())).toList();
    var blobs = new InstanceBlobs(reader.getStore(), keys);
    snapshots.forEach(blobs::verifySnapshot);
    blobs.verifyOtherSnapshots(manifest.floorOffset(), snapshots);
    return new Report(keys.logName(), keys.instance(), manifest.floorOffset(), tail.getEndOffset(),
        tail.bytePosition() - start.bytePosition(), snapshots.size(),
        replay.listStoredSnapshots().stream().map(SnapshotInfo::snapshotId)
            .filter(id -> !manifest.snapshotIds().contains(id)).toList(),
        verifyDecisions(replay.getState().getRetention().getDecisions()));
  }

  private void verifyEntry(EntryHeader header) {
    requireIntact(header.follows(tail), keys.getEntryDirectory(), "an entry does not follow its predecessor");
    if (header.startsSegment()) {
      reader.readCheckpointAt(manifest, tail.getIndex());
    }
    tail = header.getTailAfter();
  }

  /** Follows the hash chain from the state back through the pages, and returns the number of decisions. */
  private long verifyDecisions(DecisionLog decisions) {
    String hash = decisions.getLastSealedHash();
    long decisionCount = decisions.listRecent().size();
    for (long pageIndex = decisions.getNextPageIndex() - 1; pageIndex >= decisions.getFirstPageIndex(); pageIndex--) {
      List<Decision> page = new InstanceBlobs(reader.getStore(), keys).readPage(pageIndex, hash);
      hash = page.getFirst().previousHash();
      decisionCount += page.size();
    }
    return decisionCount;
  }

  private void requireIntact(boolean condition, String key, String defect) {
    if (!condition) {
      throw new ArchiveException(ArchiveException.Kind.DAMAGED, reader.getStore().getUri(), key, defect);
    }
  }
}
