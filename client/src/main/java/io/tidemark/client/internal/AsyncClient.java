package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SessionResponse;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.Precondition;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A client that never blocks. Its methods may be called from any thread. Its futures and callbacks complete on its
 * event loop, in a later task; only a call on a closed client fails at once. Futures fail with
 * {@link TidemarkException}.
 */
public final class AsyncClient implements AutoCloseable {
  /** Covers three nodes that each wait for the metadata log in vain, and the answer of a fourth. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  private final ClientContext context;

  /** Creates a client that connects on first use. It draws from {@code random} only here and on {@code loop}. */
  public AsyncClient(Network network, EventLoop loop, List<Address> bootstrap, ClientOptions options,
      RandomGenerator random) {
    this(network, loop, bootstrap, options, random, new SharedBlocks());
  }

  /** Creates a client whose subscriptions share records with those of the other users of {@code sharedBlocks}. */
  public AsyncClient(Network network, EventLoop loop, List<Address> bootstrap, ClientOptions options,
      RandomGenerator random, SharedBlocks sharedBlocks) {
    context = new ClientContext(network, loop, bootstrap, options, random, NodeInfo::address,
        new ClusterPin(options.getClusterId()), sharedBlocks);
  }

  /** Creates the client of a node, which may reach a replica at another address than the advertised one. */
  public AsyncClient(Network network, EventLoop loop, List<Address> bootstrap, ClientOptions options,
      RandomGenerator random, Function<NodeInfo, Address> getDialAddress, ClusterPin cluster) {
    context = new ClientContext(network, loop, bootstrap, options, random, getDialAddress, cluster, new SharedBlocks());
  }

  public EventLoop getEventLoop() {
    return context.loop;
  }

  public ClientOptions getOptions() {
    return context.options;
  }

  public ByteBufAllocator getAllocator() {
    return context.allocator;
  }

  /** Sends a request to the bootstrap nodes, and to nodes learned since, until one answers it. */
  public CompletableFuture<Response> callAnyNode(Message request, Duration timeout) {
    return AnyNodeCall.toContacts(context, request, timeout).submit();
  }

  /**
   * Returns the first {@code maxCount} logs. A node that is cut off answers only if no node has confirmed its list
   * within {@link #CONFIRMATION_TIMEOUT}.
   */
  public CompletableFuture<Response> listKnownLogs(int maxCount, Duration timeout) {
    return callAnyNode(new NodeRequest.ListLogs(0, maxCount, 0),
        timeout.compareTo(CONFIRMATION_TIMEOUT) < 0 ? timeout : CONFIRMATION_TIMEOUT)
        .exceptionallyCompose(error -> Failures.isTransient(Failures.unwrapFailure(error))
            ? callAnyNode(new NodeRequest.ListLogs(0, maxCount, 0, true), timeout)
            : CompletableFuture.failedFuture(error));
  }

  /** Sends a request without payload to the log's leader until a leader answers it. */
  public CompletableFuture<Response> callLeader(Response.LogLocation location, LogRequest request, Duration timeout) {
    return new LeaderCall(context, location, () -> request, timeout).submit();
  }

  /** Sends a request once. Takes over one reference to each buffer, and calls {@code handler} exactly once. */
  public void callNode(NodeInfo node, Message request, List<ByteBuf> payload, Duration timeout,
      ResponseHandler handler) {
    new SingleCall(context, node, request, payload, timeout, handler).submit();
  }

  /** Sends a request once. The future completes normally, with a {@link Failure} if the request failed. */
  public CompletableFuture<Response> callNode(NodeInfo node, Message request, Duration timeout) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    callNode(node, request, List.of(), timeout, (response, unused) -> result.complete(response));
    return result;
  }

  /** Finds the log that has this name now. */
  public CompletableFuture<Response.LogLocation> resolveLog(String name, Duration timeout) {
    return new LogResolution(context, name, timeout).start(false);
  }

  /** Like {@link #resolveLog}, but fails unless a majority of the metadata log confirms the answer. */
  public CompletableFuture<Response.LogLocation> resolveConfirmedLog(String name, Duration timeout) {
    return new LogResolution(context, name, timeout).start(true);
  }

  /** Finds partition 0 of a partitioned log, or else the log or partition that has this name. */
  public CompletableFuture<Response.LogLocation> resolveFirstPartition(String name, boolean requiresConfirmation,
      Duration timeout) {
    // A node refuses a valid name only if it is that of a partitioned log.
    return new LogResolution(context, name, timeout).start(requiresConfirmation).exceptionallyCompose(
        error -> Failures.unwrapFailure(error).code() == ErrorCode.INVALID_ARGUMENT && Names.isValidLogName(name)
            ? new LogResolution(context, Partitions.formatName(name, 0), timeout).start(requiresConfirmation)
            : CompletableFuture.failedFuture(error));
  }

  /** Like a confirmed {@link #resolveFirstPartition}, but skips the partitions that a restore has discarded. */
  public CompletableFuture<Response.LogLocation> resolveFirstListedPartition(String name, Duration timeout) {
    return searchListedPartition(name, 0, timeout);
  }

  /** Resolves the log's name before each partition, so that the search ends if the log is deleted meanwhile. */
  private CompletableFuture<Response.LogLocation> searchListedPartition(String name, int partition, Duration timeout) {
    return resolveConfirmedLog(name, timeout).exceptionallyCompose(error -> {
      if (Failures.unwrapFailure(error).code() != ErrorCode.INVALID_ARGUMENT || !Names.isValidLogName(name)) {
        return CompletableFuture.failedFuture(error);
      }
      return resolveConfirmedLog(Partitions.formatName(name, partition), timeout).exceptionallyCompose(
          cause -> Failures.unwrapFailure(cause).code() == ErrorCode.UNKNOWN_LOG && partition + 1 < Partitions.MAX_COUNT
              ? searchListedPartition(name, partition + 1, timeout)
              : CompletableFuture.failedFuture(cause));
    });
  }

  /** Finds a partition of the log whose partition 0 is {@code first}, and never one of a later log of that name. */
  public CompletableFuture<Response.LogLocation> resolvePartition(Response.LogLocation first, int partition,
      Duration timeout) {
    if (partition == 0) {
      return CompletableFuture.completedFuture(first);
    }
    String logName = Partitions.getLogName(first.name());
    return resolveLog(Partitions.formatName(logName, partition), timeout).thenApply(location -> {
      if (location.logId() != first.logId() + partition) {
        throw TidemarkException.of(ErrorCode.UNKNOWN_LOG,
            "log " + Names.quote(logName) + " was deleted and created again");
      }
      return location;
    });
  }

  /** Finds all partitions of a partitioned log, or else only the log or partition that has this name. */
  public CompletableFuture<List<Response.LogLocation>> resolvePartitions(String name, Duration timeout) {
    return resolveFirstPartition(name, false, timeout).thenCompose(first -> ConcurrentCalls.callEach(
        IntStream.range(0, first.name().equals(name) ? 1 : Math.max(1, first.partitionCount())).boxed().toList(),
        partition -> resolvePartition(first, partition, timeout)));
  }

  /** Creates a log, once however often the request is retried. */
  public CompletableFuture<Response.LogLocation> createLog(String name, Map<String, String> settings,
      Duration timeout) {
    return createLog(name, settings, Optional.empty(), 0, timeout);
  }

  /** Creates a log that starts at {@code firstOffset}, or else at the end of the deleted logs of its name. */
  public CompletableFuture<Response.LogLocation> createLog(String name, Map<String, String> settings,
      Optional<Long> firstOffset, int partitionCount, Duration timeout) {
    return new AnyNodeCall(context, "creating log " + Names.quote(name),
        () -> new NodeRequest.CreateLog(name, settings, context.createToken(), context.options.getActor(), 0,
            firstOffset, partitionCount),
        timeout, context::rankContacts).submit()
        .thenApply(response -> Failures.castResponse(response, Response.LogLocation.class));
  }

  /** Deletes a log, unless it is deleted already. An attempt that arrives after a refusal has no effect. */
  public CompletableFuture<Response> deleteLog(Response.LogLocation location, Duration timeout) {
    CompletableFuture<Response> report =
        callLeader(location, new ReplicaRequest.DescribeReplica(location.logId()), timeout)
            .handle((response, error) -> error == null ? response : Failures.unwrapFailure(error));
    LogStatusQuery.describeReplicas(this, location).thenAccept(replicas -> {
      // Such a log gets no leader, and is deleted without one.
      if (!replicas.isEmpty() && replicas.stream().allMatch(LogStatusQuery::isLostAndEmpty)) {
        report.complete(new StatusResponse.ReplicaReport(replicas.get(0).status().orElseThrow(), 1, 0));
      }
    });
    return report.thenCompose(response -> {
      if (response instanceof Failure failure && failure.code() == ErrorCode.UNKNOWN_LOG) {
        return CompletableFuture.completedFuture(Response.DONE);
      }
      long firstIndex = Failures.castResponse(response, StatusResponse.ReplicaReport.class).nextIndex();
      return new AnyNodeCall(context, "deleting " + LogRoute.describeLog(location),
          () -> new NodeRequest.DeleteLog(location.logId(), context.options.getActor(), context.createToken(),
              firstIndex),
          timeout, context::rankContacts).submit();
    });
  }

  /** Commits a command, once however often the request is retried. */
  public CompletableFuture<Response> commitCommand(Response.LogLocation location, Command command, Duration timeout) {
    return createCommandCall(location, command, timeout).submit();
  }

  /** Like {@link #commitCommand(Response.LogLocation, Command, Duration)}, if {@code precondition} holds. */
  public CompletableFuture<Response> commitCommand(Response.LogLocation location, Command command,
      Optional<Precondition> precondition, Duration timeout) {
    return createCommandCall(location, command, precondition, timeout).submit();
  }

  /** Asks the replicas in turn until one answers the query. */
  public CompletableFuture<Response> queryLog(Response.LogLocation location, Query query, Duration timeout) {
    return callReplicas(location, new LogRequest.Inspect(location.logId(), query), timeout);
  }

  /** Sends a request without an effect to the replicas in turn, until one answers it. */
  public CompletableFuture<Response> callReplicas(Response.LogLocation location, LogRequest request, Duration timeout) {
    return AnyNodeCall.toReplicas(context, location, request, timeout).submit();
  }

  /** Opens an anonymous session if {@code name} is empty, and otherwise fences the name's previous holder. */
  public CompletableFuture<AsyncSession> openSession(Response.LogLocation location, String name, Duration timeout) {
    return openSession(location, name, Optional.empty(), timeout);
  }

  /** Like {@link #openSession(Response.LogLocation, String, Duration)}, if {@code precondition} holds. */
  public CompletableFuture<AsyncSession> openSession(Response.LogLocation location, String name,
      Optional<Precondition> precondition, Duration timeout) {
    LeaderCall call = createCommandCall(location, new SessionCommand.OpenSession(name), precondition, timeout);
    CompletableFuture<AsyncSession> result = call.getResult().thenApply(response -> {
      AsyncSession session = new AsyncSession(this, location,
          Failures.castResponse(response, SessionResponse.SessionOpened.class));
      session.submit();
      return session;
    });
    call.submit();
    return result;
  }

  /** Starts a subscription, which moves between the replicas until it ends or is closed. */
  public AsyncSubscription subscribe(Response.LogLocation location, SubscriptionSpec spec,
      SubscriptionListener listener) {
    AsyncSubscription subscription = new AsyncSubscription(this, context, location, spec, listener);
    subscription.submit();
    return subscription;
  }

  /**
   * Opens a stream of blocks from the replica or proxy at {@code address}. Call it on the event loop.
   *
   * @param request a subscription without credit or a filter, by which the source checks rights and history; or
   *        a proxy's {@code SubscribePeer}
   */
  public BlockStream openBlockStream(Address address, Message request, BlockStream.Listener listener) {
    return new BlockStream(context, address, request, listener);
  }

  /**
   * Returns a log's replicas in the order in which readers should use them. Call it on the event loop.
   *
   * @param refreshesLocation whether to ask for the current replicas too, which a later call then returns
   */
  public List<Address> rankReplicas(Response.LogLocation location, boolean refreshesLocation) {
    LogRoute route = context.getRoute(location);
    if (refreshesLocation) {
      route.refreshLocation();
    }
    return route.rankReplicas();
  }

  /** Fails all unfinished work and closes the connections, in a later task. The network stays open. */
  @Override
  public void close() {
    context.close();
  }

  ClientContext getContext() {
    return context;
  }

  LeaderCall createCommandCall(Response.LogLocation location, Command command, Duration timeout) {
    return createCommandCall(location, command, Optional.empty(), timeout);
  }

  private LeaderCall createCommandCall(Response.LogLocation location, Command command,
      Optional<Precondition> precondition, Duration timeout) {
    // Repeating these is harmless, so they do not occupy the log's table of tokens. A checkpoint without an epoch is
    // not among them: a late duplicate would undo a rewind.
    boolean isIdempotent = command instanceof SessionCommand.CloseSession
        || command instanceof ConsumerCommand.Checkpoint checkpoint
            && checkpoint.epoch() != ConsumerCommand.Checkpoint.ANY_EPOCH;
    return new LeaderCall(context, location, () -> new LogRequest.Control(location.logId(),
        isIdempotent ? 0 : context.createToken(), context.options.getActor(), command).withPrecondition(precondition),
        timeout);
  }
}
