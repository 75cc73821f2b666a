package io.tidemark.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.util.NetUtil;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.tls.TlsContext;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Establishes one outgoing connection. Each step but name resolution runs on the connection's event loop. */
final class Connector {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  private final Address address;
  private final NettyEventLoop eventLoop;
  private final SocketProvider socketProvider;
  private final NettyConnection connection;
  private final Consumer<Channel> tlsInstaller;

  Connector(Address address, NettyEventLoop eventLoop, SocketProvider socketProvider, ByteBufAllocator allocator,
      Optional<TlsContext> tls) {
    this.address = address;
    this.eventLoop = eventLoop;
    this.socketProvider = socketProvider;
    connection = new NettyConnection(eventLoop, allocator, address.toString());
    tlsInstaller =
        channel -> tls.ifPresent(context -> TlsPipeline.addClientHandlers(channel, context, allocator, address));
  }

  Connection start(ConnectionListener listener, Executor resolverExecutor) {
    boolean isQueued = eventLoop.tryExecute(() -> {
      if (connection.open(ignored -> listener)) {
        boolean isLiteral = NetUtil.isValidIpV4Address(address.host()) || NetUtil.isValidIpV6Address(address.host());
        (isLiteral ? eventLoop : resolverExecutor).execute(this::resolveAddress);
      }
    });
    if (!isQueued) {
      connection.abandon();
    }
    return connection;
  }

  private void resolveAddress() {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    eventLoop.dispatch(() -> createChannel(socketAddress));
  }

  private void createChannel(InetSocketAddress socketAddress) {
    if (connection.isClosing()) {
      return;
    }
    if (socketAddress.isUnresolved()) {
      reportFailure("the host name cannot be resolved");
      return;
    }
    try {
      Channel channel = socketProvider.createChannel();
      channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
      tlsInstaller.accept(channel);
      connection.attachChannel(channel, () -> connectChannel(channel, socketAddress));
    } catch (ChannelException e) {
      reportFailure(e.toString());
    }
  }

  private void connectChannel(Channel channel, InetSocketAddress socketAddress) {
    channel.connect(socketAddress).addListener(result -> {
      if (!result.isSuccess()) {
        // Netty surrounds the text of the errno with the name of the system call and the address.
        reportFailure(String.valueOf(result.cause().getMessage()).replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "")
            .replace(": " + socketAddress, ""));
      } else if (socketAddress.equals(channel.localAddress())) {
        // TCP connects a socket to itself if nothing listens and the kernel picks the target as the source port.
        reportFailure("no process listens on the port");
      } else {
        connection.handleConnected();
      }
    });
  }

  private void reportFailure(String problem) {
    connection.closeLater("cannot connect to " + address + ": " + problem);
  }
}
