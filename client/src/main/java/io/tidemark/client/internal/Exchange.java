package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StreamControl;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request on one connection, from its submission until its last response. */
final class Exchange {
  private final NodeConnection connection;
  private final long requestId;
  /** 0 if any node of the cluster will do. */
  private final int expectedNodeId;
  private final Message request;
  private final ResponseHandler handler;
  private List<ByteBuf> payload;
  private long silenceLimitNanos = NodeConnection.DEFAULT_SILENCE_LIMIT_NANOS;
  private long quietNanos;
  private EventLoop.@Nullable Timer timeoutTimer;
  private boolean sent;
  private boolean ended;

  Exchange(NodeConnection connection, long requestId, int expectedNodeId, Message request, List<ByteBuf> payload,
      ResponseHandler handler) {
    this.expectedNodeId = expectedNodeId;
    this.connection = connection;
    this.requestId = requestId;
    this.request = request;
    this.payload = payload;
    this.handler = handler;
  }

  /** Returns whether {@code request} is answered until it is cancelled. */
  static boolean opensStream(Message request) {
    return request instanceof LogRequest.Subscribe || request instanceof ProxyRequest.SubscribePeer;
  }

  /** Fails the exchange if its connection delivers no frame at all for this long. */
  Exchange setSilenceLimit(long limitNanos) {
    silenceLimitNanos = limitNanos;
    return this;
  }

  /** Lets the connection be quiet for this much longer before a ping, if no other exchange needs one earlier. */
  void setQuietNanos(long nanos) {
    quietNanos = nanos;
  }

  long getQuietNanos() {
    return quietNanos;
  }

  /** Fails the exchange if its first response takes this long. */
  Exchange setTimeout(long timeoutNanos) {
    timeoutTimer = connection.getEventLoop().schedule(timeoutNanos,
        () -> fail("no answer within " + Units.formatDuration(Duration.ofNanos(timeoutNanos))));
    return this;
  }

  long getSilenceLimitNanos() {
    return silenceLimitNanos;
  }

  /** Returns whether the request may have reached the node. */
  boolean isSent() {
    return sent;
  }

  /** Sends a further frame with the request id of a subscription. */
  void sendControl(StreamControl control) {
    if (sent) {
      connection.sendFrame(requestId, control, List.of());
    }
  }

  /** Ends the exchange without calling its handler. */
  void cancel() {
    if (!ended) {
      end();
      if (opensStream(request)) {
        sendControl(new StreamControl.Unsubscribe());
      }
    }
  }

  void transmit() {
    int nodeId = connection.getNodeId();
    if (expectedNodeId != 0 && nodeId != 0 && nodeId != expectedNodeId) {
      connection.getEventLoop().execute(() -> fail("it is node " + nodeId + ", not node " + expectedNodeId));
      return;
    }
    sent = true;
    connection.sendFrame(requestId, request, payload);
    payload = List.of();
  }

  void deliverResponse(Response response, ByteBuf responsePayload) {
    if (response instanceof ReadResponse.Subscribed) {
      cancelTimeout();
    } else if (!(response instanceof ReadResponse.Records || response instanceof ReadResponse.BlockData
        || response instanceof ReadResponse.FetchRefused
        || response instanceof ReadResponse.BlockRanges)) {
      end();
    }
    handler.onResponse(response, responsePayload);
  }

  void fail(String reason) {
    if (!ended) {
      cancel();
      ErrorCode code = sent ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNREACHABLE;
      handler.onResponse(Failure.of(code, "node at " + connection.getAddress() + ": " + reason), Unpooled.EMPTY_BUFFER);
    }
  }

  void deliverThrottleNotice() {
    handler.onThrottled();
  }

  private void end() {
    ended = true;
    connection.removeExchange(requestId);
    cancelTimeout();
    payload.forEach(ByteBuf::release);
    payload = List.of();
  }

  private void cancelTimeout() {
    if (timeoutTimer != null) {
      timeoutTimer.cancel();
      timeoutTimer = null;
    }
  }
}
