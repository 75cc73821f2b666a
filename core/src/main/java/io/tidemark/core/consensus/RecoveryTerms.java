package io.tidemark.core.consensus;

import io.tidemark.protocol.model.LogPosition;

/**
 * An election that counts a trusted disk may drop committed entries, and so starts a new history. So does one without
 * an active majority, because a restore of all nodes can look like a power loss. Each history has its own range of
 * terms. A disk of an earlier history therefore loses every later election, and can tell that its committed entries
 * were abandoned on purpose.
 */
public final class RecoveryTerms {
  /** How many history starts a state checkpoint keeps. */
  public static final int MAX_HISTORY_COUNT = 64;

  private static final long TERMS_PER_HISTORY = 1_000_000;
  /** Keeps terms below 2^53, so that JSON readers and metrics represent them exactly. */
  private static final long MAX_CLOCK_SECONDS = 8_000_000_000L;

  private RecoveryTerms() {}

  /**
   * Returns the term that starts a history after the one of {@code lastTerm}. A restore may have erased every trace of
   * a later history, so the wall clock selects the range. If that clock is behind, {@code nonce} still makes the terms
   * of two histories differ.
   */
  static long chooseFirstTerm(long lastTerm, long timeMillis, long nonce) {
    long clockTerm = Math.clamp(timeMillis / 1000, 0, MAX_CLOCK_SECONDS) * TERMS_PER_HISTORY;
    return Math.max(computeNextTimelineStart(lastTerm), clockTerm) + Math.floorMod(nonce, TERMS_PER_HISTORY / 2);
  }

  private static long computeNextTimelineStart(long term) {
    return (term / TERMS_PER_HISTORY + 1) * TERMS_PER_HISTORY;
  }

  public static boolean isOfLaterHistory(long term, long earlierTerm) {
    return term >= computeNextTimelineStart(earlierTerm);
  }

  /**
   * Like {@link #isOfLaterHistory}, but also true within one range. After a clock error two histories can share a
   * range, and the current one adopts the higher term of a discarded disk.
   */
  static boolean mayBeOfLaterHistory(long term, long earlierTerm) {
    return term > earlierTerm && isOfLaterHistory(term, 0);
  }

  /** Returns whether no single log can hold both positions. */
  static boolean areInConflict(LogPosition first, LogPosition second) {
    return (first.index() <= second.index() && first.term() > second.term())
        || (first.index() >= second.index() && first.term() < second.term());
  }
}
