package io.tidemark.transport;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** The event loops and sockets of one process. */
public interface Network extends AutoCloseable {
  /** Returns the event loops; there is at least one. */
  List<EventLoop> getEventLoops();

  /**
   * Adds an event loop for long tasks. It can open connections and stops with the network, but accepts none and is not
   * among {@link #getEventLoops}. A network that has a single thread returns that.
   */
  default EventLoop addPrivateEventLoop() {
    return getEventLoops().get(0);
  }

  /** Returns the allocator for payloads. */
  ByteBufAllocator getAllocator();

  /**
   * Starts to connect, without blocking {@code eventLoop}, also for name resolution. The listener is never called from
   * within this method.
   */
  Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener);

  /**
   * Accepts connections until the network is closed, and spreads them over the event loops.
   *
   * @param acceptor called on the event loop of each new connection
   * @throws IOException if the address cannot be bound; the message names it
   */
  void listen(Address address, Function<Connection, ConnectionListener> acceptor) throws IOException;

  /** Like {@link #listen(Address, Function)}, but prefers {@code eventLoops} for the connections. */
  default void listen(Address address, List<EventLoop> eventLoops, Function<Connection, ConnectionListener> acceptor)
      throws IOException {
    listen(address, acceptor);
  }

  /**
   * Returns a view of this network whose connections begin with a {@link Handshake}, and which uses TLS in both
   * directions if the credentials have it. Absent parts are taken from this network's own. Closing either closes both.
   */
  default Network withCredentials(Credentials credentials) {
    if (credentials.tls().isPresent()) {
      throw new UnsupportedOperationException(getClass().getSimpleName() + " does not support TLS");
    }
    return this;
  }

  /** Returns what this network's connections present. */
  default Credentials getCredentials() {
    return Credentials.NONE;
  }

  /** Closes all connections and stops the event loops. */
  @Override
  void close();
}
