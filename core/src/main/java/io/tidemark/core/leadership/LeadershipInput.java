package io.tidemark.core.leadership;

import java.util.List;
import java.util.Map;
/**
 * Everything on which a {@link LeadershipDecision} depends.
 *
 * @param durationsByReason the reasons that apply, each with the nanoseconds for which it has applied; 0 if not timed
 * @param requestedId the only acceptable successor for an operator's or the balancer's request, or 0 for any
 * @param candidates the other voters that are active and responsive
 * @param nanosSinceFailure the time since a transfer of this term last timed out, or {@link Long#MAX_VALUE}
 * @param slowLeaderTransferCount this replica's recent transfers as a slow leader, in any term
 */
public record LeadershipInput(Map<LeadershipReason, Long> durationsByReason, int requestedId,
    List<Candidate> candidates, TransferPhase transferPhase, long nanosSinceFailure, int slowLeaderTransferCount) {
  /** The progress of the current transfer. */
  public enum TransferPhase {
    NONE, WAITING_FOR_TARGET, CAMPAIGN_REQUESTED
  }
}
