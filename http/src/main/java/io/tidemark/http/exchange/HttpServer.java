package io.tidemark.http.exchange;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Accepts HTTP connections on a thread of its own, which keeps their parsing and TLS off the logs' event loops. */
public final class HttpServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  /** A write completes only after a third of this buffer has drained, so a large one hides a slow reader's progress. */
  private static final int SEND_BUFFER_BYTES = 128 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;
  private static final int MAX_HEADER_BYTES = 16 << 10;
  /** The position token of a consumer of 4,096 partitions has 22 KB. */
  private static final int MAX_REQUEST_LINE_BYTES = 24 << 10;

  /**
   * How connections are accepted.
   *
   * @param idleTimeout how long a client may send nothing that is expected, or read nothing that is sent
   * @param prepareChannel adds handlers, such as TLS, ahead of the HTTP codec
   */
  public record Options(Address address, int maxConnectionCount, Duration idleTimeout,
      Consumer<Channel> prepareChannel) {}

  private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1,
      new DefaultThreadFactory("tidemark-http", true), NioIoHandler.newFactory());
  private final Options options;
  private final Consumer<Exchange> handler;
  private final AtomicInteger connectionCount = new AtomicInteger();
  private boolean refusing;

  /** {@code handler} may block. */
  public HttpServer(Options options, Consumer<Exchange> handler) {
    this.options = options;
    this.handler = handler;
  }

  /** Binds the address. On failure the server is closed. */
  public void listen() throws IOException {
    ChannelFuture binding = new ServerBootstrap().group(eventLoops).channel(NioServerSocketChannel.class)
        .option(ChannelOption.SO_REUSEADDR, true).childOption(ChannelOption.AUTO_READ, false)
        .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
        .childOption(ChannelOption.SO_KEEPALIVE, true).childHandler(new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            acceptConnection(channel);
          }
        }).bind(options.address().host(), options.address().port()).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException("cannot listen for HTTP on " + options.address() + ": " + binding.cause()
          + "; free the port or change http-address", binding.cause());
    }
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void acceptConnection(Channel channel) {
    if (connectionCount.get() >= options.maxConnectionCount()) {
      LOGGER.atLevel(refusing ? Level.DEBUG : Level.WARN)
          .log("closing new HTTP connections while {} are open; spread the clients over more nodes", connectionCount);
      refusing = true;
      channel.close();
      return;
    }
    refusing &= connectionCount.incrementAndGet() > options.maxConnectionCount() / 2;
    channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
    options.prepareChannel().accept(channel);
    channel.pipeline().addLast(
        new HttpServerCodec(
            new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES).setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
        new HttpConnection(channel, handler, options.idleTimeout()));
  }
}
