package io.tidemark.archive;

import io.tidemark.archive.store.ObjectStore;
import io.tidemark.core.log.OffsetSchedule;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The offsets at which the restores of one log name continue. Each restore stores its claim and then lists the others,
 * so of two that race, at least one finds the other. Its methods block.
 */
record StartClaims(ArchiveReader reader, String logName, long attemptId) {
  /** No log can have this name. */
  private static final String DIRECTORY = "@starts/";

  /**
   * Claims and returns the offset of the first record after a restore of {@code source} to {@code endOffset}. That is
   * {@code endOffset} itself if the log was deleted there, and no log is known to have continued from it.
   *
   * @param usedEndOffset an offset that other logs of the name have reached, or 0
   */
  long claimStart(Manifest source, long endOffset, long usedEndOffset, long timeMillis) {
    List<Manifest> manifests = reader.listManifests(logName, (_, _) -> {});
    long knownEndOffset = manifests.stream().mapToLong(manifest -> manifest.getRange().endOffset())
        .reduce(Math.max(endOffset, usedEndOffset), Math::max);
    // Releases before 0.5.0 restored without a claim.
    boolean mayContinue = source.deleted() && knownEndOffset == endOffset && manifests.stream()
        .flatMap(other -> reader.findPinKey(other).flatMap(RestorePoint::parseSource).stream())
        .noneMatch(source.keys()::equals);
    while (true) {
      long claimedOffset = listOtherStarts().max().orElse(-1);
      long startOffset = mayContinue && claimedOffset < endOffset ? endOffset
          : OffsetSchedule.chooseStartOffset(source.descriptor().firstOffset(),
              Math.max(knownEndOffset, claimedOffset), timeMillis);
      if (startOffset > OffsetSchedule.MAX_START_OFFSET) {
        throw new IllegalArgumentException(OffsetSchedule.describeExhaustion(logName, startOffset));
      }
      ArchiveReader.awaitResult(getStore().putObject(formatKey(startOffset), List.of(new byte[1])));
      if (listOtherStarts().noneMatch(otherOffset -> otherOffset >= startOffset)) {
        return startOffset;
      }
      removeClaim(startOffset);
    }
  }

  /** No log may have been created with the claim. */
  void removeClaim(long startOffset) {
    ArchiveReader.awaitResult(getStore().deleteObject(formatKey(startOffset)));
  }

  private LongStream listOtherStarts() {
    return ArchiveKeys
        .parseNames(ArchiveReader.awaitResult(getStore().listNames(getDirectory(), "", Integer.MAX_VALUE)))
        .stream().filter(name -> !formatKey(name.first()).equals(getDirectory() + name.text()))
        .mapToLong(ArchiveKeys.Name::first);
  }

  private String formatKey(long startOffset) {
    return getDirectory() + ArchiveKeys.formatName(startOffset, 0) + "-" + Long.toHexString(attemptId);
  }

  private String getDirectory() {
    return DIRECTORY + logName + "/";
  }

  private ObjectStore getStore() {
    return reader.getStore();
  }
}
