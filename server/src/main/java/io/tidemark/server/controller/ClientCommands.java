package io.tidemark.server.controller;

import io.tidemark.core.state.CommandDeduplicationTable;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.metadata.CatalogFailures;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs each client's change of the catalog at most once, and gives all its attempts the same answer. */
final class ClientCommands {
  private final ControllerContext context;
  private final Map<Long, CompletableFuture<Response>> runningByToken = new HashMap<>();

  ClientCommands(ControllerContext context) {
    this.context = context;
  }

  /**
   * Runs a command, unless it has run or may have.
   *
   * @param start begins the change; a record that it writes must carry {@code token}
   * @param describeSuccess gives the answer to a later attempt of a change that has succeeded
   */
  CompletableFuture<Response> runOnce(long token, long firstIndex, Supplier<CompletableFuture<Response>> start,
      Supplier<Response> describeSuccess) {
    if (token == 0) {
      return start.get();
    }
    CompletableFuture<Response> running = runningByToken.get(token);
    if (running != null) {
      return running;
    }
    Optional<Response> answer = context.catalog.getCommands().findCachedResponse(token, firstIndex);
    if (answer.isPresent()) {
      return CompletableFuture.completedFuture(answer.get() instanceof Failure ? answer.get() : describeSuccess.get());
    }
    CompletableFuture<Response> result = CompletableFuture.completedFuture(start).thenCompose(Supplier::get)
        .exceptionally(CatalogFailures::convertToFailure).thenCompose(response -> recordAnswer(token, response));
    runningByToken.put(token, result);
    result.whenComplete((_, _) -> runningByToken.remove(token));
    return result;
  }

  /** A refusal or a change that had nothing to do has written no record, so a late attempt would be judged anew. */
  private CompletableFuture<Response> recordAnswer(long token, Response response) {
    boolean isRecorded = context.catalog.getCommands().containsToken(token)
        || response instanceof Response.LogLocation location
            && context.catalog.findById(location.logId()).filter(log -> log.token() == token).isPresent();
    boolean isTransient = response instanceof Failure failure
        && (failure.code().isRetriable() || failure.code() == ErrorCode.INTERNAL_ERROR);
    if (isRecorded || isTransient || context.catalog.getFormatVersion() < FormatVersion.V2) {
      return CompletableFuture.completedFuture(response);
    }
    return context
        .appendRecord(new CatalogRecord.CommandAnswered(token, response instanceof Failure ? response : Response.DONE))
        .thenApply(_ -> CommandDeduplicationTable.toConclusive(response));
  }
}
