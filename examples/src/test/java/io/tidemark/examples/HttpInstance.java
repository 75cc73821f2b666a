package io.tidemark.examples;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The two consumer loops of the HTTP reference. Each passes on every line, and returns after a lasting failure. */
final class HttpInstance {
  private static final HttpClient HTTP_CLIENT = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);
  private static final List<String> TRANSIENT_CODES = List.of("NO_QUORUM", "UNREACHABLE", "OUTCOME_UNKNOWN");

  private final String logUrl;
  private final Consumer<JsonNode> onLine;

  HttpInstance(String logUrl, Consumer<JsonNode> onLine) {
    this.logUrl = logUrl;
    this.onLine = onLine;
  }

  /** Reads and checkpoints the partitions in turn. {@code readQuery} has further parameters of each read. */
  void runReadLoop(String consumerName, int partitionCount, String readQuery) throws InterruptedException {
    Map<Integer, String> tokens = new HashMap<>();
    for (int partition = 0;; partition = (partition + 1) % Math.max(1, partitionCount)) {
      String partitionQuery = partitionCount == 0 ? "" : "partition=" + partition + "&";
      String tokenQuery = tokens.containsKey(partition) ? "&position_token=" + tokens.get(partition) : "";
      JsonNode lastLine = consumeLines(sendRequest(
          createRequest("/records?" + partitionQuery + "progress&consumer=" + consumerName + readQuery + tokenQuery)));
      if (lastLine.has("error")) {
        return;
      }
      tokens.put(partition, lastLine.get("position_token").asString());
      var checkpoint = Map.of("offset", lastLine.get("next_offset"), "position_token", tokens.get(partition));
      // After a refused checkpoint, the next read repeats the records or reports the cause.
      postJson("/consumers/" + consumerName + "/checkpoint?" + partitionQuery, checkpoint);
    }
  }

  void runJoinLoop(String consumerName) throws InterruptedException {
    Map<String, JsonNode> state = Map.of();
    while (true) {
      JsonNode lastLine = consumeLines(postJson("/consumers/" + consumerName + "/join", state));
      if (lastLine.has("error")) {
        return;
      }
      state = Map.of("instance", lastLine.get("instance"));
    }
  }

  /** Returns the last line. */
  private JsonNode consumeLines(List<JsonNode> lines) {
    lines.forEach(onLine);
    return lines.getLast();
  }

  private List<JsonNode> postJson(String path, Map<String, ?> body) throws InterruptedException {
    return sendRequest(createRequest(path).header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(JsonMapper.shared().writeValueAsString(body))));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(logUrl + path));
  }

  /** Repeats the request until its response is complete or a lasting failure. */
  private List<JsonNode> sendRequest(HttpRequest.Builder request) throws InterruptedException {
    while (true) {
      Thread.sleep(REQUEST_INTERVAL.toMillis());
      Optional<List<JsonNode>> lines = fetchLines(request.build())
          .filter(found -> !TRANSIENT_CODES.contains(found.getLast().path("error").asString("")));
      if (lines.isPresent()) {
        return lines.get();
      }
    }
  }

  private static Optional<List<JsonNode>> fetchLines(HttpRequest request) throws InterruptedException {
    try {
      return Optional.of(HTTP_CLIENT.send(request, HttpResponse.BodyHandlers.ofString()).body().lines()
          .map(JsonMapper.shared()::readTree).toList());
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
