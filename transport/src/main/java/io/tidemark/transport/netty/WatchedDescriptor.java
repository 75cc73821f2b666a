package io.tidemark.transport.netty;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.unix.FileDescriptor;

/** A descriptor that an event loop polls with its sockets, and that its owner closes. */
record WatchedDescriptor(FileDescriptor fd, Runnable onReadable) implements EpollIoHandle {
  @Override
  public void handle(IoRegistration registration, IoEvent event) {
    onReadable.run();
  }

  @Override
  public void close() {}
}
