package io.tidemark.core.replica;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.consensus.NonceList;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which leadership wrote which records. After a restore, offsets, indexes and terms all repeat, so each leadership has
 * a <em>history id</em>. Its high 32 bits are the time of its first entry in seconds, and the others a hash of that
 * entry, which includes the nonces of restarted voters.
 */
public final class TermHistory {
  /** The id of a record that is older than this history. */
  public static final long UNKNOWN = 0;

  private static final int MAX_TERM_COUNT = 256;
  private static final long MAX_TIME_SECONDS = 0xFFFF_FFFFL;

  /** The stored form of a leadership, or of a possible restore, whose records begin at {@code firstOffset}. */
  record Term(long firstOffset, long historyId, boolean isRestore) {}

  private final NavigableMap<Long, Long> idsByFirstOffset = new TreeMap<>();
  /** The leaderships that may follow a restore, which ordinary ones do not displace. */
  private final NavigableMap<Long, Long> restoreIdsByFirstOffset = new TreeMap<>();

  TermHistory(List<Term> terms) {
    for (Term term : terms) {
      (term.isRestore() ? restoreIdsByFirstOffset : idsByFirstOffset).put(term.firstOffset(), term.historyId());
    }
  }

  /** Returns the id of the leadership that wrote the record before {@code endOffset}, or {@link #UNKNOWN}. */
  public long findHistoryId(long endOffset) {
    Map.Entry<Long, Long> term = idsByFirstOffset.lowerEntry(endOffset);
    return term == null ? UNKNOWN : term.getValue();
  }

  /**
   * Returns whether the records below {@code endOffset} are known to differ from those that a reader has. The reader
   * got {@code historyId} with the last of them or with a later record, which this replica must have applied.
   */
  public boolean hasDiverged(long endOffset, long historyId) {
    if (historyId == UNKNOWN) {
      return false;
    }
    Long firstOffset = idsByFirstOffset.lowerKey(endOffset);
    if (firstOffset != null) {
      return !idsByFirstOffset.tailMap(firstOffset).containsValue(historyId);
    }
    // The times of a log's entries never fall, so no leadership older than a restore wrote a record after it.
    Map.Entry<Long, Long> restore = restoreIdsByFirstOffset.lowerEntry(endOffset);
    return restore != null && historyId >>> Integer.SIZE < restore.getValue() >>> Integer.SIZE;
  }

  /**
   * Returns the id of the new leadership. One without records is replaced by its successor, so that elections on an
   * idle log displace nothing.
   */
  long applyTermStart(Entry entry) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(ByteBufUtil.getBytes(entry.frame())));
    long timeSeconds = Math.clamp(entry.header().timeMillis() / 1000, 0, MAX_TIME_SECONDS);
    long historyId = timeSeconds << Integer.SIZE | Integer.toUnsignedLong(hash.getInt()) | 1;
    addTerm(idsByFirstOffset, entry.header().firstOffset(), historyId);
    if (NonceList.decode(entry).mayFollowRestore()) {
      addTerm(restoreIdsByFirstOffset, entry.header().firstOffset(), historyId);
    }
    return historyId;
  }

  private static void addTerm(NavigableMap<Long, Long> ids, long firstOffset, long historyId) {
    ids.put(firstOffset, historyId);
    if (ids.size() > MAX_TERM_COUNT) {
      ids.pollFirstEntry();
    }
  }

  List<Term> listTerms() {
    List<Term> terms = new ArrayList<>();
    idsByFirstOffset.forEach((firstOffset, id) -> terms.add(new Term(firstOffset, id, false)));
    restoreIdsByFirstOffset.forEach((firstOffset, id) -> terms.add(new Term(firstOffset, id, true)));
    return terms;
  }
}
