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
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Verifies and completes the stored snapshots and decision pages of one instance. Its methods block. */
record InstanceBlobs(ObjectStore store, ArchiveKeys keys) {
  private static final String FIRST_PART_SUFFIX = ".0";

  /** Throws {@link ArchiveException} if the snapshot is missing or damaged. */
  void verifySnapshot(SnapshotInfo snapshot) {
    verifyContent(new ArchivedBlob(store, keys.formatSnapshotKey(snapshot)), snapshot.sha256());
  }

  /**
   * Verifies the complete snapshots from {@code floorOffset} on that are not among {@code verified}. A restore to an
   * offset needs them. An incomplete one was replaced during its upload, or is being uploaded.
   */
  void verifyOtherSnapshots(long floorOffset, List<SnapshotInfo> verified) {
    Set<String> verifiedKeys = verified.stream().map(keys::formatSnapshotKey).collect(Collectors.toSet());
    ArchiveKeys.parseNames(ArchiveReader.awaitResult(store.listNames(keys.getSnapshotDirectory(),
        ArchiveKeys.formatName(floorOffset, 0), Integer.MAX_VALUE))).stream()
        .filter(name -> name.text().endsWith(FIRST_PART_SUFFIX))
        .map(name -> keys.getSnapshotDirectory() + name.text().substring(0, name.text().lastIndexOf('.')))
        .filter(key -> !verifiedKeys.contains(key)).forEach(key -> {
          try {
            verifyContent(new ArchivedBlob(store, key), key.substring(key.lastIndexOf('-') + 1));
          } catch (ArchiveException e) {
            if (e.getKind() != ArchiveException.Kind.MISSING) {
              throw e;
            }
          }
        });
  }

  private void verifyContent(ArchivedBlob blob, String sha256) {
    MessageDigest digest = Checksums.createSha256();
    byte[] part;
    long position = 0;
    do {
      part = ArchiveReader.awaitResult(blob.readBytes(position, ArchivedBlob.PART_BYTES));
      digest.update(part);
      position += part.length;
    } while (part.length == ArchivedBlob.PART_BYTES);
    if (!HexFormat.of().formatHex(digest.digest()).equalsIgnoreCase(sha256)) {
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

  /** Returns whether the instance has the snapshot, after copying it from another instance if necessary. */
  boolean obtainSnapshot(SnapshotInfo snapshot) {
    return obtainBlob(instance -> instance.formatSnapshotKey(snapshot), snapshot.sizeBytes(), blobs -> {
      blobs.verifySnapshot(snapshot);
      return snapshot;
    }).isPresent();
  }

  /** Like {@link #obtainSnapshot}. Returns the oldest page from which the hash chain of {@code decisions} is intact. */
  long obtainPages(DecisionLog decisions) {
    String hash = decisions.getLastSealedHash();
    for (long pageIndex = decisions.getNextPageIndex() - 1; pageIndex >= decisions.getFirstPageIndex(); pageIndex--) {
      Optional<List<Decision>> page = obtainPage(pageIndex, hash);
      if (page.isEmpty()) {
        return pageIndex + 1;
      }
      hash = page.get().getFirst().previousHash();
    }
    return decisions.getFirstPageIndex();
  }

  private Optional<List<Decision>> obtainPage(long pageIndex, String hash) {
    return obtainBlob(instance -> instance.formatDecisionKey(pageIndex, hash), 0,
        blobs -> blobs.readPage(pageIndex, hash));
  }

  /**
   * An instance begins with copies of only the blobs that were retained then, so a restore to an earlier offset needs
   * those of its sources. A key holds the hash of the content, so any instance that has it will do.
   */
  private <T> Optional<T> obtainBlob(Function<ArchiveKeys, String> formatKey, long sizeBytes,
      Function<InstanceBlobs, T> verify) {
    return findIntact(verify).or(() -> ArchiveReader
        .awaitResult(store.listNames(keys.logName() + "/", "", Integer.MAX_VALUE)).stream()
        .map(instance -> new InstanceBlobs(store, new ArchiveKeys(keys.logName(), instance)))
        .filter(other -> other.findIntact(verify).isPresent()).findFirst().flatMap(other -> {
          var source = new ArchivedBlob(store, formatKey.apply(other.keys));
          var target = new ArchivedBlob(store, formatKey.apply(keys));
          for (long position = 0; position <= sizeBytes; position += ArchivedBlob.PART_BYTES) {
            byte[] part = ArchiveReader.awaitResult(source.readBytes(position, ArchivedBlob.PART_BYTES));
            ArchiveReader.awaitResult(target.putPart(position, part));
          }
          return findIntact(verify);
        }));
  }

  private <T> Optional<T> findIntact(Function<InstanceBlobs, T> verify) {
    try {
      return Optional.of(verify.apply(this));
    } catch (ArchiveException e) {
      var _ = e.requireDamage();
      return Optional.empty();
    }
  }

  private ArchiveException createDamage(ArchivedBlob blob, String defect) {
    return new ArchiveException(ArchiveException.Kind.DAMAGED, store.getUri(), blob.key(), defect);
  }
}
