package io.tidemark.server.security;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Network;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** A connection whose requests are not retried. */
final class RawConnection implements ConnectionListener, AutoCloseable {
  /** The failure that the node sent for the whole connection, or nothing once it has accepted the handshake. */
  final CompletableFuture<Optional<Failure>> handshake = new CompletableFuture<>();
  final CompletableFuture<String> closeReason = new CompletableFuture<>();
  final CompletableFuture<Message> firstBlockData = new CompletableFuture<>();
  private final Map<Long, CompletableFuture<Message>> responses = new ConcurrentHashMap<>();
  private final Connection connection;
  private long lastRequestId;

  RawConnection(Network network, Address address) {
    connection = network.connect(address, network.getEventLoops().getFirst(), this);
  }

  static <T> T awaitResult(CompletableFuture<T> future) {
    return future.orTimeout(SecureCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  /** Returns the response, or a failure that concerns the whole connection. */
  Message sendRequest(Message request) {
    CompletableFuture<Message> response = getResponse(++lastRequestId);
    connection.send(lastRequestId, request);
    return awaitResult(response.applyToEither(getResponse(0), message -> message));
  }

  /** Sends a further frame of the latest request. */
  void sendControl(StreamControl control) {
    connection.send(lastRequestId, control);
  }

  @Override
  public void onConnected(Connection source) {
    handshake.complete(Optional.empty());
  }

  @Override
  public void onMessage(Connection source, long requestId, Message message, ByteBuf payload) {
    if (requestId == 0 && message instanceof Failure failure) {
      handshake.complete(Optional.of(failure));
    }
    if (message instanceof ReadResponse.BlockData) {
      firstBlockData.complete(message);
    }
    getResponse(requestId).complete(message);
  }

  @Override
  public void onClosed(Connection source, String reason) {
    closeReason.complete(reason);
  }

  @Override
  public void close() {
    connection.close();
  }

  private CompletableFuture<Message> getResponse(long requestId) {
    return responses.computeIfAbsent(requestId, _ -> new CompletableFuture<>());
  }
}
