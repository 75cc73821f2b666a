package io.tidemark.http.operations;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import java.util.List;

/** The operations of {@code tidemark session}. */
public final class SessionRoutes {
  private SessionRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(Route.of("GET /api/v1/logs/{log}/sessions", SessionRoutes::listSessions),
        Route.of("DELETE /api/v1/logs/{log}/sessions/{name}", SessionRoutes::deleteSession)
            .withQuery("reason", "session_id", "position_token", "log_id"));
  }

  private static void listSessions(Call call) {
    call.sendArray(call.getAdmin().listSessions(call.getLogName()), JsonObject::fromRecord);
  }

  private static void deleteSession(Call call) {
    Arguments arguments = call.getArguments();
    long sessionId = arguments.findNumber("session_id").filter(id -> id > 0).orElseThrow(
        () -> new IllegalArgumentException("a positive session_id is required, so that a late request spares a name "
            + "that was opened since; take it from GET /api/v1/logs/" + call.getLogName() + "/sessions"));
    call.sendObject(Results.convertSessionDeletion(call.getLogName(),
        call.getClient().getAdmin(ExpectedState.requireLog(call)).deleteSession(call.getLogName(),
            arguments.requireName("name"),
            arguments.requireValue("reason", reason -> reason), sessionId)));
  }
}
