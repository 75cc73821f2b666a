package io.tidemark.core.state;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.consensus.ActivationPayload;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which leadership wrote which records. After a restore, offsets, indexes and terms all repeat, so each leadership has
 * a <em>leader epoch id</em>. Its high 32 bits are the highest time up to its first entry in seconds, and the others
 * a hash of that entry, which includes the nonces of restarted voters.
 */
public final class LeaderEpochIndex {
  /** The id of a record that is older than this history. */
  public static final long UNKNOWN = 0;

  private static final int MAX_TERM_COUNT = 256;
  private static final long MAX_TIME_SECONDS = 0xFFFF_FFFFL;

  /**
   * The stored form of a leadership whose records begin at {@code firstOffset}.
   *
   * @param previousId present in the record of a possible restore: the id of the last leadership before it
   */
  record Term(long firstOffset, long leaderEpochId, Optional<Long> previousId) {}

  private final NavigableMap<Long, Long> idsByFirstOffset = new TreeMap<>();
  /** The leaderships that may follow a restore, which ordinary ones do not displace. */
  private final NavigableMap<Long, Term> restoresByFirstOffset = new TreeMap<>();

  private Optional<Long> restoredEndOffset;

  LeaderEpochIndex(List<Term> terms) {
    this(terms, Optional.empty());
  }

  LeaderEpochIndex(List<Term> terms, Optional<Long> restoredEndOffset) {
    this.restoredEndOffset = restoredEndOffset;
    for (Term term : terms) {
      if (term.previousId().isPresent()) {
        restoresByFirstOffset.put(term.firstOffset(), term);
      } else {
        idsByFirstOffset.put(term.firstOffset(), term.leaderEpochId());
      }
    }
  }

  /** Returns the id of the leadership that wrote the record before {@code endOffset}, or {@link #UNKNOWN}. */
  public long findLeaderEpochId(long endOffset) {
    Map.Entry<Long, Long> term = idsByFirstOffset.lowerEntry(endOffset);
    if (term == null && isAboveRestore(endOffset)) {
      // Such an offset is refused without an id, and that of a later leadership covers it too.
      term = idsByFirstOffset.firstEntry();
    }
    return term == null ? UNKNOWN : term.getValue();
  }

  /** Returns the lowest end to which the log is known to have been restored. A power loss does not count. */
  public Optional<Long> findRestoredEndOffset() {
    return restoredEndOffset;
  }

  /** Returns whether {@code offset} may also have followed records that a restore has discarded. */
  boolean isAboveRestore(long offset) {
    return restoredEndOffset.isPresent() && offset > restoredEndOffset.get();
  }

  /**
   * Returns whether the records below {@code endOffset} are known to differ from those that a reader has. The reader
   * got {@code leaderEpochId} with the last of them or with a later record, which this replica must have applied.
   */
  public boolean hasDiverged(long endOffset, long leaderEpochId) {
    if (leaderEpochId == UNKNOWN) {
      return false;
    }
    Long firstOffset = idsByFirstOffset.lowerKey(endOffset);
    if (firstOffset != null) {
      return !idsByFirstOffset.tailMap(firstOffset).containsValue(leaderEpochId);
    }
    // The times in a log's ids never fall. A leadership older than a restore therefore wrote no record after it,
    // and is not newer than the last one before it.
    long timeSeconds = getTimeSeconds(leaderEpochId);
    return restoresByFirstOffset.values().stream()
        .anyMatch(restore -> timeSeconds < getTimeSeconds(restore.leaderEpochId())
            && (endOffset > restore.firstOffset() || timeSeconds > getTimeSeconds(restore.previousId().orElseThrow())));
  }

  private static long getTimeSeconds(long leaderEpochId) {
    return leaderEpochId >>> Integer.SIZE;
  }

  /**
   * Returns the id of the new leadership. One without records is replaced by its successor, so that elections on an
   * idle log displace nothing.
   *
   * @param minTimeMillis the highest time of an earlier entry, if that may exceed the time of {@code entry}
   */
  long applyTermStart(Entry entry, long minTimeMillis) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(ByteBufUtil.getBytes(entry.frame())));
    long timeSeconds = Math.clamp(Math.max(minTimeMillis, entry.header().timeMillis()) / 1000, 0, MAX_TIME_SECONDS);
    long leaderEpochId = timeSeconds << Integer.SIZE | Integer.toUnsignedLong(hash.getInt()) | 1;
    long firstOffset = entry.header().firstOffset();
    ActivationPayload payload = ActivationPayload.decode(entry);
    if (payload.followsRestore() && !isAboveRestore(firstOffset)) {
      restoredEndOffset = Optional.of(firstOffset);
    }
    if (payload.mayFollowRestore()) {
      Map.Entry<Long, Long> previous = idsByFirstOffset.lowerEntry(firstOffset);
      addTerm(restoresByFirstOffset, firstOffset,
          new Term(firstOffset, leaderEpochId, Optional.of(previous == null ? leaderEpochId : previous.getValue())));
    }
    addTerm(idsByFirstOffset, firstOffset, leaderEpochId);
    return leaderEpochId;
  }

  private static <T> void addTerm(NavigableMap<Long, T> terms, long firstOffset, T term) {
    terms.put(firstOffset, term);
    if (terms.size() > MAX_TERM_COUNT) {
      terms.pollFirstEntry();
    }
  }

  List<Term> listTerms() {
    List<Term> terms = new ArrayList<>(restoresByFirstOffset.values());
    idsByFirstOffset.forEach((firstOffset, id) -> terms.add(new Term(firstOffset, id, Optional.empty())));
    return terms;
  }
}
