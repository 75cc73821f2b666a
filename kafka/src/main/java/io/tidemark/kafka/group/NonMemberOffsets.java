package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.EpochUse;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.server.security.Permission;
import io.tidemark.transport.EventLoop;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Reads and commits one consumer's checkpoint for a client outside the group's membership: a reader with
 * {@code assign}, or a tool. Its requests name no epoch, so it is fenced by what its connection has observed, and on a
 * new connection by the consumer's {@link EpochUse}.
 */
record NonMemberOffsets(Caller caller, Response.LogLocation location, String name, ObservedEpochs observedEpochs) {
  /**
   * Completes with the {@link Response.StartPoint}. A reader that is the first to learn of an operator's move has that
   * recorded in the log, so that it may then commit from any connection.
   */
  CompletableFuture<Response> readCheckpoint(boolean isTool) {
    return Futures.chainResponse(findStart(), Response.StartPoint.class, start -> {
      ConsumerInfo consumer = start.consumer().orElse(null);
      if (isTool || consumer == null || consumer.state() != ConsumerInfo.State.REGISTERED
          || !start.epochUse().awaitsReader()
          || !caller.hasPermission(Permission.ofCheckpoint(location.name(), name))) {
        return CompletableFuture.completedFuture(observeStart(start, ConsumerLease.getEpoch(start)));
      }
      var reopen = new Command.ReopenConsumer(name, consumer.epoch(), consumer.checkpointOffset(), true);
      return caller.commitCommand(location, reopen).thenCompose(response -> switch (response) {
        case Response.ConsumerResult result ->
            CompletableFuture.completedFuture(observeStart(start, result.consumer().epoch()));
        case Failure failure when failure.code() == ErrorCode.CONSUMER_FENCED -> readCheckpoint(false);
        // A full log refuses the reader's commits as well, and must not keep it from reading other logs.
        case Failure failure when failure.code() == ErrorCode.DISK_FULL ->
            CompletableFuture.completedFuture(observeStart(start, consumer.epoch()));
        default -> CompletableFuture.completedFuture(response);
      });
    });
  }

  /** Moves the checkpoint as an operator's command does, which fences the readers even if the offset stays. */
  CompletableFuture<Response> commitForTool(LateCommitGuard guard, LateCommitGuard.Attempt attempt) {
    long offset = attempt.offset();
    return Futures.chainResponse(findStart(), Response.StartPoint.class, start -> {
      boolean isUnchanged = start.consumer().filter(consumer -> consumer.checkpointOffset() == offset).isPresent();
      Failure refusal = guard.checkToolCommit(attempt, !isUnchanged);
      if (refusal != null) {
        return CompletableFuture.completedFuture(refusal);
      }
      return caller.commitCommand(location, start.consumer()
          .<Command>map(consumer -> offset > consumer.checkpointOffset()
              ? new Command.Checkpoint(name, Command.Checkpoint.ANY_EPOCH, offset)
              : new Command.RewindConsumer(name, offset))
          .orElseGet(() -> new Command.RegisterConsumer(name, offset, false, "", caller.getActor())));
    });
  }

  /** A fenced reader that commits the current checkpoint continues from there, unless an instance has replaced it. */
  CompletableFuture<Response> commitForReader(EventLoop eventLoop, String clientId, LateCommitGuard guard,
      LateCommitGuard.Attempt attempt) {
    long offset = attempt.offset();
    CompletableFuture<Response> verifiedStart =
        Futures.chainResponse(findStart(), Response.StartPoint.class, start -> verifyHistory(start, clientId, offset));
    return Futures.chainResponse(verifiedStart, Response.StartPoint.class, start -> {
      long checkpointOffset = start.consumer().map(ConsumerInfo::checkpointOffset).orElse(offset);
      boolean mayContinue = offset == checkpointOffset
          && (start.consumer().isEmpty() || start.epochUse().awaitsReader() || start.epochUse().isShared());
      if (!mayContinue && observedEpochs.isStale(location, name, start)) {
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
      // A reader of a discarded history has the kept records too, so a commit of those confirms nothing.
      boolean confirmsHistory = start.restoredEndOffset().isEmpty() || offset > getKeptEndOffset(start);
      ConsumerLease lease = ConsumerLease.createForNonMember(location, name, eventLoop, start, hasEpoch);
      return lease.commitOffset(caller, offset).thenCompose(response -> {
        if (lease.mayHaveNewEpoch()) {
          observedEpochs.recordCommit(location, name, OptionalLong.empty(), confirmsHistory);
        } else if (!(response instanceof Failure failure) || lease.getEpoch() != ConsumerLease.getEpoch(start)) {
          observedEpochs.recordCommit(location, name, OptionalLong.of(lease.getEpoch()), confirmsHistory);
        } else if (failure.code() == ErrorCode.OFFSET_OUT_OF_RANGE) {
          observedEpochs.recordOffsetBeyondEnd(location, name, offset);
        } else if (!hasEpoch
            && (failure.code() == ErrorCode.CONSUMER_EXISTS || failure.code() == ErrorCode.CONSUMER_FENCED)) {
          // The change since the query may be this reader's own earlier command, whose outcome was unknown.
          return commitForReader(eventLoop, clientId, guard, attempt);
        }
        return CompletableFuture.completedFuture(response);
      });
    });
  }

  /**
   * Completes with {@code start} unless {@code offset} may be a position in a deleted log or in a discarded history. A
   * power loss looks like a restore, but its readers continue to fetch within the records that were kept.
   */
  private CompletableFuture<Response> verifyHistory(Response.StartPoint start, String clientId, long offset) {
    if (offset == start.consumer().map(ConsumerInfo::checkpointOffset).orElse(start.firstOffset())) {
      return CompletableFuture.completedFuture(start);
    }
    if (observedEpochs.mayBeDiscarded(location, name, offset)) {
      return CompletableFuture.completedFuture(createHistoryFailure(offset));
    }
    long keptEndOffset = getKeptEndOffset(start);
    if (offset <= keptEndOffset || observedEpochs.hasConfirmedHistory(location, name)) {
      return CompletableFuture.completedFuture(start);
    }
    return caller.listFetchRanges(location, clientId).thenApply(
        ranges -> FetchRange.isReachedFrom(ranges, keptEndOffset, offset) ? start : createHistoryFailure(offset));
  }

  /** Returns the end of the records that a possible restore has kept, or that an operator has skipped since. */
  private static long getKeptEndOffset(Response.StartPoint start) {
    return Math.max(start.restoredEndOffset().orElse(Long.MAX_VALUE),
        start.consumer().map(ConsumerInfo::checkpointOffset).orElse(start.firstOffset()));
  }

  private Failure createHistoryFailure(long offset) {
    return Failure.of(ErrorCode.HISTORY_DIVERGED, "offset " + offset + " may precede a restore or the creation of log '"
        + location.name() + "'; read the committed offset of consumer '" + name
        + "' again and seek to it, or restart the reader");
  }

  private Response observeStart(Response.StartPoint start, long epoch) {
    observedEpochs.recordEpoch(location, name, epoch);
    return start;
  }

  private CompletableFuture<Response> findStart() {
    return caller.queryLog(location, new Query.FindStart(name));
  }
}
