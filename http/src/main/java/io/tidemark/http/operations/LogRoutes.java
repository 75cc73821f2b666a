package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The operations of {@code tidemark log}. */
public final class LogRoutes {
  /** The settings that cannot cause a cut. */
  private static final Set<String> APPEND_SETTINGS =
      Set.of("max-record-bytes", "allow-non-idempotent", "key-conditions");

  private LogRoutes() {}

  public static List<Route> listRoutes() {
    return List.of(
        Route.of("GET /api/v1/logs", LogRoutes::listLogs).withQuery(LogSelection.PARAMETERS),
        LogSelection.createStreamRoute("/api/v1/status", LogRoutes::getStatus),
        Route.of("POST /api/v1/logs", LogRoutes::createLog).withFields("log", "settings",
            "first_offset", "partitions"),
        Route.of("GET /api/v1/logs/{log}", call -> call.sendObject(getStatus(call.getAdmin(), call.getLogName()))),
        Route.of("DELETE /api/v1/logs/{log}", LogRoutes::deleteLog).withQuery("position_token", "log_id"),
        Route.of("GET /api/v1/logs/{log}/position-token", LogRoutes::getPositionToken).withQuery("consumer"),
        Route.of("GET /api/v1/logs/{log}/settings", LogRoutes::getSettings),
        Route.of("PATCH /api/v1/logs/{log}/settings", LogRoutes::updateSettings).withFields("settings",
            "position_token"),
        Route.of("POST /api/v1/logs/{log}/transfer-leadership", LogRoutes::transferLeadership).withFields("node"));
  }

  private static void listLogs(Call call) {
    call.sendArray(LogSelection.selectLogs(call), Results::convertLocation);
  }

  private static void createLog(Call call) {
    Map<String, String> changes = call.getArguments().getObject("settings");
    LogSettings settings = LogSettings.DEFAULTS.withChanges(changes);
    Optional<Long> firstOffset = call.getArguments().findNumber("first_offset");
    Response.LogLocation location = call.getArguments().findNumber("partitions").map(Partitions::requireValidCount)
        .map(count -> call.getAdmin().createPartitionedLog(call.getLogName(), count, changes, firstOffset))
        .or(() -> firstOffset.map(offset -> call.getAdmin().createLog(call.getLogName(), changes, offset)))
        .orElseGet(() -> call.getAdmin().createLog(call.getLogName(), changes));
    call.sendObject(HttpResponseStatus.CREATED, Results.convertCreatedLog(location, settings));
  }

  private static JsonObject getStatus(TidemarkAdmin admin, String logName) {
    return Results.convertLogStatus(admin.getLogStatus(logName));
  }

  private static void deleteLog(Call call) {
    call.getClient().getAdmin(ExpectedState.requireLog(call)).deleteLog(call.getLogName());
    call.sendObject(Results.convertDeletedLog(call.getLogName()));
  }

  private static void getPositionToken(Call call) {
    PositionToken token = call.getArguments().findText("consumer")
        .map(name -> call.getAdmin().getPositionToken(call.getLogName(), name))
        .orElseGet(() -> call.getAdmin().getPositionToken(call.getLogName()));
    call.sendObject(Results.createLogResult(call.getLogName()).put(ExpectedState.TOKEN, token.toString())
        .put(ExpectedState.LOG_ID, token.findLogId().orElseThrow())
        .put(ExpectedState.EPOCH, Optional.of(token.getConsumerEpoch()).filter(epoch -> epoch != 0)));
  }

  private static void getSettings(Call call) {
    // The token is taken first, so that it is never newer than the settings.
    PositionToken token = call.getAdmin().getPositionToken(call.getLogName());
    call.sendObject(Results.convertLogResult(call.getLogName(), call.getAdmin().getSettings(call.getLogName()))
        .put(ExpectedState.TOKEN, token.toString()));
  }

  private static void updateSettings(Call call) {
    Map<String, String> changes = call.getArguments().getObject("settings");
    if (changes.isEmpty()) {
      throw new IllegalArgumentException("settings is required, with at least one key");
    }
    TidemarkAdmin admin = call.getClient().getAdmin(
        APPEND_SETTINGS.containsAll(changes.keySet()) ? ExpectedState.getToken(call)
            : ExpectedState.requireSettings(call));
    call.sendObject(Results.convertLogResult(call.getLogName(), admin.updateSettings(call.getLogName(), changes)));
  }

  private static void transferLeadership(Call call) {
    int nodeId = call.getArguments().findValue("node", TextArguments::parseNodeId).orElse(0);
    call.getAdmin().transferLeadership(call.getLogName(), nodeId);
    call.sendObject(Results.convertStartedTransfer(call.getLogName()));
  }
}
