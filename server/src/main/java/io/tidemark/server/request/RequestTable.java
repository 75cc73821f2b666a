package io.tidemark.server.request;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.AppendGroup;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.runtime.OpenRequestLimit;
import io.tidemark.server.runtime.Responder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The handler of each request type. A feature registers its handlers in a class of its own, such as
 * {@link AppendHandlers}, which {@link RequestRouter} calls once. Immutable.
 */
final class RequestTable {
  /** The security layer handles the last three before they reach this table. The others are not requests. */
  private static final Set<Class<?>> EXCLUDED_TYPES =
      Set.of(Response.class, PeerMessage.class, Handshake.class, AccessRequest.class, ProxyRequest.ReaderCheck.class,
          AppendGroup.class);
  private static final Registration REJECTION =
      new Registration(true, (message, context) -> context.responder().respond(
          Failure.of(ErrorCode.MALFORMED_REQUEST, message.getClass().getSimpleName() + " is not a client request")));

  /** A handler, and whether its unanswered requests count toward the node's {@link OpenRequestLimit}. */
  record Registration(boolean isCounted, BiConsumer<Message, RequestContext> handler) {}

  /** Collects the handlers. They are called on the event loops of all connections, and must not block. */
  static final class Builder {
    private final Map<Class<?>, Registration> registrations = new HashMap<>();
    private final Map<Class<?>, BiConsumer<NodeRequest, Responder>> nodeHandlers = new HashMap<>();

    <R extends Message> void addHandler(Class<R> type, BiConsumer<R, RequestContext> handler) {
      addRegistration(type, true, handler);
    }

    /** Adds the handler of a request that has a limit of its own, or is answered at once or never. */
    <R extends Message> void addUncountedHandler(Class<R> type, BiConsumer<R, RequestContext> handler) {
      addRegistration(type, false, handler);
    }

    /** Adds a handler that needs no connection, and so also serves {@link RequestTable#submitNodeRequest}. */
    <R extends NodeRequest> void addNodeHandler(Class<R> type, BiConsumer<R, Responder> handler) {
      addHandler(type, (request, context) -> handler.accept(request, context.responder()));
      nodeHandlers.put(type, (request, responder) -> handler.accept(type.cast(request), responder));
    }

    /** Throws {@link IllegalStateException} if a request type has no handler. */
    RequestTable build() {
      List<String> missingTypes = findRequestTypes(Message.class).filter(type -> !registrations.containsKey(type))
          .map(Class::getSimpleName).toList();
      if (!missingTypes.isEmpty()) {
        throw new IllegalStateException("request types " + missingTypes + " have no handler");
      }
      return new RequestTable(this);
    }

    private <R extends Message> void addRegistration(Class<R> type, boolean isCounted,
        BiConsumer<R, RequestContext> handler) {
      if (!type.isRecord()) {
        throw new IllegalArgumentException("type " + type.getSimpleName() + " is not a record; register its variants");
      }
      var registration = new Registration(isCounted, (message, context) -> handler.accept(type.cast(message), context));
      if (registrations.putIfAbsent(type, registration) != null) {
        throw new IllegalArgumentException("request type " + type.getSimpleName() + " already has a handler");
      }
    }
  }

  private final Map<Class<?>, Registration> registrations;
  private final Map<Class<?>, BiConsumer<NodeRequest, Responder>> nodeHandlers;

  private RequestTable(Builder builder) {
    registrations = Map.copyOf(builder.registrations);
    nodeHandlers = Map.copyOf(builder.nodeHandlers);
  }

  /** Returns the registration for {@code message}; if it is not a request, one whose handler rejects it. */
  Registration getRegistration(Message message) {
    return registrations.getOrDefault(message.getClass(), REJECTION);
  }

  /** Handles a request whose type was passed to {@link Builder#addNodeHandler}. May be called from any thread. */
  void submitNodeRequest(NodeRequest request, Responder responder) {
    Objects.requireNonNull(nodeHandlers.get(request.getClass()),
        () -> "request type " + request.getClass().getSimpleName() + " has no node handler").accept(request, responder);
  }

  private static Stream<Class<?>> findRequestTypes(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).filter(subtype -> !EXCLUDED_TYPES.contains(subtype))
            .flatMap(RequestTable::findRequestTypes)
        : Stream.of(type);
  }
}
