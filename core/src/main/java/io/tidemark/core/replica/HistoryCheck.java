package io.tidemark.core.replica;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.model.Precondition;
import java.util.Optional;

/**
 * Refuses a command whose offset may refer to other records than the log's. Only the leader checks that, because
 * replicas may remember different parts of the history.
 *
 * @param endOffset the end of the leader's log
 */
record HistoryCheck(TermHistory history, long endOffset, LogRequest.Control request) {
  Optional<Failure> findFailure() {
    long historyId = request.precondition().map(Precondition::historyId).orElse(TermHistory.UNKNOWN);
    return switch (request.command()) {
      // Kafka has no field for a token. The consumer's suspension takes its place.
      case Command.CheckpointCommand command when command.kafkaCommit().isPresent() -> Optional.empty();
      case Command.Checkpoint checkpoint when checkpoint.epoch() == Command.Checkpoint.ANY_EPOCH
          && checkpoint.readEpoch() == 0 -> checkOffset(checkpoint.offset(), historyId);
      // No epoch is valid in two histories.
      case Command.Checkpoint checkpoint -> checkHistoryId(checkpoint.offset(), checkpoint.historyId());
      case Command.BeginSnapshot begin -> checkOffset(begin.offset(), begin.historyId());
      case Command.PublishExternalSnapshot publish -> checkOffset(publish.offset(), historyId);
      case Command.RegisterConsumer register when register.fromOffset() > 0 ->
          checkOffset(register.fromOffset(), historyId);
      case Command.Trim trim when trim.toOffset() != Long.MAX_VALUE ->
          checkOffset(Math.min(trim.toOffset(), endOffset), historyId);
      default -> Optional.empty();
    };
  }

  private Optional<Failure> checkOffset(long offset, long historyId) {
    // The controller computes the metadata log's offsets on its leader.
    boolean needsHistoryId = history.isAboveRestore(offset) && request.logId() != LogDescriptor.METADATA_LOG_ID
        && request.precondition().filter(Precondition::isForced).isEmpty();
    return needsHistoryId && historyId == TermHistory.UNKNOWN
        ? Optional.of(Failure.createAmbiguousOffset(offset, history.findRestoredEndOffset().orElseThrow()))
        : checkHistoryId(offset, historyId);
  }

  private Optional<Failure> checkHistoryId(long offset, long historyId) {
    return history.hasDiverged(offset, historyId)
        ? Optional.of(Failure.of(ErrorCode.HISTORY_DIVERGED, "the records below offset " + offset
            + " are not those that were read: the log was restored from an older copy, or the position token came "
            + "with an earlier record. Discard what was built from them, and read again"))
        : Optional.empty();
  }
}
