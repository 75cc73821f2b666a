package io.tidemark.http.exchange;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.protocol.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection in order, on a virtual thread. The socket is read only when that thread has
 * taken everything that was received, so a connection holds at most three reads of input.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** What the event loop passes to the connection's thread. */
  sealed interface Input {
    record Head(HttpRequest request) implements Input {}

    record Content(byte[] bytes, boolean last) implements Input {}

    record End() implements Input {}
  }

  private final Channel channel;
  private final Consumer<Exchange> handler;
  private final Duration idleTimeout;
  private final BlockingQueue<Input> inputs = new LinkedBlockingQueue<>();
  private @Nullable ChannelFuture lastWrite;
  private volatile boolean resetsOnClose;
  /** When the thread began to wait for its client to read, or null while it does not wait. */
  private volatile @Nullable Long writeWaitStartNanos;
  private boolean inputEnded;

  HttpConnection(Channel channel, Consumer<Exchange> handler, Duration idleTimeout) {
    this.channel = channel;
    this.handler = handler;
    this.idleTimeout = idleTimeout;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    Thread.ofVirtual().name("http-connection").start(this::serveRequests);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    try {
      if (message instanceof HttpRequest request) {
        inputs.add(new Input.Head(request));
      } else if (message instanceof HttpObject object && object.decoderResult().isFailure()) {
        inputs.add(new Input.End());
      } else if (message instanceof HttpContent content) {
        inputs.add(new Input.Content(ByteBufUtil.getBytes(content.content()), content instanceof LastHttpContent));
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    inputs.add(new Input.End());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    closeChannel();
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns the next input, or throws if the connection ends or stays idle. */
  Input takeInput() throws IOException {
    if (inputEnded) {
      throw new IOException("the request ended before its body did");
    }
    requestInput();
    try {
      Input input = inputs.poll(idleTimeout.toNanos(), TimeUnit.NANOSECONDS);
      if (input == null || input instanceof Input.End) {
        inputEnded = true;
        closeChannel();
        throw new IOException(input == null
            ? "the client sent nothing for " + Units.formatDuration(idleTimeout)
            : "the request ended before its body did");
      }
      // The next read overlaps with the processing of this one.
      requestInput();
      return input;
    } catch (InterruptedException e) {
      throw new IOException("interrupted while reading a request", e);
    }
  }

  /** A pending read is also what detects that the client has closed the connection. */
  void requestInput() {
    if (inputs.isEmpty()) {
      channel.read();
    }
  }

  /** Sends a message once the previous one has reached the socket, so encoding overlaps with sending. */
  void sendMessage(HttpObject message) throws IOException {
    awaitLastWrite();
    lastWrite = channel.writeAndFlush(message);
  }

  /**
   * Makes any close a TCP reset, including the kernel's close when the process is killed. A client takes an orderly
   * close for the end of a body that has neither a length nor chunks.
   */
  void enableResetOnClose() throws IOException {
    resetsOnClose = true;
    setLingerSeconds(0);
  }

  /** Restores the orderly close, once the last message has reached the socket. */
  void disableResetOnClose() throws IOException {
    if (resetsOnClose) {
      awaitLastWrite();
      setLingerSeconds(-1);
      resetsOnClose = false;
    }
  }

  private void setLingerSeconds(int lingerSeconds) throws IOException {
    try {
      channel.config().setOption(ChannelOption.SO_LINGER, lingerSeconds);
    } catch (ChannelException e) {
      throw new IOException("the client closed the connection", e);
    }
  }

  /** Returns a clock that stands still while the client does not read. May be called from any thread. */
  long getWriteProgress() {
    return Objects.requireNonNullElseGet(writeWaitStartNanos, System::nanoTime);
  }

  void closeChannel() {
    ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
    if (resetsOnClose && tlsContext != null) {
      // Starts below the TLS handler, whose close_notify alert would also mark the body as complete.
      tlsContext.close();
    } else {
      channel.close();
    }
  }

  private void awaitLastWrite() throws IOException {
    if (lastWrite == null) {
      return;
    }
    writeWaitStartNanos = System.nanoTime();
    lastWrite.awaitUninterruptibly(idleTimeout.toMillis());
    writeWaitStartNanos = null;
    if (!lastWrite.isSuccess()) {
      closeChannel();
      throw new IOException("the client closed the connection or stopped reading", lastWrite.cause());
    }
  }

  private void serveRequests() {
    try {
      boolean reusable = true;
      while (reusable && takeInput() instanceof Input.Head(HttpRequest request)) {
        var exchange = new Exchange(this, request);
        handler.accept(exchange);
        reusable = exchange.finish();
      }
      awaitLastWrite();
    } catch (IOException e) {
      LOGGER.debug("The HTTP connection from {} ended: {}", channel.remoteAddress(), e.getMessage());
    } finally {
      closeChannel();
    }
  }
}
