package io.tidemark.kafka.group;

import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.topic.DescribeConfigsHandler;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.transport.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A group's hold on its consumer of one log. Opening it takes a new consumer epoch, so the log fences a former
 * coordinator or a native instance, and an operator's rewind fences the group. Its commands run one at a time. Used on
 * the coordinator's loop.
 */
final class ConsumerLease {
  private static final long NOT_OPENED = -3;
  private static final long UNREGISTERED = -2;

  private final Response.LogLocation location;
  private final String name;
  private final EventLoop eventLoop;
  private long epoch;
  private CompletableFuture<Response> lastOperation = CompletableFuture.completedFuture(Response.DONE);

  private ConsumerLease(Response.LogLocation location, String name, EventLoop eventLoop, long epoch) {
    this.location = location;
    this.name = name;
    this.eventLoop = eventLoop;
    this.epoch = epoch;
  }

  static ConsumerLease createForMembers(Response.LogLocation location, String name, EventLoop eventLoop) {
    return new ConsumerLease(location, name, eventLoop, NOT_OPENED);
  }

  /**
   * Commits for a client outside the group's membership: a reader with {@code assign}, or a tool. If the epoch has
   * changed since its connection observed it, only the current checkpoint is accepted. That lets the client repeat a
   * registration or a backward commit whose outcome is unknown.
   */
  static CompletableFuture<Response> commitForNonMember(Caller caller, Response.LogLocation location, String name,
      EventLoop eventLoop, ObservedEpochs observedEpochs, long offset) {
    var lease = new ConsumerLease(location, name, eventLoop, NOT_OPENED);
    return Futures.chainResponse(lease.findStart(caller), Response.StartPoint.class, start -> {
      lease.epoch = getEpoch(start);
      long checkpointOffset = start.consumer().map(ConsumerInfo::checkpointOffset).orElse(offset);
      if (offset != checkpointOffset && observedEpochs.isStale(location.name(), name, lease.epoch)) {
        return CompletableFuture.completedFuture(Failure.of(ErrorCode.CONSUMER_FENCED, "consumer '" + name
            + "' of log '" + location.name() + "' was rewound, registered or opened elsewhere, so offset " + offset
            + " is refused; read the committed offset again and seek to it (" + checkpointOffset + ")"));
      }
      return lease.commitOffset(caller, offset)
          .whenComplete((_, _) -> observedEpochs.recordEpoch(location.name(), name, lease.epoch));
    });
  }

  /** Returns the consumer's epoch, or a negative value if the consumer does not exist. */
  static long getEpoch(Response.StartPoint start) {
    return start.consumer().map(ConsumerInfo::epoch).orElse(UNREGISTERED);
  }

  /** Returns the failure of a group that has no checkpoint although records have been deleted. */
  static Failure createUnregisteredFailure(String log, String name, Response.StartPoint start) {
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
    return enqueue(() -> epoch >= 0 ? CompletableFuture.completedFuture(Response.DONE) : takeEpoch(caller));
  }

  /** Moves the checkpoint in either direction, and registers the consumer at its first commit. */
  CompletableFuture<Response> commitOffset(Caller caller, long offset) {
    if (offset < 0) {
      return CompletableFuture
          .completedFuture(Failure.of(ErrorCode.INVALID_ARGUMENT, "offset " + offset + " is negative"));
    }
    return enqueue(() -> epoch == NOT_OPENED
        ? Futures.chainResponse(takeEpoch(caller), Response.class, _ -> storeOffset(caller, offset))
        : storeOffset(caller, offset));
  }

  /** Completes with {@link ErrorCode#CONSUMER_FENCED} if the consumer changed other than through this lease. */
  CompletableFuture<Response> verifyEpoch(Caller caller) {
    return enqueue(() -> findStart(caller).thenApply(response -> {
      if (!(response instanceof Response.StartPoint start) || epoch == NOT_OPENED) {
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

  private CompletableFuture<Response> takeEpoch(Caller caller) {
    return Futures.chainResponse(findStart(caller), Response.StartPoint.class, start -> {
      if (start.consumer().isPresent()) {
        return commitCommand(caller, new Command.OpenConsumer(name));
      }
      if (start.floorOffset() > 0) {
        return CompletableFuture.completedFuture(createUnregisteredFailure(location.name(), name, start));
      }
      epoch = UNREGISTERED;
      return CompletableFuture.completedFuture(Response.DONE);
    });
  }

  private CompletableFuture<Response> storeOffset(Caller caller, long offset) {
    if (epoch == UNREGISTERED) {
      return commitCommand(caller, new Command.RegisterConsumer(name, offset, false, "", caller.getActor()));
    }
    return commitCommand(caller, new Command.Checkpoint(name, epoch, offset)).thenCompose(response -> {
      // The log has checked the epoch before it found the offset to be below the checkpoint.
      return response instanceof Failure failure && failure.code() == ErrorCode.INVALID_ARGUMENT
          ? commitCommand(caller, new Command.RewindConsumer(name, offset))
          : CompletableFuture.completedFuture(response);
    });
  }

  private CompletableFuture<Response> findStart(Caller caller) {
    return caller.queryLog(location, new Query.FindStart(name)).thenApplyAsync(Function.identity(), eventLoop);
  }

  private CompletableFuture<Response> commitCommand(Caller caller, Command command) {
    return caller.commitCommand(location, command).thenApplyAsync(response -> {
      if (response instanceof Response.ConsumerResult(ConsumerInfo consumer)) {
        epoch = consumer.epoch();
      }
      return response;
    }, eventLoop);
  }

  private CompletableFuture<Response> enqueue(Supplier<CompletableFuture<Response>> operation) {
    lastOperation = lastOperation.thenComposeAsync(_ -> operation.get(), eventLoop);
    return lastOperation;
  }
}
