package io.tidemark.core.replica;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.Checksums;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Which leadership wrote which records. After a restore, offsets, indexes and terms all repeat, so each leadership has
 * a
 * <em>history id</em>: a hash of its first entry, which includes the time and the nonces of restarted voters.
 */
public final class TermHistory {
  /** The id of a record that is older than this history. */
  public static final long UNKNOWN = 0;

  private static final int MAX_TERM_COUNT = 256;

  /** The stored form of a leadership whose records begin at {@code firstOffset}. */
  record Term(long firstOffset, long historyId) {}

  private final NavigableMap<Long, Long> idsByFirstOffset = new TreeMap<>();

  TermHistory(List<Term> terms) {
    terms.forEach(term -> idsByFirstOffset.put(term.firstOffset(), term.historyId()));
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
    Long firstOffset = idsByFirstOffset.lowerKey(endOffset);
    return historyId != UNKNOWN && firstOffset != null
        && !idsByFirstOffset.tailMap(firstOffset).containsValue(historyId);
  }

  /**
   * Returns the id of the new leadership. One without records is replaced by its successor, so that elections on an
   * idle log displace nothing.
   */
  long applyTermStart(Entry entry) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(ByteBufUtil.getBytes(entry.frame())));
    long historyId = hash.getLong() | 1;
    idsByFirstOffset.put(entry.header().firstOffset(), historyId);
    if (idsByFirstOffset.size() > MAX_TERM_COUNT) {
      idsByFirstOffset.pollFirstEntry();
    }
    return historyId;
  }

  List<Term> listTerms() {
    return idsByFirstOffset.entrySet().stream().map(term -> new Term(term.getKey(), term.getValue())).toList();
  }
}
