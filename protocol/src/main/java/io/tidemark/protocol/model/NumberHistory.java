package io.tidemark.protocol.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Where the newest numbered records of a session name are, so that a repeated number can be checked against the log.
 *
 * @param runs the last runs, ascending. The numbers between two of them were skipped
 * @param gapEndNumber every number from here to the first run was stored; those below it may have been skipped
 */
public record NumberHistory(List<Run> runs, long gapEndNumber) {
  public static final NumberHistory EMPTY = new NumberHistory(List.of(), 0);
  private static final int MAX_RUN_COUNT = 16;

  /** Consecutive numbers at consecutive offsets. */
  public record Run(long firstNumber, long lastNumber, long firstOffset) {
    /** Returns the offset of the record with {@code number}. */
    public long getOffset(long number) {
      return firstOffset + (number - firstNumber);
    }
  }

  /**
   * Adds a batch whose numbers follow {@code previousNumber} and end at {@code lastNumber}.
   *
   * @param recordCount the number of its records, or 0 if their numbers are not consecutive and so are unknown
   */
  public NumberHistory withBatch(long previousNumber, long lastNumber, long baseOffset, int recordCount) {
    if (recordCount == 0) {
      return new NumberHistory(List.of(), Math.max(lastNumber, lastNumber + 1));
    }
    Run added = new Run(lastNumber - recordCount + 1, lastNumber, baseOffset);
    boolean isContiguous = added.firstNumber() == previousNumber + 1;
    if (runs.isEmpty()) {
      return new NumberHistory(List.of(added), isContiguous ? gapEndNumber : added.firstNumber());
    }
    List<Run> newRuns = new ArrayList<>(runs);
    Run last = runs.get(runs.size() - 1);
    if (isContiguous && last.getOffset(added.firstNumber()) == added.firstOffset()) {
      newRuns.set(runs.size() - 1, new Run(last.firstNumber(), lastNumber, last.firstOffset()));
    } else {
      newRuns.add(added);
    }
    if (newRuns.size() <= MAX_RUN_COUNT) {
      return new NumberHistory(List.copyOf(newRuns), gapEndNumber);
    }
    long removedNumber = newRuns.remove(0).lastNumber();
    long firstNumber = newRuns.get(0).firstNumber();
    return new NumberHistory(List.copyOf(newRuns), firstNumber == removedNumber + 1 ? gapEndNumber : firstNumber);
  }

  public Optional<Run> findRun(long number) {
    return runs.stream().filter(run -> run.firstNumber() <= number && number <= run.lastNumber()).findFirst();
  }

  /** Returns whether {@code number}, which is at most the session's last, is known not to have been skipped. */
  public boolean isStored(long number) {
    return runs.isEmpty() || number < runs.get(0).firstNumber() ? number >= gapEndNumber : findRun(number).isPresent();
  }
}
