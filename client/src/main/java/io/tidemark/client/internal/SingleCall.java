package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One attempt of a request to one node. */
final class SingleCall implements Operation {
  private final ClientContext context;
  private final NodeInfo node;
  private final Message request;
  private final List<ByteBuf> payload;
  private final Duration timeout;
  private final ResponseHandler handler;
  private @Nullable Exchange exchange;

  /** Accepts the answer of whichever node of the cluster has the address. */
  SingleCall(ClientContext context, Address address, Message request, List<ByteBuf> payload, Duration timeout,
      ResponseHandler handler) {
    this(context, new NodeInfo(0, "", address), request, payload, timeout, handler);
  }

  SingleCall(ClientContext context, NodeInfo node, Message request, List<ByteBuf> payload, Duration timeout,
      ResponseHandler handler) {
    this.context = context;
    this.node = node;
    this.request = request;
    this.payload = payload;
    this.timeout = timeout;
    this.handler = handler;
  }

  void submit() {
    if (!context.submit(this)) {
      payload.forEach(ByteBuf::release);
      handler.onResponse(Failures.createClosedFailure(), Unpooled.EMPTY_BUFFER);
    }
  }

  @Override
  public void start() {
    exchange =
        context.connections.send(node.address(), node.nodeId(), request, payload, (response, responsePayload) -> {
          context.removeOperation(this);
          handler.onResponse(response, responsePayload);
        }).setTimeout(timeout.toNanos());
  }

  @Override
  public void abort() {
    Objects.requireNonNull(exchange).fail("the client was closed");
  }
}
