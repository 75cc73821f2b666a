package io.tidemark.transport.tls;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.function.Consumer;

/**
 * Keeps the first bytes of an accepted channel from its TLS handler until the handshake is admitted. It keeps reading,
 * so that a client that gives up costs no handshake.
 */
public final class HandshakeGate extends ChannelInboundHandlerAdapter {
  /** Two TLS records. A client sends only its hello before the server answers. */
  private static final int MAX_HELD_BYTES = 32 << 10;

  private final Consumer<Runnable> requestAdmission;
  private final ByteBuf heldBytes = Unpooled.buffer(0);
  private boolean requested;

  /** {@code requestAdmission} gets the action that starts the handshake, which any thread may run. */
  public HandshakeGate(Consumer<Runnable> requestAdmission) {
    this.requestAdmission = requestAdmission;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (heldBytes.readableBytes() + input.readableBytes() > MAX_HELD_BYTES) {
      context.close();
    } else {
      heldBytes.writeBytes(input);
    }
    input.release();
    if (!requested) {
      requested = true;
      requestAdmission.accept(() -> context.executor().execute(() -> startHandshake(context)));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldBytes.release();
  }

  private void startHandshake(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      ByteBuf hello = heldBytes.retain();
      context.pipeline().remove(this);
      context.fireChannelRead(hello).fireChannelReadComplete();
    }
  }
}
