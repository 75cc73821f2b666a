package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.ConsumerDeclaration;
import io.tidemark.protocol.model.Decision;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.RetentionExplanation;
import java.util.List;

/** Answers a query about a log's use of space and its decisions. */
public sealed interface RetentionResponse extends Response {
  @WireTag(120)
  record DecisionList(List<Decision> decisions) implements RetentionResponse {}

  @WireTag(121)
  record Explanation(RetentionExplanation explanation) implements RetentionResponse {}

  /**
   * What the controller needs to divide the shared space.
   *
   * @param budgetBytes includes what was granted beyond {@code maxBytes} for an upload
   * @param maxBytes the setting; 0 for a log that shares space
   * @param pinnedBytes the use that would remain after a cut to the safe limit
   * @param deleted whether the log has committed its deletion
   * @param uncountedBytes the part of the decision pages that does not count toward the budget
   * @param requestedBytes the lowest budget that admits a waiting append or upload, or 0; above {@code maxBytes}
   *        only for an upload
   * @param firstObsoleteFlag with the next two, what release 0.2.0 sends in this position; never read
   * @param silentUploadBytes the size of the open uploads whose clients have been silent for several seconds
   */
  @WireTag(151)
  record Usage(long budgetBytes, long maxBytes, long usedBytes, long pinnedBytes, long appendBytesPerSecond,
      long fencingToken, boolean canGrow, boolean deleted, long uncountedBytes,
      long requestedBytes, boolean firstObsoleteFlag, boolean secondObsoleteFlag, boolean thirdObsoleteFlag,
      long silentUploadBytes) implements RetentionResponse {
    /** Describes a log without a silent upload. */
    public Usage(long budgetBytes, long maxBytes, long usedBytes, long pinnedBytes, long appendBytesPerSecond,
        long fencingToken, boolean canGrow, boolean deleted, long uncountedBytes, long requestedBytes) {
      this(budgetBytes, maxBytes, usedBytes, pinnedBytes, appendBytesPerSecond, fencingToken, canGrow, deleted,
          uncountedBytes, requestedBytes, false, false, false, 0);
    }

    public Usage withSilentUploadBytes(long sizeBytes) {
      return new Usage(budgetBytes, maxBytes, usedBytes, pinnedBytes, appendBytesPerSecond, fencingToken, canGrow,
          deleted, uncountedBytes, requestedBytes, false, false, false, sizeBytes);
    }
  }

  /** What every partition of a log takes from partition 0 before a cut. The declarations are ordered by name. */
  @WireTag(215)
  record LogPolicy(LogSettings settings, List<ConsumerDeclaration> declarations) implements RetentionResponse {}
}
