package io.tidemark.core.consensus;

import io.tidemark.protocol.model.LogPosition;

/**
 * An election that counts a trusted disk may drop committed entries, and so starts a new history. Each history has its
 * own range of terms. A voter that missed the recovery therefore loses every later election, and can tell that its
 * committed entries were abandoned on purpose.
 */
final class RecoveryTerms {
  private static final long TERMS_PER_HISTORY = 1_000_000;

  private RecoveryTerms() {}

  /** Returns the first term of the history after the one of {@code term}. */
  static long computeNextHistoryStart(long term) {
    return (term / TERMS_PER_HISTORY + 1) * TERMS_PER_HISTORY;
  }

  static boolean isOfLaterHistory(long term, long earlierTerm) {
    return term >= computeNextHistoryStart(earlierTerm);
  }

  /** Returns whether no single log can hold both positions. */
  static boolean areInConflict(LogPosition first, LogPosition second) {
    return (first.index() <= second.index() && first.term() > second.term())
        || (first.index() >= second.index() && first.term() < second.term());
  }
}
