package io.tidemark.archive;

import io.tidemark.archive.store.ArchiveException;
import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.retention.DecisionLog;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.SnapshotInfo;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** Verifies the stored snapshots and decision pages of one instance. Its methods block. */
record InstanceBlobs(ObjectStore store, ArchiveKeys keys) {
  /** Throws {@link ArchiveException} if the snapshot is missing or damaged. */
  void verifySnapshot(SnapshotInfo snapshot) {
    ArchivedBlob blob = new ArchivedBlob(store, keys.formatSnapshotKey(snapshot));
    MessageDigest digest = Checksums.createSha256();
    for (long position = 0; position <= snapshot.sizeBytes(); position += ArchivedBlob.PART_BYTES) {
      digest.update(ArchiveReader.awaitResult(blob.readBytes(position, ArchivedBlob.PART_BYTES)));
    }
    if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(snapshot.sha256())) {
      throw createDamage(blob, "its SHA-256 does not match");
    }
  }

  /** Returns the page whose last decision has {@code hash}, or throws {@link ArchiveException}. */
  List<Decision> readPage(long pageIndex, String hash) {
    ArchivedBlob blob = new ArchivedBlob(store, keys.formatDecisionKey(pageIndex, hash));
    try {
      List<Decision> page =
          DecisionLog.decodePage(pageIndex, ArchiveReader.awaitResult(blob.readBytes(0, ArchivedBlob.PART_BYTES)));
      if (!page.getLast().hash().equals(hash)) {
        throw createDamage(blob, "it is not part of the hash chain");
      }
      return page;
    } catch (MalformedDataException e) {
      throw createDamage(blob, String.valueOf(e.getMessage()));
    }
  }

  boolean hasSnapshot(SnapshotInfo snapshot) {
    try {
      verifySnapshot(snapshot);
      return true;
    } catch (ArchiveException e) {
      requireAvailable(e);
      return false;
    }
  }

  /** Returns the index of the oldest page from which the hash chain of {@code decisions} is intact. */
  long findFirstIntactPage(DecisionLog decisions) {
    String hash = decisions.getLastSealedHash();
    long pageIndex = decisions.getNextPageIndex();
    try {
      for (; pageIndex > decisions.getFirstPageIndex(); pageIndex--) {
        hash = readPage(pageIndex - 1, hash).getFirst().previousHash();
      }
    } catch (ArchiveException e) {
      requireAvailable(e);
    }
    return pageIndex;
  }

  private static void requireAvailable(ArchiveException failure) {
    if (failure.getKind() == ArchiveException.Kind.UNAVAILABLE) {
      throw failure;
    }
  }

  private ArchiveException createDamage(ArchivedBlob blob, String defect) {
    return new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), blob.key(), defect);
  }
}
