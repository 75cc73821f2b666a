package io.tidemark.http.routing;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tidemark.api.JsonObject;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.client.TidemarkClient;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.security.Permission;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A request that has passed the checks of its route. */
public final class Call {
  private final Exchange exchange;
  private final Arguments arguments;
  private final Authenticator authenticator;
  private final Optional<Identity> identity;
  private IdlePool<Identity, TidemarkClient>.@Nullable Lease client;
  private @Nullable JsonResponse lines;

  /** {@code identity} is absent on a public route. */
  Call(Exchange exchange, Arguments arguments, Authenticator authenticator, Optional<Identity> identity) {
    this.exchange = exchange;
    this.arguments = arguments;
    this.authenticator = authenticator;
    this.identity = identity;
  }

  public Exchange getExchange() {
    return exchange;
  }

  public Arguments getArguments() {
    return arguments;
  }

  public String getLogName() {
    return arguments.requireLogName("log");
  }

  public Identity getIdentity() {
    return identity.orElseThrow();
  }

  /** Checks a right for an operation that does not go through {@link #getClient()}. */
  public void requirePermission(Permission permission) {
    authenticator.requirePermission(getIdentity(), permission);
  }

  /** Returns a client that has the caller's rights. */
  public TidemarkClient getClient() {
    if (client == null) {
      client = authenticator.acquireClient(getIdentity());
    }
    return client.getValue();
  }

  public TidemarkAdmin getAdmin() {
    return getClient().getAdmin();
  }

  public void sendObject(JsonObject object) {
    sendObject(HttpResponseStatus.OK, object);
  }

  public void sendObject(HttpResponseStatus status, JsonObject object) {
    sendValue(status, object::writeTo);
  }

  /** Sends the one JSON value that {@code writer} generates. */
  public void sendValue(HttpResponseStatus status, Consumer<JsonGenerator> writer) {
    JsonResponse.sendValue(exchange, status, writer);
  }

  public <T> void sendArray(List<T> items, Function<T, JsonObject> toJson) {
    sendValue(HttpResponseStatus.OK, generator -> {
      generator.writeStartArray();
      items.forEach(item -> toJson.apply(item).writeTo(generator));
      generator.writeEndArray();
    });
  }

  /** Begins a stream of lines, which ends when the handler returns. */
  public JsonResponse startLines() {
    lines = new JsonResponse(exchange, HttpResponseStatus.OK, MediaTypes.JSON_LINES);
    return lines;
  }

  Optional<JsonResponse> findLines() {
    return Optional.ofNullable(lines);
  }

  void runHandler(Route.Handler handler) throws IOException {
    try {
      handler.handleCall(this);
      // A close that fails has still released the generator's buffers, so no error line may follow it.
      Optional<JsonResponse> completedLines = findLines();
      lines = null;
      completedLines.ifPresent(JsonResponse::close);
    } finally {
      if (client != null) {
        client.close();
      }
    }
  }
}
