package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tidemark.api.OperationFailure;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.model.Identity;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Answers each request with its route, or with a JSON error. Thread-safe. */
public final class Router {
  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

  private final List<Route> routes;
  private final OriginGuard originGuard;
  private final Authenticator authenticator;

  public Router(List<Route> routes, OriginGuard originGuard, Authenticator authenticator) {
    this.routes = routes;
    this.originGuard = originGuard;
    this.authenticator = authenticator;
  }

  public void handleExchange(Exchange exchange) {
    Call call = null;
    try {
      HttpRequest request = exchange.getRequest();
      if (request.decoderResult().isFailure()) {
        throw new OperationFailure(ErrorCode.MALFORMED_REQUEST.name(),
            "the request is not valid HTTP/1.1: " + request.decoderResult().cause().getMessage());
      }
      originGuard.checkRequest(exchange);
      // Netty decodes the request line as Latin-1, and curl sends UTF-8 without escapes.
      var uri = new QueryStringDecoder(
          new String(request.uri().getBytes(StandardCharsets.ISO_8859_1), StandardCharsets.UTF_8));
      List<String> segments = Arrays.stream(uri.rawPath().split("/", -1)).map(QueryStringDecoder::decodeComponent)
          .toList();
      Route route = selectRoute(exchange, segments);
      Optional<Identity> identity =
          route.isPublic() ? Optional.empty() : Optional.of(authenticator.identifyCaller(exchange));
      checkMediaType(exchange, route);
      call = new Call(exchange,
          new Arguments(route, route.matchPath(segments).orElseThrow(), uri.parameters(), exchange.getRequestBody()),
          authenticator, identity);
      call.runHandler(route.handler());
    } catch (IOException | RuntimeException e) {
      reportFailure(exchange, Optional.ofNullable(call).flatMap(Call::findLines), FailureResponses.convertException(e));
    }
  }

  private Route selectRoute(Exchange exchange, List<String> segments) {
    String method = exchange.getRequest().method().name();
    String path = Names.quote(String.join("/", segments));
    Map<String, Route> routesByMethod = new TreeMap<>();
    routes.stream().filter(route -> route.matchPath(segments).isPresent())
        .forEach(route -> routesByMethod.put(route.method(), route));
    if (routesByMethod.isEmpty()) {
      throw new HttpFailure(HttpResponseStatus.NOT_FOUND, "UNKNOWN_PATH",
          "path " + path + " does not exist; /api/v1/openapi.json lists the paths");
    }
    Route route = routesByMethod.get(method);
    if (route == null) {
      String allowedMethods = String.join(", ", routesByMethod.keySet());
      exchange.getResponseHeaders().set(HttpHeaderNames.ALLOW, allowedMethods);
      throw new HttpFailure(HttpResponseStatus.METHOD_NOT_ALLOWED, "METHOD_NOT_ALLOWED",
          "path " + path + " takes " + allowedMethods + ", not " + Names.quote(method));
    }
    return route;
  }

  /** A POST needs its media type even without a body, because a page on any origin can send one that has none. */
  private static void checkMediaType(Exchange exchange, Route route) {
    HttpRequest request = exchange.getRequest();
    if (route.mediaTypes().isEmpty()) {
      if (HttpUtil.getContentLength(request, 0L) > 0 || HttpUtil.isTransferEncodingChunked(request)) {
        throw new IllegalArgumentException(route.method() + " " + route.path() + " takes no body");
      }
    } else if (!route.mediaTypes().contains(exchange.getMediaType())) {
      throw new HttpFailure(HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE, "UNSUPPORTED_MEDIA_TYPE",
          "Content-Type " + Names.quote(exchange.getMediaType()) + " is not accepted here; send "
              + String.join(" or ", new TreeSet<>(route.mediaTypes())));
    }
  }

  private static void reportFailure(Exchange exchange, Optional<JsonResponse> lines, OperationFailure failure) {
    try {
      if (!exchange.isCommitted()) {
        JsonResponse.sendValue(exchange, FailureResponses.getStatus(failure), failure.toJson()::writeTo);
        return;
      }
      exchange.abortResponse();
      if (lines.isPresent()) {
        lines.get().writeLine(failure.toJson()::writeTo);
        lines.get().flush();
      }
    } catch (IOException | JacksonException e) {
      exchange.abortResponse();
      LOGGER.debug("Cannot report {} to a client that has disconnected", failure.getCode(), e);
    }
  }
}
