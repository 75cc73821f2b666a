package io.tidemark.http.operations;

import io.tidemark.api.DecisionLookup;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.FailureResponses;
import io.tidemark.http.routing.JsonResponse;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.message.Response;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;

/** The operations of {@code tidemark retention}. */
public final class RetentionRoutes {
  private static final int MAX_CONCURRENT_QUERIES = 32;

  private RetentionRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(
        Route.of("GET /api/v1/retention", RetentionRoutes::explainLogs).withQuery("search", "after", "limit"),
        Route.of("GET /api/v1/logs/{log}/retention",
            call -> call.sendObject(explainLog(call.getAdmin(), call.getLogName()))),
        Route.of("POST /api/v1/logs/{log}/retention/trim", RetentionRoutes::trimLog)
            .withFields("to", "position_token", "log_id"),
        Route.of("GET /api/v1/logs/{log}/retention/why", RetentionRoutes::explainDeletion).withQuery("offset"),
        Route.of("GET /api/v1/logs/{log}/decisions", RetentionRoutes::streamDecisions).withQuery("from_id", "last"));
  }

  private static JsonObject explainLog(TidemarkAdmin admin, String logName) {
    return Results.convertLogResult(logName, admin.explainRetention(logName));
  }

  /** Lines are in the order of the answers, so a log that cannot answer does not hold back the others. */
  private static void explainLogs(Call call) throws IOException {
    Iterator<Response.LogLocation> logs = LogRoutes.selectLogs(call).iterator();
    TidemarkAdmin admin = call.getAdmin();
    JsonResponse lines = call.startLines();
    CompletionService<JsonObject> answers = new ExecutorCompletionService<>(Thread::startVirtualThread);
    for (int openCount = 0; openCount > 0 || logs.hasNext(); openCount--) {
      for (; openCount < MAX_CONCURRENT_QUERIES && logs.hasNext(); openCount++) {
        String logName = logs.next().name();
        answers.submit(() -> explainLogOrFailure(admin, logName));
      }
      try {
        lines.writeLine(answers.take().resultNow()::writeTo);
      } catch (InterruptedException e) {
        throw new IOException("interrupted while explaining logs", e);
      }
      lines.flush();
    }
  }

  private static JsonObject explainLogOrFailure(TidemarkAdmin admin, String logName) {
    try {
      return explainLog(admin, logName);
    } catch (RuntimeException e) {
      return Results.createLogResult(logName).putAll(FailureResponses.convertException(e).toJson());
    }
  }

  private static void trimLog(Call call) {
    TidemarkAdmin admin = call.getClient().getAdmin(ExpectedState.requireLog(call));
    long toOffset = call.getArguments().findNumber("to").orElseThrow(() -> new IllegalArgumentException(
        "to is required, so that a delayed request deletes no later records; to cut to the safe limit, give the "
            + "commit_offset of GET /api/v1/logs/" + call.getLogName()));
    call.sendObject(Results.convertLogResult(call.getLogName(), admin.trimLog(call.getLogName(), toOffset)));
  }

  private static void explainDeletion(Call call) {
    call.sendObject(JsonObject.fromRecord(
        DecisionLookup.requireDecision(call.getAdmin(), call.getLogName(),
            call.getArguments().requireNumber("offset"))));
  }

  private static void streamDecisions(Call call) {
    long requestedId = call.getArguments().findNumber("from_id").orElse(1L);
    long fromId = call.getArguments().findNumber("last")
        .map(count -> Math.max(requestedId, call.getAdmin().findLastDecisionId(call.getLogName()) - count + 1))
        .orElse(requestedId);
    JsonResponse lines = call.startLines();
    call.getAdmin().forEachDecision(call.getLogName(), Math.max(1, fromId),
        decision -> lines.writeLine(JsonObject.fromRecord(decision)::writeTo));
  }
}
