package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.topic.DescribeConfigsHandler;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A group's hold on its consumer of one log. Opening it takes a new consumer epoch, so the log fences a former
 * coordinator or a native instance, and an operator's rewind fences the group. Its commands run one at a time. Used on
 * the coordinator's loop.
 */
final class ConsumerLease {
  private static final long NOT_OPENED = -3;
  private static final long UNREGISTERED = -2;
  private static final Set<ErrorCode> OUTAGE_CODES =
      Set.of(ErrorCode.NO_QUORUM, ErrorCode.UNREACHABLE, ErrorCode.OUTCOME_UNKNOWN);

  private final Response.LogLocation location;
  private final String name;
  private final EventLoop eventLoop;
  private final boolean isShared;
  private long epoch = NOT_OPENED;
  /** If the lease has only observed the epoch, the highest offset at which it takes one to commit; otherwise -1. */
  private long observedOffset = -1;
  /** For members, the offset of their last commit; for a non-member, the checkpoint that it has found; or -1. */
  private long knownOffset = -1;
  /** The last checkpoint that the log has confirmed to this lease, or -1. */
  private long confirmedOffset = -1;
  /** Its value at the start of the current generation. */
  private long generationStartOffset = -1;
  /** The log's end in the answer to the query that was sent at {@link #endQueryNanos}, or -1. */
  private long endOffset = -1;
  private long endQueryNanos;
  private boolean hasRewound;
  /** False once the consumer was found to have no pending rewind. Another one would end this lease. */
  private boolean mayBeSuspended = true;
  private boolean mayHaveNewEpoch;
  private boolean isUnavailable;
  private boolean isAwaitingCommit;
  private final FailingCommits failingCommits = new FailingCommits();
  private CompletableFuture<Response> lastOperation = CompletableFuture.completedFuture(Response.DONE);

  private ConsumerLease(Response.LogLocation location, String name, EventLoop eventLoop, boolean isShared) {
    this.location = location;
    this.name = name;
    this.eventLoop = eventLoop;
    this.isShared = isShared;
  }

  static ConsumerLease createForMembers(Response.LogLocation location, String name, EventLoop eventLoop) {
    return new ConsumerLease(location, name, eventLoop, false);
  }

  /**
   * Creates the lease for one commit of a reader with {@code assign}. All such readers share one epoch.
   *
   * @param hasReadCheckpoint if not, the reader takes the epoch at its own offset, and the log records what it skips
   */
  static ConsumerLease createForNonMember(Response.LogLocation location, String name, EventLoop eventLoop,
      ConsumerResponse.StartPoint start, boolean hasReadCheckpoint) {
    var lease = new ConsumerLease(location, name, eventLoop, true);
    lease.epoch = getEpoch(start);
    lease.knownOffset = start.consumer().map(ConsumerInfo::checkpointOffset).orElse(-1L);
    if (!start.epochUse().isShared()) {
      start.consumer().ifPresent(
          consumer -> lease.observedOffset = hasReadCheckpoint ? consumer.checkpointOffset() : Long.MAX_VALUE);
    }
    return lease;
  }

  /** Returns the consumer's epoch, or a negative value if the consumer does not exist. */
  static long getEpoch(ConsumerResponse.StartPoint start) {
    return start.consumer().map(ConsumerInfo::epoch).orElse(UNREGISTERED);
  }

  long getEpoch() {
    return epoch;
  }

  long getKnownOffset() {
    return knownOffset;
  }

  void recordGeneration() {
    generationStartOffset = confirmedOffset;
  }

  /** Returns the last known end of the log, or -1. */
  long getEndOffset() {
    return endOffset;
  }

  /** Returns whether a member has committed an offset below the previous one. */
  boolean hasRewound() {
    return hasRewound;
  }

  /** Returns whether the last command would have changed the epoch, and has an unknown outcome. */
  boolean mayHaveNewEpoch() {
    return mayHaveNewEpoch;
  }

  /** Returns whether the last request found no majority of the log. */
  boolean isUnavailable() {
    return isUnavailable;
  }

  /** Returns whether the last commit has failed, and its client repeats it only with its next batch or rebalance. */
  boolean isAwaitingCommit() {
    return isAwaitingCommit;
  }

  void setAwaitingCommit(boolean isAwaiting) {
    isAwaitingCommit = isAwaiting;
  }

  /** Returns whether the log is one of several partitions, and no member can start to read it. */
  boolean mustBeWithheld() {
    return location.partitionCount() > 1 && (isUnavailable || epoch == NOT_OPENED || blocksMember());
  }

  /** Returns whether the log's refusals of commits keep a member from its other partitions. */
  boolean blocksMember() {
    return failingCommits.blocksMember(eventLoop.getNanoTime());
  }

  /** Returns whether the members have started at offset 0, and nothing has been held for them since. */
  boolean isUnregistered() {
    return epoch == UNREGISTERED;
  }

  /** Returns the failure of a group that has no checkpoint although records have been deleted. */
  static Failure createUnregisteredFailure(String log, String name, ConsumerResponse.StartPoint start) {
    return Failure.of(ErrorCode.BELOW_FLOOR, "group '" + name + "' is not registered with log '" + log
        + "', whose offsets below " + start.floorOffset() + " are deleted; restore snapshot "
        + start.snapshot().map(DescribeConfigsHandler::describeSnapshot).orElse("") + " and run 'tidemark consumer "
        + "register " + log + " " + name + " --from OFFSET'");
  }

  Response.LogLocation getLocation() {
    return location;
  }

  /** Takes the epoch unless the group holds it. A group that is not registered may start only while the floor is 0. */
  CompletableFuture<Response> openConsumer(Caller caller) {
    return enqueue(() -> epoch >= 0 ? CompletableFuture.completedFuture(Response.DONE) : takeEpoch(caller, true));
  }

  /** Registers a new group at the start of the log, so that it holds the floor before its members read. */
  CompletableFuture<Response> registerGroup(Caller caller) {
    return enqueue(() -> isUnregistered()
        ? storeOffset(caller, location.firstOffset(), "")
        : CompletableFuture.completedFuture(Response.DONE));
  }

  /** Moves the checkpoint in either direction, and registers the consumer if it does not exist. */
  CompletableFuture<Response> commitOffset(Caller caller, long offset, String metadata) {
    return enqueue(() -> storeOffset(caller, offset, metadata));
  }

  /** Like {@link #commitOffset}, but refuses an offset that may precede a rewind, a restore or the checkpoint. */
  CompletableFuture<Response> commitForMember(Caller caller, Member member, long offset, String metadata) {
    hasRewound |= offset < knownOffset;
    knownOffset = offset;
    member.replayEvidence.recordAttempt(location.logId(), offset);
    if (endOffset >= 0) {
      member.replayEvidence.minimumPositions.recordEndOffset(location.logId(), endOffset, endQueryNanos);
    }
    long startNanos = eventLoop.getNanoTime();
    if (member.joinsInBackground() && offset > confirmedOffset && !member.replayEvidence.verifyLog(location)) {
      return CompletableFuture.completedFuture(Failure.of(ErrorCode.CONDITION_FAILED, "log '" + location.name()
          + "' was created again with offsets of its predecessor, from which a member of '" + name
          + "' may have offset " + offset + "; restart that member"));
    }
    return enqueue(() -> {
      CompletableFuture<Response> opened =
          epoch == NOT_OPENED ? takeEpoch(caller, false) : CompletableFuture.completedFuture(Response.DONE);
      CompletableFuture<Response> checked = (member.joinsInBackground() || member.mayRetryOldCommit) && mayBeSuspended
          ? Futures.chainResponse(opened, Response.class, _ -> checkSuspension(caller, member, offset))
          : opened;
      return Futures.chainResponse(checked, Response.class, _ -> mayUndoCheckpoint(member, offset)
          ? CompletableFuture.completedFuture(Failure.of(ErrorCode.INVALID_ARGUMENT, "offset " + offset
              + " is below checkpoint " + confirmedOffset + " of consumer '" + name + "' of log '" + location.name()
              + "', and the member may have read it before it was replaced; to move back, first commit "
              + confirmedOffset))
          : storeOffset(caller, offset, metadata))
          .whenComplete((response, _) -> {
            if (response instanceof Failure failure && location.partitionCount() > 1
                && OUTAGE_CODES.contains(failure.code())) {
              failingCommits.recordFailure(startNanos, eventLoop.getNanoTime());
            } else {
              failingCommits.clear();
            }
          });
    });
  }

  private boolean mayUndoCheckpoint(Member member, long offset) {
    return offset < confirmedOffset && !member.replayEvidence.isLastCommit(location.logId(), confirmedOffset)
        && member.mayCommitOldRecord(location.name(), offset < generationStartOffset, eventLoop.getNanoTime());
  }

  /** Returns whether {@link #commitForMember} has refused an offset that may precede a rewind. */
  static boolean isRewindRefusal(Response response) {
    return response instanceof Failure failure && failure.code() == ErrorCode.CONDITION_FAILED;
  }

  private CompletableFuture<Response> checkSuspension(Caller caller, Member member, long offset) {
    return Futures.chainResponse(findStart(caller), ConsumerResponse.StartPoint.class, start -> {
      // Under another epoch the log fences the commit, which makes the members join again.
      if (getEpoch(start) != epoch) {
        return CompletableFuture.completedFuture(Response.DONE);
      }
      long checkpointOffset = start.consumer().map(ConsumerInfo::checkpointOffset).orElse(start.firstOffset());
      boolean isResumable = start.consumer().flatMap(ConsumerInfo::kafkaSuspension).isPresent();
      boolean isRewound = isResumable && checkpointOffset < start.rewindEndOffset();
      mayBeSuspended = isRewound;
      if (offset <= checkpointOffset || !isRewound || !mayPrecedeRewind(member, offset, start)) {
        return CompletableFuture.completedFuture(Response.DONE);
      }
      if (member.mayRetryOldCommit) {
        return CompletableFuture.completedFuture(CommitRetries.REFUSAL);
      }
      Response refusal = Failure.of(ErrorCode.CONDITION_FAILED,
          "consumer '" + name + "' of log '" + location.name() + "' was rewound or restored, and the member may have "
              + "reached offset " + offset + " before that; stop the group's members, then run '"
              + KafkaSuspension.formatResumeCommand(location.name(), name) + "'");
      // Automatic commits hide the refusal. A consumer with a shared epoch is listed as awaiting its resumption.
      return !start.epochUse().isShared()
          ? commitCommand(caller, new ConsumerCommand.ReopenConsumer(name, epoch, checkpointOffset, true))
              .thenApply(response -> mayHaveNewEpoch ? response : refusal)
          : CompletableFuture.completedFuture(refusal);
    });
  }

  private boolean mayPrecedeRewind(Member member, long offset, ConsumerResponse.StartPoint start) {
    if (member.mayRetryOldCommit) {
      // A rewind clears the metadata. Once a member has committed, a later failure is of a commit after the rewind.
      return start.kafkaMetadata().isEmpty();
    }
    ConsumerInfo consumer = start.consumer().orElseThrow();
    return member.mayHoldOldRecords && !member.replayEvidence.verifyOffset(location.logId(), offset,
        consumer.checkpointOffset() + consumer.lagRecords(), consumer.kafkaSuspension().orElseThrow().id());
  }

  /** Completes with {@link ErrorCode#CONSUMER_FENCED} if the consumer changed other than through this lease. */
  CompletableFuture<Response> verifyEpoch(Caller caller) {
    return enqueue(() -> findStart(caller).thenApply(response -> {
      if (!(response instanceof ConsumerResponse.StartPoint start) || epoch == NOT_OPENED) {
        return response;
      }
      boolean isCurrent = start.consumer()
          .map(consumer -> consumer.state() == ConsumerInfo.State.REGISTERED && consumer.epoch() == epoch)
          .orElse(epoch == UNREGISTERED);
      return isCurrent
          ? Response.DONE
          : Failure.of(ErrorCode.CONSUMER_FENCED, "consumer '" + name + "' of log '" + location.name()
              + "' was evicted, rewound, registered, unregistered or opened elsewhere");
    }));
  }

  boolean isBusy() {
    return !lastOperation.isDone();
  }

  /** A member reads the checkpoint after it has joined, but may commit on a log to which it does not subscribe. */
  private CompletableFuture<Response> takeEpoch(Caller caller, boolean isJoining) {
    return Futures.chainResponse(findStart(caller), ConsumerResponse.StartPoint.class, start -> {
      if (!isJoining && start.epochUse().awaitsReader()) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.CONSUMER_FENCED,
            "consumer '" + name + "' of log '" + location.name() + "' was moved; read the committed offset again"));
      }
      if (isJoining && start.consumer().filter(consumer -> !consumer.filter().matchesAll()).isPresent()) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.INVALID_ARGUMENT, "consumer '" + name
            + "' of log '" + location.name() + "' reads only [" + start.consumer().get().filter() + "], and a Kafka "
            + "fetch has no filter; use another group id, or register the consumer without filter and shards"));
      }
      if (start.consumer().isPresent() && epoch == UNREGISTERED) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.CONSUMER_FENCED,
            "consumer '" + name + "' of log '" + location.name() + "' was registered after the members started at 0"));
      }
      if (start.consumer().isPresent()) {
        return takeRegisteredEpoch(caller, start.consumer().get());
      }
      if (start.isCut()) {
        return CompletableFuture.completedFuture(createUnregisteredFailure(location.name(), name, start));
      }
      epoch = UNREGISTERED;
      return CompletableFuture.completedFuture(Response.DONE);
    });
  }

  /** A full log may refuse to open the consumer. The group still joins, since it may hold the floor of another log. */
  private CompletableFuture<Response> takeRegisteredEpoch(Caller caller, ConsumerInfo consumer) {
    return commitCommand(caller, new ConsumerCommand.OpenConsumer(name)).thenApply(response -> {
      if (response instanceof Failure failure && failure.code() == ErrorCode.DISK_FULL
          && consumer.state() == ConsumerInfo.State.REGISTERED && canReopen(caller)) {
        epoch = consumer.epoch();
        observedOffset = consumer.checkpointOffset();
        confirmedOffset = observedOffset;
        return Response.DONE;
      }
      return response;
    });
  }

  private CompletableFuture<Response> storeOffset(Caller caller, long offset, String metadata) {
    Optional<KafkaCommit> commit =
        Optional.of(new KafkaCommit(isShared ? KafkaCommit.Sender.READER : KafkaCommit.Sender.MEMBER, metadata));
    if (epoch == UNREGISTERED || observedOffset >= 0 && canReopen(caller)) {
      // Members have started at offset 0. If a cut has passed it since, they may have missed records.
      Command command = epoch == UNREGISTERED
          ? new ConsumerCommand.RegisterConsumer(name, isShared ? offset : 0, false, "", caller.getActor(), commit)
          : new ConsumerCommand.ReopenConsumer(name, epoch, Math.min(offset, observedOffset), isShared, commit);
      return Futures.chainResponse(commitCommand(caller, command), ConsumerResponse.ConsumerResult.class, result -> {
        if (result.consumer().checkpointOffset() != offset) {
          return storeOffset(caller, offset, metadata);
        }
        if (command instanceof ConsumerCommand.RegisterConsumer && canReopen(caller)) {
          // A registration records no holder, and an operator's checkpoint fences only a holder.
          observedOffset = offset;
          return storeOffset(caller, offset, metadata);
        }
        return CompletableFuture.completedFuture(result);
      });
    }
    return commitCommand(caller, new ConsumerCommand.Checkpoint(name, epoch, offset, 0, 0, commit))
        .thenCompose(response -> {
          if (!(response instanceof Failure failure) || failure.code() != ErrorCode.INVALID_ARGUMENT) {
            return CompletableFuture.completedFuture(response);
          }
          if (isShared && offset >= knownOffset) {
            // Another commit has overtaken this one, which therefore is no seek.
            return CompletableFuture.completedFuture(LateCommitGuard.DEFER);
          }
          // The offset is below the checkpoint. Format 1 has no command that moves it back under an epoch.
          return commitCommand(caller, canReopen(caller)
              ? new ConsumerCommand.ReopenConsumer(name, epoch, offset, isShared, commit)
              : new ConsumerCommand.RewindConsumer(name, offset));
        });
  }

  private static boolean canReopen(Caller caller) {
    return caller.getClusterFormat() >= FormatVersion.V2;
  }

  private CompletableFuture<Response> findStart(Caller caller) {
    long queryNanos = eventLoop.getNanoTime();
    return caller.queryLog(location, new Query.FindStart(name)).thenApplyAsync(response -> {
      if (response instanceof ConsumerResponse.StartPoint start && start.consumer().isPresent()) {
        recordEndOffset(start.consumer().get(), queryNanos);
      }
      return recordAvailability(response);
    }, eventLoop);
  }

  private void recordEndOffset(ConsumerInfo consumer, long queryNanos) {
    endOffset = consumer.checkpointOffset() + consumer.lagRecords();
    endQueryNanos = queryNanos;
  }

  private Response recordAvailability(Response response) {
    boolean wasUnavailable = isUnavailable;
    isUnavailable = response instanceof Failure failure && OUTAGE_CODES.contains(failure.code());
    if (wasUnavailable && !isUnavailable) {
      failingCommits.clear();
    }
    return response;
  }

  private CompletableFuture<Response> commitCommand(Caller caller, Command command) {
    long startNanos = eventLoop.getNanoTime();
    return caller.commitCommand(location, command).thenApplyAsync(response -> {
      if (response instanceof ConsumerResponse.ConsumerResult(ConsumerInfo consumer)) {
        recordEndOffset(consumer, startNanos);
        epoch = consumer.epoch();
        observedOffset = -1;
        confirmedOffset = consumer.checkpointOffset();
      } else if (command instanceof ConsumerCommand.Checkpoint checkpoint && !(response instanceof Failure)) {
        confirmedOffset = checkpoint.offset();
      }
      mayHaveNewEpoch = !(command instanceof ConsumerCommand.Checkpoint) && response instanceof Failure failure
          && failure.code() == ErrorCode.OUTCOME_UNKNOWN;
      return recordAvailability(response);
    }, eventLoop);
  }

  private CompletableFuture<Response> enqueue(Supplier<CompletableFuture<Response>> operation) {
    lastOperation = lastOperation.thenComposeAsync(_ -> operation.get(), eventLoop);
    return lastOperation;
  }
}
