package io.tidemark.simulation.cluster;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Identity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** A network whose connections claim to act for {@code user}, which a node without TLS believes. */
record UserNetwork(Network network, String user) implements Network {
  @Override
  public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
    Connection connection = network.connect(address, eventLoop, listener);
    connection.send(0,
        new Handshake.Offer(Handshake.MIN_VERSION, Handshake.MAX_VERSION, "", Optional.of(Identity.ofUser(user))));
    return connection;
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return network.getEventLoops();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return network.getAllocator();
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> acceptor) throws IOException {
    network.listen(address, acceptor);
  }

  @Override
  public void close() {
    network.close();
  }
}
