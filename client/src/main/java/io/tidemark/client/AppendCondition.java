package io.tidemark.client;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.model.BatchCondition;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What must hold for {@link AppendSession#appendAll(List, AppendCondition)} to store its records. Immutable. Of any
 * number of appends that race with one condition, exactly one is stored.
 */
public final class AppendCondition {
  /** Always holds. */
  public static final AppendCondition NONE =
      new AppendCondition(BatchCondition.NO_OFFSET, BatchCondition.NO_OFFSET,
          PositionToken.of(OptionalLong.empty(), 0));

  private final long endOffset;
  private final long keyOffset;
  private final PositionToken token;

  private AppendCondition(long endOffset, long keyOffset, PositionToken token) {
    this.endOffset = endOffset;
    this.keyOffset = keyOffset;
    this.token = token;
  }

  /** Holds if the log ends at {@code offset}, so that the first record gets it. Suits logs with few writers. */
  public static AppendCondition ifEnd(long offset) {
    return NONE.andEnd(offset);
  }

  /**
   * Holds if no record at or after {@code offset} has the key of one of the appended records. Pass the position up to
   * which the caller has read. Needs the log setting {@code key-conditions=true}.
   */
  public static AppendCondition ifKeyUnchangedSince(long offset) {
    return NONE.andKeyUnchangedSince(offset);
  }

  /** Returns this condition combined with {@link #ifEnd}. */
  public AppendCondition andEnd(long offset) {
    return new AppendCondition(requireOffset(offset), keyOffset, token);
  }

  /** Returns this condition combined with {@link #ifKeyUnchangedSince}. */
  public AppendCondition andKeyUnchangedSince(long offset) {
    return new AppendCondition(endOffset, requireOffset(offset), token);
  }

  /** Names the read that reached the offset. Without it, an offset above a restore of the log is refused. */
  public AppendCondition withPositionToken(PositionToken newToken) {
    return new AppendCondition(endOffset, keyOffset, newToken);
  }

  Optional<BatchCondition> toBatchCondition(long logId, List<NewRecord> records) {
    if (endOffset == BatchCondition.NO_OFFSET && keyOffset == BatchCondition.NO_OFFSET) {
      return Optional.empty();
    }
    if (!token.matchesLog(logId)) {
      throw new AppendException(ErrorCode.UNKNOWN_LOG,
          "position token " + token + " is from another log than the session's log " + logId + "; nothing was stored");
    }
    if (keyOffset != BatchCondition.NO_OFFSET && records.stream().allMatch(record -> record.key() == null)) {
      throw new IllegalArgumentException(
          "a key condition needs a record with a key, but none of the " + records.size() + " records has one");
    }
    return Optional.of(new BatchCondition(0, records.size(), endOffset, keyOffset, token.getLeaderEpochId(),
        token.getPrecondition().isForced()));
  }

  private static long requireOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("the offset " + offset + " of a condition must be at least 0");
    }
    return offset;
  }
}
