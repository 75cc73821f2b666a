package io.tidemark.server.quota;

import java.time.Duration;

/**
 * Makes the subscriptions of one user take turns when single messages put it in debt. All of them wait for that debt,
 * and only the first to send afterwards passes, which would always be the same. One that has sent in this round
 * therefore gives the others time to send first. If none does, the next round begins. Thread-safe.
 */
final class ReadRounds {
  /** Below the burst of the {@link TokenBucket}, so the unused time is not lost. */
  static final long TURN_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private long round;
  private long turnCount;
  private boolean hasTurn;

  /** Counts a message that has left the user in debt, and returns its round. */
  synchronized long recordTurn() {
    turnCount++;
    hasTurn = true;
    return round;
  }

  /** Returns the round that a new subscription must wait out, or -1. A round in which new ones sent would not end. */
  synchronized long findRunningRound() {
    return hasTurn ? round : -1;
  }

  synchronized long getTurnCount() {
    return turnCount;
  }

  synchronized boolean isCurrent(long servedRound) {
    return servedRound == round;
  }

  /** Ends {@code servedRound} unless a subscription has had its turn since {@code previousTurnCount}. */
  synchronized void endIdleRound(long servedRound, long previousTurnCount) {
    if (servedRound == round && turnCount == previousTurnCount) {
      round++;
      hasTurn = false;
    }
  }
}
