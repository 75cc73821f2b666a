package io.tidemark.api;

import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LostRange;
import java.util.Optional;

/** Finds out why an offset was deleted. */
public final class DecisionLookup {
  private DecisionLookup() {}

  /**
   * Returns the decision that deleted {@code offset}, or that recorded its loss.
   *
   * @throws OperationFailure with the code NOT_DELETED, DECISION_EXPIRED or OFFSET_OUT_OF_RANGE
   */
  public static Decision requireDecision(TidemarkAdmin admin, String logName, long offset) {
    long firstOffset = admin.resolveLog(logName).firstOffset();
    if (offset >= 0 && offset < firstOffset) {
      throw new OperationFailure("OFFSET_OUT_OF_RANGE", "log '" + logName + "' was created at offset " + firstOffset
          + ", so it never had offset " + offset + "; see 'tidemark retention decisions tidemark.metadata'");
    }
    // Read first: an offset below this floor without a decision can then only mean that the record has expired.
    long floorOffset = admin.getOffsets(logName).floorOffset();
    Optional<LostRange> lost = admin.getLostRanges(logName).ranges().stream()
        .filter(range -> range.fromOffset() <= offset && offset < range.toOffset()).findFirst();
    Optional<Decision> decision = lost.isPresent() ? admin.findDecisionById(logName, lost.get().decisionId())
        : admin.findDecision(logName, offset);
    return decision.orElseThrow(() -> offset < floorOffset || lost.isPresent()
        ? new OperationFailure("DECISION_EXPIRED", "the decision that deleted offset " + offset + " of log '" + logName
            + "' is no longer retained; look for it in an earlier 'tidemark retention export'")
        : new OperationFailure("NOT_DELETED",
            "offset " + offset + " of log '" + logName + "' has not been deleted: the floor is " + floorOffset));
  }
}
