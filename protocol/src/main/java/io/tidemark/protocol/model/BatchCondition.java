package io.tidemark.protocol.model;

import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import java.util.List;

/**
 * The condition of one atomic append, which consists of adjacent records of a batch. {@code firstIndex} counts the
 * batch's records.
 *
 * @param endOffset the offset that the first record must get, or {@link #NO_OFFSET}
 * @param keyOffset the offset at and after which no record may have one of these records' keys, or {@link #NO_OFFSET}
 * @param leaderEpochId identifies the history to which the offsets refer, or is 0
 * @param isForced whether the offsets are valid in any history
 */
public record BatchCondition(int firstIndex, int recordCount, long endOffset, long keyOffset, long leaderEpochId,
    boolean isForced) {
  /** The most conditions in one batch. It bounds the refusals that a session's replicated state holds. */
  public static final int MAX_COUNT = 64;
  public static final long NO_OFFSET = -1;

  public int getEndIndex() {
    return firstIndex + recordCount;
  }

  /** Returns this condition for the records from {@code newFirstIndex}. */
  public BatchCondition withFirstIndex(int newFirstIndex) {
    return new BatchCondition(newFirstIndex, recordCount, endOffset, keyOffset, leaderEpochId, isForced);
  }

  /**
   * Accepts conditions whose records ascend within the batch and do not overlap.
   *
   * @throws MalformedDataException for any other {@code conditions}
   */
  public static void validateConditions(List<BatchCondition> conditions, int batchRecordCount) {
    long endIndex = 0;
    boolean isValid = conditions.size() <= MAX_COUNT;
    for (BatchCondition condition : conditions) {
      isValid &= condition.firstIndex >= endIndex && condition.recordCount > 0 && condition.endOffset >= NO_OFFSET
          && condition.keyOffset >= NO_OFFSET && condition.recordCount <= Limits.MAX_ATOMIC_RECORDS;
      endIndex = (long) condition.firstIndex + condition.recordCount;
    }
    if (!isValid || endIndex > batchRecordCount) {
      throw new MalformedDataException("conditions must be at most " + MAX_COUNT + " ascending ranges of 1 to "
          + Limits.MAX_ATOMIC_RECORDS + " of the batch's " + batchRecordCount + " records, with offsets from -1");
    }
  }
}
