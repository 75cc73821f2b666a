package io.tidemark.core.retention;

import io.tidemark.core.space.Budget;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import java.util.ArrayList;
import java.util.List;

/**
 * The decisions of a log. The newest are in the replicated state. Older ones are in archive blobs of
 * {@link #DECISIONS_PER_ARCHIVE} each, of which the state keeps only the range, so that its size is bounded.
 */
public final class DecisionLog {
  public static final int DECISIONS_PER_ARCHIVE = 32;

  private static final int MAX_ARCHIVE_COUNT = 16_384;
  private static final long MIN_ARCHIVE_LIMIT_BYTES = 4 << 20;
  /** Uncounted bytes are reported in steps, because each change may move the budgets of a whole node. */
  private static final long UNCOUNTED_STEP_BYTES = 512 << 10;
  private static final Codec<Archive> ARCHIVE_CODEC = Codec.of(Archive.class);

  private record Archive(List<Decision> decisions) {}

  record Image(long firstArchiveIndex, long nextArchiveIndex, long archiveBytes, String lastHash,
      List<Decision> recent) {
    static final Image EMPTY = new Image(0, 0, 0, "", List.of());
  }

  private final List<Decision> recent;
  private long firstArchiveIndex;
  private long nextArchiveIndex;
  private long archiveBytes;
  private String lastHash;

  DecisionLog(Image image) {
    recent = new ArrayList<>(image.recent());
    firstArchiveIndex = image.firstArchiveIndex();
    nextArchiveIndex = image.nextArchiveIndex();
    archiveBytes = image.archiveBytes();
    lastHash = image.lastHash();
  }

  /**
   * Decodes and verifies the content of an archive blob.
   *
   * @throws MalformedDataException if it is damaged or is another archive
   */
  public static List<Decision> decodeArchive(long archiveIndex, byte[] bytes) {
    List<Decision> decisions = ARCHIVE_CODEC.decode(bytes).decisions();
    if (decisions.size() != DECISIONS_PER_ARCHIVE || findArchiveIndex(decisions.getFirst().decisionId()) != archiveIndex
        || DecisionChain.findDefect(decisions).isPresent()) {
      throw new MalformedDataException("decision archive " + archiveIndex + " does not hold its part of the chain");
    }
    return decisions;
  }

  /** Returns the archive that holds, or will hold, a decision. */
  public static long findArchiveIndex(long decisionId) {
    return (Math.max(1, decisionId) - 1) / DECISIONS_PER_ARCHIVE;
  }

  /** Returns the decisions that are in no sealed archive. */
  public List<Decision> listRecent() {
    return List.copyOf(recent);
  }

  /** Returns the oldest archive that has not expired. */
  public long getFirstArchiveIndex() {
    return firstArchiveIndex;
  }

  /** Returns the index after the last sealed archive. */
  public long getNextArchiveIndex() {
    return nextArchiveIndex;
  }

  /** Returns the hash of the last decision of the last sealed archive. */
  public String getLastArchivedHash() {
    return recent.isEmpty() ? lastHash : recent.getFirst().previousHash();
  }

  /** Returns whether the recent decisions fill the next archive. */
  public boolean isArchiveDue() {
    return recent.size() >= DECISIONS_PER_ARCHIVE;
  }

  /** Returns the content of the next archive, which must be due. It is the same on every replica. */
  public byte[] encodeNextArchive() {
    return ARCHIVE_CODEC.encode(new Archive(recent.subList(0, DECISIONS_PER_ARCHIVE)));
  }

  Image toImage() {
    return new Image(firstArchiveIndex, nextArchiveIndex, archiveBytes, lastHash, listRecent());
  }

  long getNextDecisionId() {
    return nextArchiveIndex * DECISIONS_PER_ARCHIVE + recent.size() + 1;
  }

  String getLastHash() {
    return lastHash;
  }

  long getArchiveBytes() {
    return archiveBytes;
  }

  /** Returns the size of the archives beyond their part of the budget. The log's overhead covers the rounding. */
  long computeUncountedBytes(Budget budget) {
    return Math.max(0, Math.min(archiveBytes, MIN_ARCHIVE_LIMIT_BYTES) - budget.getArchiveBytes())
        / UNCOUNTED_STEP_BYTES
        * UNCOUNTED_STEP_BYTES;
  }

  void addDecision(Decision decision) {
    recent.add(decision);
    lastHash = decision.hash();
  }

  void sealNextArchive() {
    archiveBytes += encodeNextArchive().length;
    recent.subList(0, DECISIONS_PER_ARCHIVE).clear();
    nextArchiveIndex++;
  }

  /**
   * Drops the oldest quarter of the archives if they exceed their limits, since they would otherwise fill the budget.
   * Returns whether it did.
   */
  boolean expireArchives(Budget budget) {
    long archiveCount = nextArchiveIndex - firstArchiveIndex;
    long expiredCount = archiveCount / 4;
    if (expiredCount == 0 || archiveCount <= MAX_ARCHIVE_COUNT
        && archiveBytes <= Math.max(MIN_ARCHIVE_LIMIT_BYTES, budget.getArchiveBytes())) {
      return false;
    }
    archiveBytes -= archiveBytes / archiveCount * expiredCount;
    firstArchiveIndex += expiredCount;
    return true;
  }
}
