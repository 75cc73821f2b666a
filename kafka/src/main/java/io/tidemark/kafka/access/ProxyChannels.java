package io.tidemark.kafka.access;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.proxy.ReadProxy;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Connects the Kafka clients of a read proxy to its subscriptions. */
public final class ProxyChannels {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  private ProxyChannels() {}

  /**
   * Opens a channel whose subscriptions need the rights of {@code reader}. It also resolves logs and queries them, with
   * the proxy's rights, so the caller must reveal those answers only together with a subscription's.
   */
  public static NativeChannel openChannel(ReadProxy proxy, Connection socket, Identity reader) {
    return new NativeChannel(socket, new QueryForwarder(proxy.getClient(), proxy.createReaderListener(reader),
        new ConcurrentHashMap<>()), _ -> Optional.empty());
  }

  private record QueryForwarder(AsyncClient client, ConnectionListener subscriptions,
      Map<Long, Response.LogLocation> locationsById) implements ConnectionListener {
    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      switch (message) {
        case NodeRequest.ResolveLog request -> sendAnswer(connection, requestId,
            client.resolveFirstPartition(request.name(), false, CALL_TIMEOUT).thenApply(location -> {
              locationsById.put(location.logId(), location);
              return location;
            }));
        case LogRequest.Inspect request -> sendAnswer(connection, requestId,
            client.callReplicas(Objects.requireNonNull(locationsById.get(request.logId())), request, CALL_TIMEOUT));
        default -> subscriptions.onMessage(connection, requestId, message, payload);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      subscriptions.onClosed(connection, reason);
    }

    private static void sendAnswer(Connection connection, long requestId, CompletableFuture<Response> answer) {
      answer.exceptionally(Failures::unwrapFailure).thenAccept(response -> connection.send(requestId, response));
    }
  }
}
