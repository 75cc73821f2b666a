package io.tidemark.core.replica;

import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.record.LargeBatchPermits;
import java.util.List;
import java.util.Optional;

/**
 * Removes the refused records from a compressed batch outside the event loop, since that can take most of a second. It
 * owns the batch.
 */
final class BatchRewrite {
  private final Proposal.Batch original;
  private final List<ConditionRefusal> refusals;
  /** Written by the background task, and read only once {@code isDone}. */
  private Optional<Proposal.Batch> remainder = Optional.empty();
  private boolean isDone;
  private boolean isDiscarded;

  BatchRewrite(Proposal.Batch original, List<ConditionRefusal> refusals, ReplicaHost host) {
    this.original = original;
    this.refusals = refusals;
    host.runInBackground(this::removeRecords, this::onDone);
  }

  /** Returns the proposal, whose bytes must not be used. */
  Proposal.Batch getOriginal() {
    return original;
  }

  List<ConditionRefusal> getRefusals() {
    return refusals;
  }

  boolean isDone() {
    return isDone;
  }

  /** Passes on the batch of the remaining records; empty if there was no memory for it. Requires {@link #isDone}. */
  Optional<Proposal.Batch> takeRemainder() {
    return remainder;
  }

  void discardRemainder() {
    isDiscarded = true;
    if (isDone) {
      remainder.ifPresent(batch -> batch.bytes().release());
    }
  }

  private void removeRecords() {
    LargeBatchPermits.acquirePermit();
    try {
      remainder = original.removeRecords(refusals);
    } finally {
      LargeBatchPermits.releasePermit();
    }
  }

  private void onDone() {
    isDone = true;
    if (isDiscarded) {
      discardRemainder();
    }
  }
}
