package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Calls the API, and checks each JSON response against the OpenAPI description. */
record ApiClient(HttpClient http, String baseUri, String token) {
  static final JsonMapper MAPPER = new JsonMapper();

  record Reply(int status, String text) {
    JsonNode getJson() {
      return MAPPER.readTree(text);
    }

    List<JsonNode> getLines() {
      return text.lines().map(MAPPER::readTree).toList();
    }

    Reply assertSuccess() {
      assertThat(status).as(text).isIn(200, 201);
      return this;
    }

    JsonNode assertFailure(int expectedStatus, String expectedCode) {
      assertThat(status + " " + getJson().path("error").asString()).as(text)
          .isEqualTo(expectedStatus + " " + expectedCode);
      return getJson();
    }
  }

  ApiClient withToken(String newToken) {
    return new ApiClient(http, baseUri, newToken);
  }

  void createLog(String name) {
    send("POST", "logs", "{'log':'" + name + "','settings':{'max-bytes':'32MiB'}}").assertSuccess();
  }

  Reply get(String path) {
    return send("GET", path, "", new byte[0]);
  }

  /** Single quotes in {@code json} stand for double quotes. An empty one sends no body. */
  Reply send(String method, String path, String json) {
    return send(method, path, json.isEmpty() ? "" : "application/json",
        json.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
  }

  /** Like {@link #send(String, String, String)}, with the present token of the log or consumer in {@code path}. */
  Reply sendWithToken(String method, String path, String json) {
    String[] segments = path.split("/", -1);
    String positionToken = getPositionToken(segments[1], path.contains("/consumers/") ? segments[3] : "");
    return json.isEmpty()
        ? send(method, path + "?position_token=" + positionToken, "")
        : send(method, path, "{'position_token':'" + positionToken + "'," + json.substring(1));
  }

  /** {@code consumerName} may be empty. */
  String getPositionToken(String logName, String consumerName) {
    return get("logs/" + logName + "/position-token" + (consumerName.isEmpty() ? "" : "?consumer=" + consumerName))
        .assertSuccess().getJson().get("position_token").asString();
  }

  /** Cuts the log at {@code logPath} to its safe limit. */
  Reply trimLog(String logPath) {
    return sendWithToken("POST", logPath + "/retention/trim",
        "{'to':" + get(logPath).getJson().get("commit_offset") + "}");
  }

  Reply send(String method, String path, String mediaType, byte[] body) {
    HttpResponse<String> response = exchange(method, path, mediaType, body, BodyHandlers.ofString());
    ApiDescription.checkResponse(response);
    return new Reply(response.statusCode(), response.body());
  }

  /** A relative {@code path} is under the API's prefix. */
  <T> HttpResponse<T> exchange(String method, String path, String mediaType, byte[] body, BodyHandler<T> handler) {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUri + "/api/v1/").resolve(path))
        .timeout(Duration.ofSeconds(30)).method(method, BodyPublishers.ofByteArray(body));
    if (!mediaType.isEmpty()) {
      request.header("Content-Type", mediaType);
    }
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.sendAsync(request.build(), handler).join();
  }
}
