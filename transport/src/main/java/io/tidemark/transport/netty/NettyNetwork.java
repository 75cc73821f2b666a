package io.tidemark.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.tls.TlsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * TCP sockets on epoll, or on NIO where epoll is unavailable. All threads are daemons and start on first use.
 *
 * <p>
 * A retained payload keeps the buffer of its socket read allocated, which holds up to 256 KiB of the same connection's
 * frames. Copy a small payload that will outlive its neighbors.
 */
public final class NettyNetwork implements Network {
  private static final long RESOLVER_IDLE_SECONDS = 10;
  /**
   * A node that was paused finds thousands of abandoned connections in its backlog. While it accepts them more slowly
   * than peers reconnect, every new connection also times out before it is accepted.
   */
  private static final int MAX_ACCEPTS_PER_ITERATION = 512;

  private final SocketProvider socketProvider;
  private final ByteBufAllocator allocator;
  private final List<NettyEventLoop> eventLoops;
  /** Also has the private event loops. */
  private final List<NettyEventLoop> allEventLoops = new CopyOnWriteArrayList<>();
  private final ThreadFactory threadFactory;
  private final ExecutorService resolverExecutor;
  private boolean closed;

  NettyNetwork(String threadNamePrefix, int eventLoopCount, SocketProvider socketProvider, ByteBufAllocator allocator) {
    if (eventLoopCount < 1) {
      throw new IllegalArgumentException("eventLoopCount=" + eventLoopCount + " must be at least 1");
    }
    this.socketProvider = socketProvider;
    this.allocator = allocator;
    threadFactory = new DefaultThreadFactory(threadNamePrefix, true);
    eventLoops = Stream.generate(this::createEventLoop).limit(eventLoopCount).toList();
    // One thread per pending lookup, so that a slow name does not delay the others.
    resolverExecutor = new ThreadPoolExecutor(0, Integer.MAX_VALUE, RESOLVER_IDLE_SECONDS, TimeUnit.SECONDS,
        new SynchronousQueue<>(), new DefaultThreadFactory(threadNamePrefix + "-resolver", true),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Creates a network with {@code eventLoopCount} threads whose names start with {@code threadNamePrefix}. */
  public static NettyNetwork create(String threadNamePrefix, int eventLoopCount) {
    return new NettyNetwork(threadNamePrefix, eventLoopCount, SocketProvider.selectAvailable(),
        PooledByteBufAllocator.DEFAULT);
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return List.copyOf(eventLoops);
  }

  @Override
  public synchronized EventLoop addPrivateEventLoop() {
    return closed ? eventLoops.get(0) : createEventLoop();
  }

  private NettyEventLoop createEventLoop() {
    var eventLoop = new NettyEventLoop(new BatchingIoLoop(threadFactory, socketProvider.createIoHandlerFactory()));
    allEventLoops.add(eventLoop);
    return eventLoop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** After {@link #close}, the returned connection drops all frames and its listener is never called. */
  @Override
  public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
    return connect(address, eventLoop, listener, Optional.empty());
  }

  Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener, Optional<TlsContext> tls) {
    if (!(eventLoop instanceof NettyEventLoop nettyEventLoop) || !allEventLoops.contains(nettyEventLoop)) {
      throw new IllegalArgumentException("eventLoop=" + eventLoop + " is not one of this network's event loops");
    }
    return new Connector(address, nettyEventLoop, socketProvider, allocator, tls).start(listener, resolverExecutor);
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> acceptor) throws IOException {
    listen(address, getEventLoops(), acceptor);
  }

  @Override
  public void listen(Address address, List<EventLoop> connectionLoops,
      Function<Connection, ConnectionListener> acceptor)
      throws IOException {
    listen(address, connectionLoops, acceptor, Optional.empty());
  }

  void listen(Address address, List<EventLoop> connectionLoops, Function<Connection, ConnectionListener> acceptor,
      Optional<TlsContext> tls)
      throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    if (socketAddress.isUnresolved()) {
      throw new IOException("cannot listen on " + address + ": the host name cannot be resolved");
    }
    Channel channel = socketProvider.createServerChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    // By default the epoll transport takes each accept for a short read, and stops after one connection.
    channel.config().setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator().respectMaybeMoreData(false)
        .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
    channel.pipeline().addLast(
        new Acceptor(eventLoops.stream().filter(connectionLoops::contains).toList(), allocator, acceptor, tls));
    ChannelFuture result = eventLoops.get(0).registerChannel(channel).awaitUninterruptibly();
    if (result.isSuccess()) {
      result = channel.bind(socketAddress).addListener(ChannelFutureListener.CLOSE_ON_FAILURE).awaitUninterruptibly();
    }
    if (!result.isSuccess()) {
      throw new IOException("cannot listen on " + address + ": " + result.cause().getMessage(), result.cause());
    }
  }

  @Override
  public Network withCredentials(Credentials credentials) {
    return new AuthenticatingNetwork(this, credentials);
  }

  /** Unless the caller is one of the event loops, returns once the listeners are notified and the ports are free. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    allEventLoops.forEach(NettyEventLoop::stop);
    resolverExecutor.shutdown();
    if (allEventLoops.stream().noneMatch(NettyEventLoop::inEventLoop)) {
      allEventLoops.forEach(NettyEventLoop::awaitTermination);
    }
  }
}
