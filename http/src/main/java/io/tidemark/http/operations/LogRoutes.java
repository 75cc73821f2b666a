package io.tidemark.http.operations;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/** The operations of {@code tidemark log}. */
public final class LogRoutes {
  private LogRoutes() {}

  public static List<Route> listRoutes(LateCommandGuard commandGuard) {
    return List.of(
        Route.of("GET /api/v1/logs", LogRoutes::listLogs).withQuery("search", "after", "limit"),
        Route.of("POST /api/v1/logs", call -> createLog(call, commandGuard)).withFields("log", "settings",
            "first_offset"),
        Route.of("GET /api/v1/logs/{log}", LogRoutes::getStatus),
        Route.of("DELETE /api/v1/logs/{log}", call -> deleteLog(call, commandGuard)).withQuery("log_id"),
        Route.of("GET /api/v1/logs/{log}/settings", LogRoutes::getSettings),
        Route.of("PATCH /api/v1/logs/{log}/settings", LogRoutes::updateSettings).withFields("settings"),
        Route.of("POST /api/v1/logs/{log}/transfer-leadership", LogRoutes::transferLeadership).withFields("node"));
  }

  /** Returns the page of logs that the query selects, by name, and puts the number of matches in a header. */
  static List<Response.LogLocation> selectLogs(Call call) {
    Arguments arguments = call.getArguments();
    String search = arguments.findText("search").orElse("").strip().toLowerCase(Locale.ROOT);
    String after = arguments.findText("after").orElse("");
    long limit = arguments.findNumber("limit").orElse(Long.MAX_VALUE);
    List<Response.LogLocation> matches = call.getAdmin().listLogs().stream()
        .filter(log -> log.name().toLowerCase(Locale.ROOT).contains(search)).toList();
    call.getExchange().getResponseHeaders().set("x-total-count", matches.size());
    call.getExchange().getResponseHeaders().set("x-start-index",
        matches.stream().filter(log -> log.name().compareTo(after) <= 0).count());
    return matches.stream().filter(log -> log.name().compareTo(after) > 0)
        .sorted(Comparator.comparing(Response.LogLocation::name)).limit(limit).toList();
  }

  private static void listLogs(Call call) {
    call.sendArray(selectLogs(call), Results::convertLocation);
  }

  private static void createLog(Call call, LateCommandGuard commandGuard) {
    Map<String, String> changes = call.getArguments().getObject("settings");
    LogSettings settings = LogSettings.DEFAULTS.withChanges(changes);
    Response.LogLocation location = call.getArguments().findNumber("first_offset")
        .map(firstOffset -> call.getAdmin().createLog(call.getLogName(), changes, firstOffset))
        .orElseGet(() -> call.getAdmin().createLog(call.getLogName(), changes));
    commandGuard.recordCreation(location.logId());
    call.sendObject(HttpResponseStatus.CREATED, Results.convertCreatedLog(location, settings));
  }

  private static void getStatus(Call call) {
    call.sendObject(Results.convertLogStatus(call.getAdmin().getLogStatus(call.getLogName())));
  }

  private static void deleteLog(Call call, LateCommandGuard commandGuard) {
    LongPredicate mayDeleteByName = commandGuard.beginDeletion();
    Optional<Long> expectedId = call.getArguments().findNumber("log_id");
    call.getAdmin().deleteLog(call.getLogName(), logId -> {
      if (expectedId.filter(expected -> expected != logId).isPresent()) {
        throw TidemarkException.of(ErrorCode.UNKNOWN_LOG,
            "log '" + call.getLogName() + "' has log_id=" + logId + ", not " + expectedId.get());
      }
      // A client that has given up may have deleted the log through another node, and created it again.
      if (!call.getExchange().pollConnection()) {
        throw TidemarkException.of(ErrorCode.INVALID_ARGUMENT, "the client closed the connection before the deletion");
      }
      if (expectedId.isEmpty() && !mayDeleteByName.test(logId)) {
        throw TidemarkException.of(ErrorCode.OVERLOADED, "log '" + call.getLogName() + "' may have been created while "
            + "the request waited in this node, so it was not deleted; to delete it, retry, or send log_id=" + logId);
      }
    });
    call.sendObject(Results.convertDeletedLog(call.getLogName()));
  }

  private static void getSettings(Call call) {
    call.sendObject(Results.convertLogResult(call.getLogName(), call.getAdmin().getSettings(call.getLogName())));
  }

  private static void updateSettings(Call call) {
    Map<String, String> changes = call.getArguments().getObject("settings");
    if (changes.isEmpty()) {
      throw new IllegalArgumentException("settings is required, with at least one key");
    }
    call.sendObject(
        Results.convertLogResult(call.getLogName(), call.getAdmin().updateSettings(call.getLogName(), changes)));
  }

  private static void transferLeadership(Call call) {
    int nodeId = call.getArguments().findValue("node", TextArguments::parseNodeId).orElse(0);
    call.getAdmin().transferLeadership(call.getLogName(), nodeId);
    call.sendObject(Results.convertStartedTransfer(call.getLogName()));
  }
}
