package io.tidemark.kafka.access;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * An in-process native connection that stands for one Kafka connection. The server handles its messages as it does a
 * native client's, on the Kafka connection's event loop, but nothing is encoded or copied. As an {@link Executor} it
 * runs tasks on that loop, which may change.
 */
public final class NativeChannel implements Connection, Executor, ForwardingPolicy {
  /** Receives the messages with one request id, and one reference to each payload buffer. */
  @FunctionalInterface
  public interface Receiver {
    void onResponse(Response response, List<ByteBuf> payload);
  }

  private final Connection socket;
  private final Executor loop;
  private final ConnectionListener server;
  private final ForwardingPolicy forwardingPolicy;
  private final Map<Long, Receiver> receivers = new HashMap<>();
  private long lastRequestId;
  private volatile boolean closed;

  NativeChannel(Connection socket, ConnectionListener server, ForwardingPolicy forwardingPolicy) {
    this.forwardingPolicy = forwardingPolicy;
    this.socket = socket;
    this.server = server;
    loop = new ConnectionExecutor(socket);
  }

  /** Sends a request. Call it on the loop; the server retains {@code payload} if it needs it after the call. */
  public CompletableFuture<Response> submitRequest(Message request, ByteBuf payload) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    long requestId = lastRequestId + 1;
    openStream(request, payload, (response, responsePayload) -> {
      receivers.remove(requestId);
      responsePayload.forEach(ByteBuf::release);
      result.complete(response);
    });
    return result;
  }

  /** Sends a request without payload. May be called from any thread. */
  public CompletableFuture<Response> submitRequest(Message request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(message -> submitRequest(message, Unpooled.EMPTY_BUFFER), this);
  }

  /** Sends a request whose responses go to {@code receiver}, in later tasks, and returns its id. */
  public long openStream(Message request, ByteBuf payload, Receiver receiver) {
    long requestId = ++lastRequestId;
    receivers.put(requestId, receiver);
    if (closed) {
      send(requestId, Failure.of(ErrorCode.CLOSED, "the Kafka connection is closed"));
    } else {
      server.onMessage(this, requestId, request, payload);
    }
    return requestId;
  }

  public void addCredit(long requestId, int creditBytes) {
    server.onMessage(this, requestId, new StreamControl.AddCredit(creditBytes), Unpooled.EMPTY_BUFFER);
  }

  public void closeStream(long requestId) {
    receivers.remove(requestId);
    server.onMessage(this, requestId, new StreamControl.Unsubscribe(), Unpooled.EMPTY_BUFFER);
  }

  /** Tells the server that the socket has closed. Open requests are still answered. */
  public void onSocketClosed(String reason) {
    closed = true;
    server.onClosed(this, reason);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Runs a task on the loop after a delay. */
  public EventLoop.Timer schedule(long delayNanos, Runnable task) {
    return getEventLoop().schedule(delayNanos, () -> execute(task));
  }

  /** Runs the task at once if the caller is on the loop. */
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Optional<Response.LogLocation> findForwardedLog(LogRequest request) {
    return forwardingPolicy.findForwardedLog(request);
  }

  @Override
  public EventLoop getEventLoop() {
    return socket.getEventLoop();
  }

  @Override
  public void send(long requestId, Message message, List<ByteBuf> payload) {
    getEventLoop().execute(() -> execute(() -> {
      Receiver receiver = receivers.get(requestId);
      if (receiver == null) {
        payload.forEach(ByteBuf::release);
      } else {
        receiver.onResponse((Response) message, payload);
      }
    }));
  }

  @Override
  public String getPeerHost() {
    return socket.getPeerHost();
  }

  @Override
  public long getQueuedBytes() {
    return socket.getQueuedBytes();
  }

  @Override
  public long sampleRoundTripNanos() {
    return socket.sampleRoundTripNanos();
  }

  @Override
  public long getSendProgress() {
    return socket.getSendProgress();
  }

  @Override
  public void setReading(boolean reading) {
    socket.setReading(reading);
  }

  @Override
  public void moveTo(EventLoop target, BooleanSupplier isAllowed) {
    socket.moveTo(target, isAllowed);
  }

  @Override
  public void close() {
    closed = true;
    socket.close();
  }
}
