package io.tidemark.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** The operating system interface behind the sockets. */
enum SocketProvider {
  EPOLL, NIO, URING;

  static SocketProvider selectAvailable() {
    if (Boolean.getBoolean("x.uring")) return URING;
    return Epoll.isAvailable() ? EPOLL : NIO;
  }

  IoHandlerFactory createIoHandlerFactory() {
 if (this == URING) return io.netty.channel.uring.IoUringIoHandler.newFactory();
    return this == EPOLL ? EpollIoHandler.newFactory(0, () -> new io.netty.channel.SelectStrategy() {
      final long spin = 1000L * Integer.getInteger("x.spin", 0); long last;
      public int calculateStrategy(io.netty.util.IntSupplier s, boolean hasTasks) throws Exception {
        if (spin == 0) return hasTasks ? s.get() : SELECT;
        long now = System.nanoTime();
        if (last == -1) last = now;
        if (!hasTasks && now - last > spin) { last = -1; return SELECT; }
        int n = s.get(); if (n > 0 || hasTasks) last = now; return n;
      }}) : NioIoHandler.newFactory();
  }

  Channel createChannel() {
 if (this == URING) return new io.netty.channel.uring.IoUringSocketChannel();
    return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  Channel createServerChannel() {
 if (this == URING) return new io.netty.channel.uring.IoUringServerSocketChannel();
    return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }
}
