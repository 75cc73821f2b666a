package io.tidemark.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.tls.TlsContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The handler of a listening socket, which assigns accepted sockets to the event loops in rotation. */
final class Acceptor extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
  private static final long RETRY_DELAY_MILLIS = 1_000;

  private final List<NettyEventLoop> eventLoops;
  private final ByteBufAllocator allocator;
  private final Function<Connection, ConnectionListener> listenerFactory;
  private final Optional<TlsContext> tls;
  private int nextLoopIndex;

  Acceptor(List<NettyEventLoop> eventLoops, ByteBufAllocator allocator,
      Function<Connection, ConnectionListener> listenerFactory, Optional<TlsContext> tls) {
    this.tls = tls;
    this.eventLoops = eventLoops;
    this.allocator = allocator;
    this.listenerFactory = listenerFactory;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object acceptedChannel) {
    Channel channel = (Channel) acceptedChannel;
    NettyEventLoop eventLoop = eventLoops.get(nextLoopIndex);
    nextLoopIndex = (nextLoopIndex + 1) % eventLoops.size();
    if (!eventLoop.tryExecute(() -> openConnection(eventLoop, channel))) {
      channel.unsafe().closeForcibly();
    }
  }

  /** A failure to accept, such as a lack of file descriptors, would recur at once, so accepting pauses. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Channel channel = context.channel();
    LOGGER.warn("Cannot accept a connection on {}; retrying in {} ms: {}", channel.localAddress(), RETRY_DELAY_MILLIS,
        cause.toString());
    channel.config().setAutoRead(false);
    context.executor().schedule(() -> channel.config().setAutoRead(true), RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void openConnection(NettyEventLoop eventLoop, Channel channel) {
    NettyConnection connection = new NettyConnection(eventLoop, allocator, String.valueOf(channel.remoteAddress()));
    if (connection.open(listenerFactory)) {
      tls.ifPresent(context -> TlsPipeline.addServerHandlers(channel, context, allocator, connection::requestTls));
      connection.attachChannel(channel, connection::scheduleFlush);
    } else {
      // Channel.close requires a registered channel.
      channel.unsafe().closeForcibly();
    }
  }
}
