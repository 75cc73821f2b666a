package io.tidemark.core.retention;

import io.tidemark.core.space.Budget;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.codec.Codec;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.DecisionChain;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * The decisions of a log. The newest are in the replicated state. Older ones are in page blobs of
 * {@link #DECISIONS_PER_PAGE} each, of which the state keeps only the range and a part of each hash, so that its size
 * is bounded.
 */
public final class DecisionLog {
  public static final int DECISIONS_PER_PAGE = 32;
  /** Above the decisions of two commands on all 1,024 shards of a consumer. */
  public static final int MAX_UNSEALED_COUNT = 4096;

  private static final int MAX_PAGE_COUNT = 16_384;
  private static final long MIN_PAGE_LIMIT_BYTES = 4 << 20;
  /** Uncounted bytes are reported in steps, because each change may move the budgets of a whole node. */
  private static final long UNCOUNTED_STEP_BYTES = 512 << 10;
  private static final Codec<Page> PAGE_CODEC = Codec.of(Page.class);

  private record Page(List<Decision> decisions) {}

  record Image(long firstPageIndex, long nextPageIndex, long pageBytes, String lastHash,
      List<Decision> recent, List<Long> hashPrefixes) {
    static final Image EMPTY = new Image(0, 0, 0, "", List.of(), List.of());
  }

  private final List<Decision> recent;
  /** The first 64 bits of the last hash of each page that was sealed in format 4 and has not expired. */
  private final List<Long> hashPrefixes;
  private long firstPageIndex;
  private long nextPageIndex;
  private long pageBytes;
  private String lastHash;

  DecisionLog(Image image) {
    recent = new ArrayList<>(image.recent());
    hashPrefixes = new ArrayList<>(image.hashPrefixes());
    firstPageIndex = image.firstPageIndex();
    nextPageIndex = image.nextPageIndex();
    pageBytes = image.pageBytes();
    lastHash = image.lastHash();
  }

  /**
   * Decodes and verifies the content of a page blob.
   *
   * @throws MalformedDataException if it is damaged or is another page
   */
  public static List<Decision> decodePage(long pageIndex, byte[] bytes) {
    List<Decision> decisions = PAGE_CODEC.decode(bytes).decisions();
    if (decisions.size() != DECISIONS_PER_PAGE || findPageIndex(decisions.getFirst().decisionId()) != pageIndex
        || DecisionChain.findDefect(decisions).isPresent()) {
      throw new MalformedDataException("decision page " + pageIndex + " does not hold its part of the chain");
    }
    return decisions;
  }

  /** Returns the page that holds, or will hold, a decision. */
  public static long findPageIndex(long decisionId) {
    return (Math.max(1, decisionId) - 1) / DECISIONS_PER_PAGE;
  }

  /** Returns the decisions that are in no sealed page. */
  public List<Decision> listRecent() {
    return List.copyOf(recent);
  }

  /** Returns the oldest page that has not expired. */
  public long getFirstPageIndex() {
    return firstPageIndex;
  }

  /** Returns the index after the last sealed page. */
  public long getNextPageIndex() {
    return nextPageIndex;
  }

  /** Returns the hash of the last decision of the last sealed page. */
  public String getLastSealedHash() {
    return recent.isEmpty() ? lastHash : recent.getFirst().previousHash();
  }

  /** Returns whether the state tells, without the later pages, that a sealed page ends in {@code hash}. */
  public boolean confirmsPageHash(long pageIndex, String hash) {
    long prefixIndex = pageIndex - (nextPageIndex - hashPrefixes.size());
    return prefixIndex >= 0 && pageIndex < nextPageIndex && hashPrefixes.get((int) prefixIndex) == parsePrefix(hash);
  }

  private static long parsePrefix(String hash) {
    return HexFormat.fromHexDigitsToLong(hash, 0, 2 * Long.BYTES);
  }

  /** Returns whether the recent decisions fill the next page. */
  public boolean isPageDue() {
    return recent.size() >= DECISIONS_PER_PAGE;
  }

  /** Returns whether commands add decisions faster than the leader seals their pages. */
  public boolean hasBacklog() {
    return recent.size() >= MAX_UNSEALED_COUNT;
  }

  /** Returns the content of the next page, which must be due. It is the same on every replica. */
  public byte[] encodeNextPage() {
    return PAGE_CODEC.encode(new Page(recent.subList(0, DECISIONS_PER_PAGE)));
  }

  Image toImage() {
    return new Image(firstPageIndex, nextPageIndex, pageBytes, lastHash, listRecent(), List.copyOf(hashPrefixes));
  }

  long getNextDecisionId() {
    return nextPageIndex * DECISIONS_PER_PAGE + recent.size() + 1;
  }

  String getLastHash() {
    return lastHash;
  }

  long getPageBytes() {
    return pageBytes;
  }

  /** Returns the size of the pages beyond their part of the budget. The log's overhead covers the rounding. */
  long computeUncountedBytes(Budget budget) {
    return Math.max(0, Math.min(pageBytes, MIN_PAGE_LIMIT_BYTES) - budget.getPageBytes())
        / UNCOUNTED_STEP_BYTES
        * UNCOUNTED_STEP_BYTES;
  }

  void addDecision(Decision decision) {
    recent.add(decision);
    lastHash = decision.hash();
  }

  void sealNextPage(int formatVersion) {
    if (formatVersion >= FormatVersion.V4) {
      hashPrefixes.add(parsePrefix(recent.get(DECISIONS_PER_PAGE - 1).hash()));
    }
    pageBytes += encodeNextPage().length;
    recent.subList(0, DECISIONS_PER_PAGE).clear();
    nextPageIndex++;
  }

  /**
   * Drops the oldest quarter of the pages if they exceed their limits, since they would otherwise fill the budget.
   * Returns whether it did.
   */
  boolean expirePages(Budget budget) {
    long pageCount = nextPageIndex - firstPageIndex;
    long expiredCount = pageCount / 4;
    if (expiredCount == 0 || pageCount <= MAX_PAGE_COUNT
        && pageBytes <= Math.max(MIN_PAGE_LIMIT_BYTES, budget.getPageBytes())) {
      return false;
    }
    removeOldestPages(expiredCount);
    return true;
  }

  void removeOldestPages(long removedCount) {
    pageBytes -= pageBytes / (nextPageIndex - firstPageIndex) * removedCount;
    firstPageIndex += removedCount;
    hashPrefixes.subList(0, (int) Math.max(0, hashPrefixes.size() - (nextPageIndex - firstPageIndex))).clear();
  }
}
