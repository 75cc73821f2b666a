package io.tidemark.client;

import io.tidemark.protocol.message.Failure;

/** The consumer no longer holds the floor. It stays evicted until it is registered again. */
public final class ConsumerEvictedException extends MissingRangeException {
  ConsumerEvictedException(Failure failure) {
    super(failure);
  }

  /** Returns the id of the decision record that evicted the consumer. */
  public long getDecisionId() {
    return getMissingRange().decisionId();
  }
}
