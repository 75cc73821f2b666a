package io.tidemark.http.operations;

import io.tidemark.api.JsonObject;
import io.tidemark.api.Results;
import io.tidemark.api.TextArguments;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.http.routing.Arguments;
import io.tidemark.http.routing.Call;
import io.tidemark.http.routing.FailureResponses;
import io.tidemark.http.routing.JsonResponse;
import io.tidemark.http.routing.Route;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import java.io.IOException;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The page of logs that a request's query selects. */
final class LogSelection {
  static final String[] PARAMETERS = {"search", "name", "ids", "node", "after", "limit", "unconfirmed"};

  private static final int MAX_CONCURRENT_QUERIES = 32;
  private static final Comparator<String> NAME_ORDER =
      Comparator.comparing(Partitions::getLogName).thenComparingInt(name -> Partitions.findIndex(name).orElse(-1));

  private LogSelection() {}

  /** Returns the page by name and partition, and puts the number of matches in a header. */
  static List<Response.LogLocation> selectLogs(Call call) {
    Arguments arguments = call.getArguments();
    String search = arguments.findText("search").orElse("").strip().toLowerCase(Locale.ROOT);
    Optional<String> name = arguments.findText("name");
    Optional<List<Long>> logIds = arguments.findValue("ids",
        text -> Stream.of(text.split(",", -1)).map(TextArguments::parseNonNegative).toList());
    Optional<Integer> nodeId = arguments.findValue("node", TextArguments::parseNodeId);
    String after = arguments.findText("after").orElse("");
    long limit = arguments.findNumber("limit").orElse(Long.MAX_VALUE);
    List<Response.LogLocation> logs =
        arguments.isSet("unconfirmed") ? call.getAdmin().listKnownLogs() : call.getAdmin().listLogs();
    List<Response.LogLocation> matches = logs.stream()
        .filter(log -> log.name().toLowerCase(Locale.ROOT).contains(search))
        .filter(log -> name.isEmpty() || Partitions.getLogName(log.name()).equals(name.get()))
        .filter(log -> logIds.isEmpty() || logIds.get().contains(log.logId()))
        .filter(log -> nodeId.isEmpty() || log.replicas().stream().anyMatch(node -> node.nodeId() == nodeId.get()))
        .toList();
    List<Response.LogLocation> following =
        matches.stream().filter(log -> NAME_ORDER.compare(log.name(), after) > 0).toList();
    call.getExchange().getResponseHeaders().set("x-total-count", matches.size())
        .set("x-start-index", matches.size() - following.size());
    return following.stream().sorted(Comparator.comparing(Response.LogLocation::name, NAME_ORDER)).limit(limit)
        .toList();
  }

  /** Returns a route that streams a line for each selected log: the result of {@code query}, or its failure. */
  static Route createStreamRoute(String path, BiFunction<TidemarkAdmin, String, JsonObject> query) {
    return Route.of("GET " + path, call -> streamResults(call, query)).withQuery(PARAMETERS);
  }

  /** Lines are in the order of the answers, so a log that cannot answer does not hold back the others. */
  private static void streamResults(Call call, BiFunction<TidemarkAdmin, String, JsonObject> query) throws IOException {
    Iterator<Response.LogLocation> logs = selectLogs(call).iterator();
    TidemarkAdmin admin = call.getAdmin();
    JsonResponse lines = call.startLines();
    lines.flush();
    CompletionService<JsonObject> answers = new ExecutorCompletionService<>(Thread::startVirtualThread);
    for (int openCount = 0; openCount > 0 || logs.hasNext(); openCount--) {
      for (; openCount < MAX_CONCURRENT_QUERIES && logs.hasNext(); openCount++) {
        Response.LogLocation log = logs.next();
        answers.submit(() -> {
          JsonObject line = Results.createLogResult(log.name()).put("log_id", log.logId());
          try {
            return line.putAll(query.apply(admin, log.name()));
          } catch (RuntimeException e) {
            return line.putAll(FailureResponses.convertException(e).toJson());
          }
        });
      }
      try {
        lines.writeLine(answers.take().resultNow()::writeTo);
      } catch (InterruptedException e) {
        throw new IOException("interrupted while querying logs", e);
      }
      lines.flush();
    }
  }
}
