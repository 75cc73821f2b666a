package io.tidemark.core.state;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.retention.LossCommands;
import io.tidemark.core.retention.RetentionState;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.model.Precondition;
import java.util.Optional;

/**
 * Refuses a command whose offset may refer to other records than the log's. Only the leader checks that, because
 * replicas may remember different parts of the history.
 *
 * @param endOffset the end of the leader's log
 */
public record HistoryCheck(LeaderEpochIndex history, RetentionState retention, long endOffset,
    LogRequest.Control request) {
  public Optional<Failure> findFailure() {
    if (retention.getFormatVersion() < FormatVersion.V3 && hasUnverifiablePrecondition()) {
      return Optional.of(Failure.of(ErrorCode.UNSUPPORTED_VERSION, "the log cannot check the position token of this "
          + "request until every node is upgraded; finish the upgrade, or run the command with --force"));
    }
    long leaderEpochId = request.precondition().map(Precondition::leaderEpochId).orElse(LeaderEpochIndex.UNKNOWN);
    return switch (request.command()) {
      // Kafka has no field for a token. The consumer's suspension takes its place.
      case ConsumerCommand.CheckpointCommand command when command.kafkaCommit().isPresent() -> Optional.empty();
      case ConsumerCommand.Checkpoint checkpoint when checkpoint.epoch() == ConsumerCommand.Checkpoint.ANY_EPOCH
          && checkpoint.readEpoch() == 0 -> checkOffset(checkpoint.offset(), leaderEpochId);
      // No epoch is valid in two histories.
      case ConsumerCommand.Checkpoint checkpoint -> checkLeaderEpochId(checkpoint.offset(), checkpoint.leaderEpochId());
      case SnapshotCommand.BeginSnapshot begin -> checkOffset(begin.offset(), begin.leaderEpochId());
      case SnapshotCommand.PublishExternalSnapshot publish -> checkOffset(publish.offset(), leaderEpochId);
      // A program may register at each start, and ignore only CONSUMER_EXISTS.
      case ConsumerCommand.RegisterConsumer register when register.fromOffset() > 0 ->
          checkOffset(register.fromOffset(), leaderEpochId)
              .map(failure -> retention.checkNotRegistered(register.name()).orElse(failure));
      case PolicyCommand.Trim trim when trim.toOffset() != Long.MAX_VALUE ->
          checkOffset(Math.min(trim.toOffset(), endOffset), leaderEpochId);
      default -> Optional.empty();
    };
  }

  /** Returns whether the request could delete records if it is outdated, which only format 3 detects. */
  private boolean hasUnverifiablePrecondition() {
    return request.precondition().filter(precondition -> !precondition.isForced() && switch (request.command()) {
      case ConsumerCommand.EvictConsumer _,ConsumerCommand.UnregisterConsumer _ -> true;
      case PolicyCommand.UpdateSettings _ -> precondition.settingsEpoch().isPresent();
      default -> false;
    }).isPresent();
  }

  private Optional<Failure> checkOffset(long offset, long leaderEpochId) {
    Optional<Failure> lostPosition = new LossCommands(retention).checkPosition(offset, "");
    if (lostPosition.isPresent()) {
      return lostPosition;
    }
    // The controller computes the metadata log's offsets on its leader.
    boolean needsLeaderEpochId = history.isAboveRestore(offset) && request.logId() != LogDescriptor.METADATA_LOG_ID
        && request.precondition().filter(Precondition::isForced).isEmpty();
    return needsLeaderEpochId && leaderEpochId == LeaderEpochIndex.UNKNOWN
        ? Optional.of(Failure.createAmbiguousOffset(offset, history.findRestoreBelow(offset).orElseThrow()))
        : checkLeaderEpochId(offset, leaderEpochId);
  }

  private Optional<Failure> checkLeaderEpochId(long offset, long leaderEpochId) {
    return history.hasDiverged(offset, leaderEpochId)
        ? Optional.of(Failure.of(ErrorCode.HISTORY_DIVERGED, "the records below offset " + offset
            + " are not those that were read: the log was restored from an older copy, or the position token came "
            + "with an earlier record. Discard what was built from them, and read again"))
        : Optional.empty();
  }
}
