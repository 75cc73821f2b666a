package io.tidemark.protocol.model;

/** The terms of two consecutive entries of a log, of which the second starts a history. */
public record TimelineStart(long previousTerm, long term) {
  /** Returns whether a log with this start has passed the term of {@code other} without holding its entry. */
  public boolean skipsHistory(TimelineStart other) {
    return previousTerm < other.term && other.term < term;
  }
}
