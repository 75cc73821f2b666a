package io.tidemark.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.http.routing.MediaTypes;
import io.tidemark.http.routing.Route;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The files of the web console and the OpenAPI description. No path of a request reaches the class loader. */
final class StaticRoutes {
  private static final List<String> CONSOLE_FILES = List.of("console.css", "icon.svg", "main.js", "api.js", "dom.js",
      "format.js", "logs-page.js", "log-page.js", "log-bar.js", "log-panels.js", "consumer-table.js", "nodes.js",
      "sign-in.js", "links.js", "log-table.js", "chart.js", "history-card.js", "records-page.js", "offsets.js");
  private static final Map<String, String> CONTENT_TYPES = Map.of("html", "text/html; charset=utf-8", "css",
      "text/css; charset=utf-8", "js", "text/javascript; charset=utf-8", "svg", "image/svg+xml", "json",
      MediaTypes.JSON);

  private StaticRoutes() {}

  static List<Route> listConsoleRoutes() {
    return Stream.concat(Stream.of(createRoute("/", "console/index.html")),
        CONSOLE_FILES.stream().map(name -> createRoute("/console/" + name, "console/" + name))).toList();
  }

  static Route getDescriptionRoute() {
    return createRoute("/api/v1/openapi.json", "openapi.json");
  }

  private static Route createRoute(String path, String resourceName) {
    String contentType = Objects.requireNonNull(CONTENT_TYPES.get(resourceName.split("\\.")[1]));
    return Route.of("GET " + path, call -> {
      try (InputStream content = Objects.requireNonNull(StaticRoutes.class.getResourceAsStream(resourceName),
          resourceName)) {
        content.transferTo(call.getExchange().startResponse(HttpResponseStatus.OK, contentType));
      }
    }).withoutAuthentication();
  }
}
