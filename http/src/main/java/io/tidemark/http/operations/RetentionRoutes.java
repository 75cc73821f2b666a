package io.tidemark.http.operations;

import io.tidemark.api.DecisionLookup;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.JsonResponse;
import io.tidemark.http.routing.Route;
import java.util.List;
/** The operations of {@code tidemark retention}. */
public final class RetentionRoutes {
  private RetentionRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(
        LogSelection.createStreamRoute("/api/v1/retention", RetentionRoutes::explainLog),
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
