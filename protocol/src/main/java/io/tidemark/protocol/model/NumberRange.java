package io.tidemark.protocol.model;

import io.tidemark.protocol.MalformedDataException;
import java.util.List;

/** Adjacent records of one batch that have consecutive numbers. {@code firstIndex} counts the batch's records. */
public record NumberRange(int firstIndex, int recordCount, long firstNumber) {
  /** The most ranges in one batch. */
  public static final int MAX_COUNT = 1024;

  public long getLastNumber() {
    return firstNumber + (recordCount - 1);
  }

  /**
   * Accepts an empty list, or ranges that ascend within the batch from {@code firstNumber} to {@code lastNumber}.
   *
   * @throws MalformedDataException for any other {@code ranges}
   */
  public static void validateRanges(List<NumberRange> ranges, int batchRecordCount, long firstNumber, long lastNumber) {
    boolean isValid = ranges.size() <= MAX_COUNT;
    long endIndex = 0;
    long previousNumber = -1;
    for (NumberRange range : ranges) {
      isValid &= range.firstIndex >= endIndex && range.recordCount > 0 && range.firstNumber > previousNumber
          && range.getLastNumber() >= range.firstNumber;
      endIndex = (long) range.firstIndex + range.recordCount;
      previousNumber = range.getLastNumber();
    }
    if (!ranges.isEmpty() && !(isValid && endIndex <= batchRecordCount && ranges.get(0).firstNumber == firstNumber
        && previousNumber == lastNumber)) {
      throw new MalformedDataException("numberRanges must be at most " + MAX_COUNT + " ascending ranges from number "
          + firstNumber + " to " + lastNumber + " within the batch's " + batchRecordCount + " records");
    }
  }
}
