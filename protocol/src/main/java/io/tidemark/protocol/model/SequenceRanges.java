package io.tidemark.protocol.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a session name has stored under its numbers, so that a repeated record can be told from another one. Each batch
 * adds a run, and older runs are merged, so the size is bounded and no number is forgotten.
 *
 * @param runs ascending. The numbers between two of them were skipped
 * @param firstTrackedNumber the numbers below it, or all if there is no run, were passed in format 1
 */
public record SequenceRanges(List<Run> runs, long firstTrackedNumber) {
  public static final SequenceRanges EMPTY = new SequenceRanges(List.of(), 0);
  private static final int MAX_RUN_COUNT = 20;
  /** The newest batches are the likeliest to be repeated, so they are not merged. */
  private static final int UNMERGED_RUN_COUNT = 6;
  /** So are the newest inputs, so their starts are the last to be merged. */
  private static final int RECENT_START_COUNT = 6;

  /**
   * Records with ascending numbers, between which the log may have those of other sessions.
   *
   * @param digest the sum of the records' digests, or 0 if their client sent none
   * @param hasGaps whether it is unknown which of the numbers were stored
   * @param startsSession whether the first record is the first since the name was opened, where an input may begin
   */
  public record Run(long firstNumber, long lastNumber, long firstOffset, long lastOffset, long digest, boolean hasGaps,
      boolean startsSession) {
    /** Returns the lowest offset that the record with {@code number} can have in a run without gaps. */
    public long getMinOffset(long number) {
      return firstOffset + (number - firstNumber);
    }

    /** Returns the highest offset that the record with {@code number} can have in a run without gaps. */
    public long getMaxOffset(long number) {
      return lastOffset - (lastNumber - number);
    }

    private Run mergeWith(Run next) {
      return new Run(firstNumber, next.lastNumber, firstOffset, next.lastOffset,
          digest == 0 || next.digest == 0 ? 0 : digest + next.digest,
          hasGaps || next.hasGaps || next.firstNumber != lastNumber + 1, startsSession);
    }

    /** Ranks what a merge would lose: numbers, a digest, the start of a recent input, that of an older one. */
    private int rankMergeLoss(Run next, long firstRecentNumber) {
      if (mergeWith(next).hasGaps) {
        return hasGaps && next.hasGaps ? 0 : 4;
      }
      if ((digest == 0) != (next.digest == 0)) {
        return 3;
      }
      if (!next.startsSession) {
        return 0;
      }
      return next.firstNumber >= firstRecentNumber ? 2 : 1;
    }
  }

  /** Adds the run of a batch whose numbers follow {@code previousNumber}. */
  public SequenceRanges withBatch(long previousNumber, Run batch) {
    List<Run> newRuns = new ArrayList<>(runs);
    newRuns.add(batch);
    if (newRuns.size() > MAX_RUN_COUNT) {
      int index = chooseMergeIndex(newRuns);
      newRuns.set(index, newRuns.get(index).mergeWith(newRuns.remove(index + 1)));
    }
    return new SequenceRanges(List.copyOf(newRuns), runs.isEmpty() ? previousNumber + 1 : firstTrackedNumber);
  }

  public Optional<Run> findRun(long number) {
    return runs.stream().filter(run -> run.firstNumber() <= number && number <= run.lastNumber()).findFirst();
  }

  /** Returns whether the runs say what became of {@code number}, which is at most the session's last. */
  public boolean isTracked(long number) {
    return !runs.isEmpty() && number >= firstTrackedNumber;
  }

  /** Gaps absorb the oldest runs. Otherwise the shortest pair is merged, which keeps searches within a run short. */
  private static int chooseMergeIndex(List<Run> runs) {
    long firstRecentNumber = runs.stream().filter(Run::startsSession).map(Run::firstNumber)
        .sorted(Comparator.reverseOrder()).skip(RECENT_START_COUNT - 1).findFirst().orElse(0L);
    Comparator<Integer> byLoss =
        Comparator.comparingInt(index -> runs.get(index).rankMergeLoss(runs.get(index + 1), firstRecentNumber));
    return IntStream.range(0, runs.size() - UNMERGED_RUN_COUNT - 1).boxed().min(byLoss.thenComparingLong(index -> {
      Run merged = runs.get(index).mergeWith(runs.get(index + 1));
      return merged.hasGaps() ? index : merged.lastOffset() - merged.firstOffset();
    }).thenComparingInt(index -> index)).orElseThrow();
  }
}
