package io.tidemark.core.state;

import io.netty.buffer.ByteBufUtil;
import io.tidemark.core.consensus.ActivationPayload;
import io.tidemark.core.log.Entry;
import io.tidemark.protocol.Checksums;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.model.LeaderEpoch;
import io.tidemark.protocol.model.LostRanges;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Which leadership wrote which records. After a restore that looks like a power loss, offsets, indexes and terms all
 * repeat, so each leadership has a <em>leader epoch id</em>. Its high 32 bits are the highest time up to its first
 * entry in seconds, and the others a hash of that entry, which includes the nonces of restarted voters.
 *
 * <p>
 * In format 4, a possible restore starts <em>tagged</em> ids: bit 0 is clear, and all leaderships until the next one
 * repeat its bits 16 to 31. A forgotten id thus shows its history without a clock.
 */
public final class LeaderEpochIndex {
  /** The id of a record that is older than this history. */
  public static final long UNKNOWN = 0;

  private static final int MAX_TERM_COUNT = 256;
  /** The limit after a known restore. It is higher because a forgotten id is refused above that restore. */
  private static final int MAX_RESTORED_TERM_COUNT = 4096;
  private static final long MAX_TIME_SECONDS = 0xFFFF_FFFFL;
  private static final long TAG_MASK = 0xFFFF_0000L;

  /** Has {@link #UNKNOWN} at {@link #restoredEndOffset} once the first leaderships after it are forgotten. */
  private final NavigableMap<Long, Long> idsByFirstOffset = new TreeMap<>();
  /** The leaderships that may follow a restore, which ordinary ones do not displace. */
  private final NavigableMap<Long, LeaderEpoch> restoresByFirstOffset = new TreeMap<>();

  private Optional<Long> restoredEndOffset;
  private LostRanges lostRanges;

  LeaderEpochIndex(List<LeaderEpoch> terms) {
    this(terms, Optional.empty(), LostRanges.NONE);
  }

  /** Creates a copy of the index whose {@link #listTerms} returned {@code terms}. */
  public LeaderEpochIndex(List<LeaderEpoch> terms, Optional<Long> restoredEndOffset, LostRanges lostRanges) {
    this.restoredEndOffset = restoredEndOffset;
    this.lostRanges = lostRanges;
    for (LeaderEpoch term : terms) {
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
    long leaderEpochId = term == null ? UNKNOWN : term.getValue();
    if (leaderEpochId != UNKNOWN || !isAboveRestore(endOffset)) {
      return leaderEpochId;
    }
    // Such an offset is refused without an id, and that of a later leadership covers it too. This one is old enough
    // for lagging replicas to have applied it, and is not about to be forgotten.
    return idsByFirstOffset.descendingMap().values().stream().limit(MAX_TERM_COUNT).toList().getLast();
  }

  /** Returns the lowest offset above which a known restore without a lost range may have changed records. */
  public Optional<Long> findRestoredEndOffset() {
    return restoredEndOffset;
  }

  /** Returns whether {@code offset} may also have followed records that a restore has discarded. */
  public boolean isAboveRestore(long offset) {
    return findRestoreBelow(offset).isPresent();
  }

  /** Returns the restored end that makes {@link #isAboveRestore} true. */
  public Optional<Long> findRestoreBelow(long offset) {
    return restoredEndOffset.filter(endOffset -> endOffset < offset).or(() -> lostRanges.findSharedOffsetBelow(offset));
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
    return !idsByFirstOffset.containsValue(leaderEpochId) && (isAboveRestore(endOffset)
        || hasForeignTag(endOffset, leaderEpochId)
        || restoresByFirstOffset.values().stream().anyMatch(restore -> excludesId(restore, endOffset, leaderEpochId)));
  }

  /** Returns whether the id is of none of the histories from the one that wrote the record before the offset on. */
  private boolean hasForeignTag(long endOffset, long leaderEpochId) {
    Map.Entry<Long, LeaderEpoch> restore = restoresByFirstOffset.lowerEntry(endOffset);
    return restore != null && isTagged(restore.getValue().leaderEpochId())
        && (!isTagged(leaderEpochId) || restoresByFirstOffset.tailMap(restore.getKey()).values().stream()
            .noneMatch(later -> (later.leaderEpochId() & TAG_MASK) == (leaderEpochId & TAG_MASK)));
  }

  private static boolean isTagged(long leaderEpochId) {
    return leaderEpochId != UNKNOWN && (leaderEpochId & 1) == 0;
  }

  /** Never returns 0. */
  private long computeLowBits(long hash, boolean startsTag) {
    long previousId = idsByFirstOffset.isEmpty() ? UNKNOWN : idsByFirstOffset.lastEntry().getValue();
    if (!startsTag && !isTagged(previousId)) {
      return hash | 1;
    }
    return (startsTag ? hash : previousId) & TAG_MASK | hash & ~TAG_MASK & ~1 | 2;
  }

  /**
   * Returns whether the possible {@code restore} invalidates a forgotten {@code leaderEpochId} at {@code endOffset}. It
   * may have been a power loss, so the id is judged by its time, which never falls within a log.
   */
  private boolean excludesId(LeaderEpoch restore, long endOffset, long leaderEpochId) {
    long timeSeconds = getTimeSeconds(leaderEpochId);
    long restoreSeconds = getTimeSeconds(restore.leaderEpochId());
    long previousSeconds = getTimeSeconds(restore.previousId().orElseThrow());
    if (endOffset <= restore.firstOffset()) {
      return timeSeconds > previousSeconds && timeSeconds < restoreSeconds;
    }
    long oldestKnownSeconds = getTimeSeconds(idsByFirstOffset.firstEntry().getValue());
    if (timeSeconds == restoreSeconds && (timeSeconds == previousSeconds || timeSeconds == oldestKnownSeconds)) {
      // The log's time did not advance, as after a clock was ahead, so ids on both sides of the restore have it.
      return restoresByFirstOffset.tailMap(restore.firstOffset()).values().stream()
          .noneMatch(term -> term.leaderEpochId() == leaderEpochId);
    }
    return timeSeconds < restoreSeconds || timeSeconds > oldestKnownSeconds;
  }

  public static long getTimeSeconds(long leaderEpochId) {
    return leaderEpochId >>> Integer.SIZE;
  }

  /**
   * Returns the id of the new leadership. One without records is replaced by its successor, so that elections on an
   * idle log displace nothing.
   *
   * @param minTimeMillis the highest time of an earlier entry, if that may exceed the time of {@code entry}
   */
  long applyTermStart(Entry entry, long minTimeMillis, int formatVersion) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(ByteBufUtil.getBytes(entry.frame())));
    long timeSeconds = Math.clamp(Math.max(minTimeMillis, entry.header().timeMillis()) / 1000, 0, MAX_TIME_SECONDS);
    ActivationPayload payload = ActivationPayload.decode(entry);
    long leaderEpochId = timeSeconds << Integer.SIZE | computeLowBits(Integer.toUnsignedLong(hash.getInt()),
        formatVersion >= FormatVersion.V4 && payload.mayFollowRestore());
    long firstOffset = entry.header().firstOffset();
    if (payload.followsRestore()) {
      recordRestore(payload.restoredEndOffset().orElse(firstOffset));
    }
    if (payload.mayFollowRestore()) {
      Map.Entry<Long, Long> previous = idsByFirstOffset.lowerEntry(firstOffset);
      addTerm(restoresByFirstOffset, firstOffset,
          new LeaderEpoch(firstOffset, leaderEpochId,
              Optional.of(previous == null ? leaderEpochId : previous.getValue())));
    }
    if (restoredEndOffset.isEmpty()) {
      addTerm(idsByFirstOffset, firstOffset, leaderEpochId);
    } else {
      idsByFirstOffset.put(firstOffset, leaderEpochId);
      if (idsByFirstOffset.size() > MAX_RESTORED_TERM_COUNT) {
        // The ids below the restore stay, so that they too are verified without a clock.
        idsByFirstOffset.put(restoredEndOffset.get(), UNKNOWN);
        idsByFirstOffset.tailMap(restoredEndOffset.get(), false).pollFirstEntry();
      }
    }
    return leaderEpochId;
  }

  /**
   * Applies the raise to format 4 at {@code endOffset}. If no record has followed the last possible restore, nobody has
   * its id yet, so it becomes tagged. An idle log and a restored backup are raised only by their next write.
   */
  void applyUpgrade(long endOffset) {
    LeaderEpoch restore = restoresByFirstOffset.get(endOffset);
    Long latestId = idsByFirstOffset.get(endOffset);
    // Above a known restore, a later id can stand in for a forgotten one, and no tag is needed.
    if (restore != null && latestId != null && !isAboveRestore(endOffset)) {
      long taggedId = restore.leaderEpochId() & ~1 | 2;
      restoresByFirstOffset.put(endOffset, new LeaderEpoch(endOffset, taggedId, restore.previousId()));
      idsByFirstOffset.put(endOffset, latestId & ~TAG_MASK & ~1 | taggedId & TAG_MASK | 2);
    }
  }

  void recordRestore(long endOffset) {
    restoredEndOffset = Optional.of(Math.min(endOffset, restoredEndOffset.orElse(endOffset)));
  }

  /** No discarded history has the offsets after the last of {@code ranges}, which keeps the restored end below it. */
  void applyLostRange(LostRanges ranges) {
    lostRanges = ranges;
    restoredEndOffset = Optional.empty();
  }

  private static <T> void addTerm(NavigableMap<Long, T> terms, long firstOffset, T term) {
    terms.put(firstOffset, term);
    if (terms.size() > MAX_TERM_COUNT) {
      terms.pollFirstEntry();
    }
  }

  /** Returns the stored form of the leaderships. */
  public List<LeaderEpoch> listTerms() {
    List<LeaderEpoch> terms = new ArrayList<>(restoresByFirstOffset.values());
    idsByFirstOffset.forEach((firstOffset, id) -> terms.add(new LeaderEpoch(firstOffset, id, Optional.empty())));
    return terms;
  }
}
