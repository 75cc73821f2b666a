package io.tidemark.client;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogVersion;
import io.tidemark.protocol.model.Precondition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Waits for the results of an {@link AsyncClient} on behalf of the public API. */
final class BlockingClient {
  private static final int PAGE_SIZE = 1_000;

  final AsyncClient async;
  final Duration timeout;
  final Optional<PositionToken> token;

  /** Completes once the client has closed, after which its event loop may run no further task. */
  private final CompletableFuture<Response> closed;

  BlockingClient(AsyncClient async) {
    this(async, Optional.empty(), new CompletableFuture<>());
  }

  private BlockingClient(AsyncClient async, Optional<PositionToken> token, CompletableFuture<Response> closed) {
    this.async = async;
    this.token = token;
    this.closed = closed;
    timeout = async.getOptions().getRequestTimeout();
  }

  /** Returns a view of this client whose commands carry {@code newToken}. */
  BlockingClient withToken(PositionToken newToken) {
    return new BlockingClient(async, Optional.of(newToken), closed);
  }

  /** Names are resolved anew for each operation, since a log may have been deleted and created again. */
  Response.LogLocation resolveLog(String logName) {
    return requireTokenLog(await(async.resolveLog(Partitions.requireValidName("log name", logName), timeout)));
  }

  /** For a change of the catalog, which would succeed without effect on a log that was deleted since. */
  Response.LogLocation resolveConfirmedLog(String logName) {
    return requireTokenLog(await(async.resolveConfirmedLog(Partitions.requireValidName("log name", logName), timeout)));
  }

  /** See {@link AsyncClient#resolveFirstPartition}. */
  Response.LogLocation resolveFirstPartition(String logName, boolean requiresConfirmation) {
    return requireTokenLog(await(
        async.resolveFirstPartition(Partitions.requireValidName("log name", logName), requiresConfirmation, timeout)));
  }

  /** See {@link AsyncClient#resolveFirstListedPartition}. */
  Response.LogLocation resolveFirstListedPartition(String logName) {
    return requireTokenLog(
        await(async.resolveFirstListedPartition(Partitions.requireValidName("log name", logName), timeout)));
  }

  /** See {@link AsyncClient#resolvePartitions}. */
  List<Response.LogLocation> resolvePartitions(String logName) {
    List<Response.LogLocation> partitions =
        await(async.resolvePartitions(Partitions.requireValidName("log name", logName), timeout));
    requireTokenLog(partitions.get(0));
    return partitions;
  }

  private Response.LogLocation requireTokenLog(Response.LogLocation location) {
    if (token.isPresent() && !token.get().matchesLog(location.logId())) {
      throw TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log " + Names.quote(location.name()) + " has log_id="
          + location.logId() + ", and the request names another log, which may have been deleted");
    }
    return location;
  }

  LogVersion queryVersion(Response.LogLocation location) {
    return queryLog(location, new Query.GetOffsets(true), Response.class) instanceof ReadResponse.Version answer
        ? answer.version()
        : new LogVersion(0, 0, Optional.empty());
  }

  /** Returns the leader epoch id that the token stands for, or 0. */
  long findLeaderEpochId(String logName) {
    return token.map(found -> found.equals(PositionToken.ANY) ? queryVersion(resolveLog(logName)).endLeaderEpochId()
        : found.getLeaderEpochId()).orElse(0L);
  }

  <T extends Response> T callAnyNode(Message request, Class<T> type) {
    return Failures.castResponse(await(async.callAnyNode(request, timeout)), type);
  }

  <T extends Response> T commitCommand(Response.LogLocation location, Command command, Class<T> type) {
    return commitCommand(location, command, token.map(PositionToken::getPrecondition), type);
  }

  <T extends Response> T commitCommand(Response.LogLocation location, Command command,
      Optional<Precondition> precondition, Class<T> type) {
    return Failures.castResponse(await(async.commitCommand(location, command, precondition, timeout)), type);
  }

  <T extends Response> T commitCommand(String logName, Command command, Class<T> type) {
    return commitCommand(resolveLog(logName), command, type);
  }

  <T extends Response> T queryLog(Response.LogLocation location, Query query, Class<T> type) {
    return Failures.castResponse(await(async.queryLog(location, query, timeout)), type);
  }

  <T extends Response> T queryLog(String logName, Query query, Class<T> type) {
    return queryLog(resolveLog(logName), query, type);
  }

  /** Returns the logs of one node, or with 0 all logs, in the order of their names. */
  List<Response.LogLocation> listLogs(int nodeId) {
    return listLogs(nodeId, false);
  }

  List<Response.LogLocation> listKnownLogs() {
    return listLogs(0, true);
  }

  private List<Response.LogLocation> listLogs(int nodeId, boolean acceptsUnconfirmed) {
    List<Response.LogLocation> logs = new ArrayList<>();
    long fromLogId = 0;
    do {
      // Later pages go to the node that has answered for the first.
      Response.LogList page = Failures.castResponse(await(acceptsUnconfirmed && fromLogId == 0
          ? async.listKnownLogs(PAGE_SIZE, timeout)
          : async.callAnyNode(new NodeRequest.ListLogs(fromLogId, PAGE_SIZE, nodeId, acceptsUnconfirmed), timeout)),
          Response.LogList.class);
      logs.addAll(page.logs());
      fromLogId = page.nextLogId();
    } while (fromLogId != 0);
    logs.sort(Comparator.comparing(Response.LogLocation::name));
    return logs;
  }

  /** Starts a call for each item, at most {@code maxConcurrency} at a time, and returns the results in order. */
  <T, R> List<R> awaitAll(List<T> items, int maxConcurrency, Function<T, CompletableFuture<R>> call) {
    Deque<CompletableFuture<R>> running = new ArrayDeque<>();
    List<R> results = new ArrayList<>();
    for (T item : items) {
      if (running.size() == maxConcurrency) {
        results.add(await(running.removeFirst()));
      }
      running.add(call.apply(item));
    }
    running.forEach(future -> results.add(await(future)));
    return results;
  }

  <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      checkMayBlock();
    }
    try {
      return future.get();
    } catch (InterruptedException e) {
      throw restoreInterrupt(e);
    } catch (ExecutionException e) {
      throw recreateOnThisThread(Objects.requireNonNull(e.getCause()));
    }
  }

  void checkMayBlock() {
    if (async.getEventLoop().inEventLoop()) {
      throw new IllegalStateException("a blocking method was called from a callback on the client's event loop; "
          + "run the callback on another executor, for example with thenAcceptAsync");
    }
  }

  boolean isClosed() {
    return closed.isDone();
  }

  /** Closes the client, and returns once its unfinished work has failed. */
  void close() {
    async.close();
    async.getEventLoop().execute(() -> closed.complete(Response.DONE));
    closed.completeOnTimeout(Response.DONE, 5, TimeUnit.SECONDS).join();
  }

  /** Returns an exception like {@code error}, with the stack trace of the caller instead of the event loop's. */
  static RuntimeException recreateOnThisThread(Throwable error) {
    if (error instanceof AppendException exception) {
      return new AppendException(exception.getCode(), exception.getFailure().message());
    }
    if (error instanceof TidemarkException exception) {
      return TidemarkException.of(exception.getFailure());
    }
    return error instanceof RuntimeException exception ? exception : new CompletionException(error);
  }

  static CancellationException restoreInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    CancellationException exception = new CancellationException("the thread was interrupted while it waited");
    exception.initCause(cause);
    return exception;
  }
}
