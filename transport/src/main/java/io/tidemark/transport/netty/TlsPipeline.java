package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.frame.FrameCodec;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.tls.HandshakeGate;
import io.tidemark.transport.tls.TlsContext;
import io.tidemark.transport.tls.TlsErrors;
import java.io.IOException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds TLS to a channel, and turns a failed handshake into a {@link Failure} that the connecting side can report. */
final class TlsPipeline {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsPipeline.class);
  private static final int HANDSHAKE_RECORD_TYPE = 22;

  private TlsPipeline() {}

  static void addServerHandlers(Channel channel, TlsContext tls, ByteBufAllocator allocator,
      Consumer<Runnable> requestAdmission) {
    channel.pipeline().addLast(new PlaintextDetector(), new HandshakeGate(requestAdmission),
        tls.createServerHandler(allocator), new ErrorHandler(false));
  }

  static void addClientHandlers(Channel channel, TlsContext tls, ByteBufAllocator allocator, Address address) {
    channel.pipeline().addLast(tls.createClientHandler(allocator, address), new ErrorHandler(true));
  }

  static boolean hasTls(Channel channel) {
    return channel.pipeline().get(SslHandler.class) != null;
  }

  private static ByteBuf encodeRefusal(ChannelHandlerContext context, String message) {
    ByteBuf frame = context.alloc().buffer();
    FrameCodec.writeFrameStart(frame, 0, Failure.of(ErrorCode.UNAUTHENTICATED, message), 0);
    return frame;
  }

  /** Answers a client that speaks plaintext in plaintext, since it could not decode a TLS alert. */
  private static final class PlaintextDetector extends ChannelInboundHandlerAdapter {
    private boolean refused;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf input = (ByteBuf) message;
      if (!refused && input.isReadable() && input.getByte(input.readerIndex()) == HANDSHAKE_RECORD_TYPE) {
        context.fireChannelRead(input);
        context.pipeline().remove(this);
        return;
      }
      if (!refused && input.isReadable()) {
        refused = true;
        context.writeAndFlush(encodeRefusal(context, "the node requires TLS; give the CA file of the cluster"
            + " (--tls-ca), and a certificate or a token")).addListener(ChannelFutureListener.CLOSE);
      }
      input.release();
    }
  }

  private static final class ErrorHandler extends ChannelInboundHandlerAdapter {
    private final boolean outgoing;
    private boolean hasData;

    ErrorHandler(boolean outgoing) {
      this.outgoing = outgoing;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      hasData = true;
      context.fireChannelRead(input);
    }

    /** The event precedes the failure of the queued writes, whose exception would hide the cause. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent completion && completion.cause() instanceof SSLException cause
          && !(cause instanceof SslHandshakeTimeoutException)) {
        reportFailure(context, cause);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      if (error instanceof DecoderException && error.getCause() instanceof SSLException cause) {
        reportFailure(context, cause);
      } else {
        context.fireExceptionCaught(error);
      }
    }

    private void reportFailure(ChannelHandlerContext context, SSLException cause) {
      String description = "TLS failed: " + TlsErrors.describeCause(cause);
      LOGGER.debug("Closing the connection with {}: {}", context.channel().remoteAddress(), description);
      // In TLS 1.3 a client learns that its certificate was refused after its own handshake has completed.
      if (outgoing && !hasData) {
        channelRead(context, encodeRefusal(context, description + "; check the CA file and the certificates"));
      }
      context.fireExceptionCaught(new IOException(description, cause));
    }
  }
}
