package io.tidemark.core.replica;

import io.tidemark.core.consensus.ReplicaHost;
import io.tidemark.core.state.Proposal;
import io.tidemark.protocol.model.ConditionRefusal;
import io.tidemark.protocol.record.LargeBatchPermits;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Removes the refused records from a compressed batch outside the event loop, since that can take most of a second. It
 * owns the batch.
 */
final class BatchRewrite {
  private final Proposal.Batch original;
  private final List<ConditionRefusal> refusals;
  private final CompletableFuture<Optional<Proposal.Batch>> remainder;

  BatchRewrite(Proposal.Batch original, List<ConditionRefusal> refusals, ReplicaHost host) {
    this.original = original;
    this.refusals = refusals;
    remainder = CompletableFuture.supplyAsync(() -> {
      LargeBatchPermits.acquirePermit();
      try {
        return original.removeRecords(refusals);
      } finally {
        LargeBatchPermits.releasePermit();
      }
    }, host::runInBackground).exceptionally(_ -> Optional.empty());
    var _ = remainder.thenRun(host::requestDrainFromAnyThread);
  }

  /** Returns the proposal, whose bytes must not be used. */
  Proposal.Batch getOriginal() {
    return original;
  }

  List<ConditionRefusal> getRefusals() {
    return refusals;
  }

  boolean isDone() {
    return remainder.isDone();
  }

  /** Passes on the batch of the remaining records; empty if there was no memory for it. Requires {@link #isDone}. */
  Optional<Proposal.Batch> takeRemainder() {
    return remainder.join();
  }

  void discardRemainder() {
    var _ = remainder.thenAccept(result -> result.ifPresent(batch -> batch.bytes().release()));
  }
}
