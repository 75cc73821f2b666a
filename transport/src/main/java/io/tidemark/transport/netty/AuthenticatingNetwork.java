package io.tidemark.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** A view of a network whose connections use TLS if the credentials have it, and begin with a {@link Handshake}. */
final class AuthenticatingNetwork implements Network {
  private final NettyNetwork network;
  private final Credentials credentials;

  AuthenticatingNetwork(NettyNetwork network, Credentials credentials) {
    if (!credentials.token().isEmpty() && credentials.tls().isEmpty()) {
      throw new IllegalArgumentException("a token is never sent without TLS; also give the CA file of the cluster");
    }
    this.network = network;
    this.credentials = credentials;
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return network.getEventLoops();
  }

  @Override
  public EventLoop addPrivateEventLoop() {
    return network.addPrivateEventLoop();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
    Connection connection = network.connect(address, eventLoop, new HandshakeListener(listener), credentials.tls());
    connection.send(0, new Handshake.Offer(Handshake.MIN_VERSION, Handshake.MAX_VERSION, credentials.token(),
        credentials.onBehalfOf()));
    return connection;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> acceptor) throws IOException {
    listen(address, getEventLoops(), acceptor);
  }

  @Override
  public void listen(Address address, List<EventLoop> eventLoops, Function<Connection, ConnectionListener> acceptor)
      throws IOException {
    network.listen(address, eventLoops, acceptor, credentials.tls());
  }

  @Override
  public Network withCredentials(Credentials newCredentials) {
    return new AuthenticatingNetwork(network, newCredentials.withDefaults(credentials));
  }

  @Override
  public Credentials getCredentials() {
    return credentials;
  }

  @Override
  public void close() {
    network.close();
  }

  /** Reports a connection as established once the node has accepted its handshake. */
  private record HandshakeListener(ConnectionListener delegate) implements ConnectionListener {
    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      if (message instanceof Handshake.Accepted accepted) {
        delegate.onAccepted(connection, accepted);
      } else {
        delegate.onMessage(connection, requestId, message, payload);
      }
    }

    @Override
    public void onFrameProgress(Connection connection) {
      delegate.onFrameProgress(connection);
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      delegate.onClosed(connection, reason);
    }
  }
}
