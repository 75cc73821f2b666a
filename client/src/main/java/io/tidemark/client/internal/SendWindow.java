package io.tidemark.client.internal;

import io.tidemark.protocol.Limits;

/**
 * How many batches a session may have unanswered. An overloaded leader refuses the batches that wait too long, and each
 * must be sent again. The limit therefore halves after a refusal, and grows slowly with acknowledgements.
 */
final class SendWindow {
  private static final int ACKNOWLEDGEMENTS_PER_BATCH = 16;
  private static final int MAX_CREDIT = Limits.SESSION_WINDOW_BATCHES * ACKNOWLEDGEMENTS_PER_BATCH;

  private int credit = MAX_CREDIT;

  int getMaxBatchCount() {
    return credit / ACKNOWLEDGEMENTS_PER_BATCH;
  }

  void onAcknowledged() {
    credit = Math.min(credit + 1, MAX_CREDIT);
  }

  void onOverloaded() {
    credit = Math.max(credit / 2, Limits.MIN_SESSION_WINDOW_BATCHES * ACKNOWLEDGEMENTS_PER_BATCH);
  }
}
