package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.KafkaCommit;
import io.tidemark.protocol.model.KafkaSuspension;
import io.tidemark.transport.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and commits one consumer's checkpoint for a client outside the group's membership: a reader with
 * {@code assign}, or a tool. Its requests name no epoch, so it is fenced by the consumer's {@link KafkaSuspension}, and
 * by what its connection has observed.
 */
record NonMemberOffsets(Caller caller, Response.LogLocation location, String name, ObservedEpochs observedEpochs) {
  /** Completes with the {@link ConsumerResponse.StartPoint}. */
  CompletableFuture<Response> readCheckpoint() {
    return findStart().thenApply(response -> {
      if (response instanceof ConsumerResponse.StartPoint start) {
        observedEpochs.recordEpoch(location, name, ConsumerLease.getEpoch(start));
      }
      return response;
    });
  }

  /** Moves the checkpoint as an operator's command does. An unchanged offset counts as a rewind. */
  CompletableFuture<Response> commitForTool(LateCommitGuard guard, LateCommitGuard.Attempt attempt, String metadata) {
    Optional<KafkaCommit> commit = Optional.of(new KafkaCommit(KafkaCommit.Sender.TOOL, metadata));
    long offset = attempt.offset();
    return Futures.chainResponse(findStartFor(KafkaCommit.Sender.TOOL), ConsumerResponse.StartPoint.class, start -> {
      boolean isUnchanged = start.consumer().filter(consumer -> consumer.checkpointOffset() == offset).isPresent();
      Failure refusal = guard.checkToolCommit(attempt, !isUnchanged);
      if (refusal != null) {
        return CompletableFuture.completedFuture(refusal);
      }
      return caller.commitCommand(location, start.consumer()
          .<Command>map(consumer -> offset > consumer.checkpointOffset()
              ? new ConsumerCommand.Checkpoint(name, ConsumerCommand.Checkpoint.ANY_EPOCH, offset, 0, 0, commit)
              : new ConsumerCommand.RewindConsumer(name, offset, commit))
          .orElseGet(() -> new ConsumerCommand.RegisterConsumer(name, offset, false, "", caller.getActor(), commit)));
    });
  }

  /** A fenced reader that commits the current checkpoint continues from there, unless an instance has replaced it. */
  CompletableFuture<Response> commitForReader(EventLoop eventLoop, LateCommitGuard guard,
      LateCommitGuard.Attempt attempt, String metadata) {
    long offset = attempt.offset();
    CompletableFuture<Response> verifiedStart = findStartFor(KafkaCommit.Sender.READER)
        .thenApply(
            response -> response instanceof ConsumerResponse.StartPoint start ? verifyOffset(start, offset) : response);
    return Futures.chainResponse(verifiedStart, ConsumerResponse.StartPoint.class, start -> {
      long checkpointOffset = start.consumer().map(ConsumerInfo::checkpointOffset).orElse(offset);
      boolean mayContinue = offset == checkpointOffset
          && (start.consumer().isEmpty() || start.epochUse().awaitsReader() || start.epochUse().isShared());
      boolean undoesMove = offset < checkpointOffset && start.epochUse().awaitsReader();
      if (undoesMove || !mayContinue && observedEpochs.isStale(location, name, start)) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.CONSUMER_FENCED, "consumer '" + name
            + "' of log '" + location.name() + "' was moved, registered or opened elsewhere, so offset " + offset
            + " is refused; read the committed offset again and seek to it (" + checkpointOffset + ")"));
      }
      boolean hasEpoch = observedEpochs.hasEpoch(location, name);
      // Only an observed epoch would have revealed a rewind.
      Failure refusal = guard.checkCommit(attempt, checkpointOffset, !hasEpoch);
      if (refusal != null) {
        return CompletableFuture.completedFuture(refusal);
      }
      ConsumerLease lease = ConsumerLease.createForNonMember(location, name, eventLoop, start, hasEpoch);
      return lease.commitOffset(caller, offset, metadata).thenCompose(response -> {
        if (lease.mayHaveNewEpoch()) {
          observedEpochs.forgetEpoch(location, name);
        } else if (!(response instanceof Failure failure) || lease.getEpoch() != ConsumerLease.getEpoch(start)) {
          observedEpochs.recordEpoch(location, name, lease.getEpoch());
        } else if (failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
          observedEpochs.recordOffsetBeyondEnd(location, name, offset);
        } else if (!hasEpoch
            && (failure.code() == ErrorCode.CONSUMER_EXISTS || failure.code() == ErrorCode.CONSUMER_FENCED)) {
          // The change since the query may be this reader's own earlier command, whose outcome was unknown.
          return commitForReader(eventLoop, guard, attempt, metadata);
        }
        return CompletableFuture.completedFuture(response);
      });
    });
  }

  /** Returns {@code start} unless {@code offset} is known not to continue from its checkpoint. */
  private Response verifyOffset(ConsumerResponse.StartPoint start, long offset) {
    if (offset == start.consumer().map(ConsumerInfo::checkpointOffset).orElse(start.firstOffset())) {
      return start;
    }
    // The log turns these states into a suspension when it gets format 3.
    if (caller.getClusterFormat() < FormatVersion.V3
        && (start.epochUse().awaitsReader() || start.restoredEndOffset().isPresent())) {
      return Failure.of(ErrorCode.CONSUMER_FENCED, "consumer '" + name + "' was moved or restored; upgrade all nodes, "
          + "stop its Kafka readers, then run '" + KafkaSuspension.formatResumeCommand(location.name(), name) + "'");
    }
    return observedEpochs.mayBeDiscarded(location, name, offset) ? createHistoryFailure(offset) : start;
  }

  private Failure createHistoryFailure(long offset) {
    return Failure.of(ErrorCode.HISTORY_DIVERGED, "offset " + offset + " may precede a restore or the creation of log '"
        + location.name() + "'; read the committed offset of consumer '" + name
        + "' again and seek to it, or restart the reader");
  }

  /**
   * Fails if the consumer is suspended for {@code sender}. The log would refuse that commit too, but only after storing
   * its entry.
   */
  private CompletableFuture<Response> findStartFor(KafkaCommit.Sender sender) {
    return Futures.chainResponse(findStart(), ConsumerResponse.StartPoint.class, start -> {
      Optional<KafkaSuspension> suspension =
          start.consumer().flatMap(ConsumerInfo::kafkaSuspension).filter(found -> found.refusesSender(sender));
      if (suspension.isEmpty()) {
        return CompletableFuture.completedFuture(start);
      }
      // From here on, the operator decides when this client may commit again.
      observedEpochs.forgetEpoch(location, name);
      return CompletableFuture.completedFuture(
          Failure.of(ErrorCode.CONSUMER_FENCED, suspension.get().formatDescription(location.name(), name)));
    });
  }

  private CompletableFuture<Response> findStart() {
    return caller.queryLog(location, new Query.FindStart(name));
  }
}
