package io.tidemark.simulation.network;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.message.PeerMessage;
import io.tidemark.protocol.model.Address;
import io.tidemark.simulation.runtime.SimulatedEventLoop;
import io.tidemark.simulation.runtime.SimulatedProcess;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The sockets and event loops of one simulated process. */
public final class ProcessNetwork implements Network {
  private final SimulatedNetwork network;
  private final int hostId;
  private final SimulatedProcess process;
  private final List<SimulatedEventLoop> eventLoops;
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private @Nullable Function<Connection, ConnectionListener> acceptor;

  ProcessNetwork(SimulatedNetwork network, int hostId, SimulatedProcess process, List<SimulatedEventLoop> eventLoops) {
    this.network = network;
    this.hostId = hostId;
    this.process = process;
    this.eventLoops = List.copyOf(eventLoops);
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return Collections.unmodifiableList(eventLoops);
  }

  @Override
  public EventLoop addPrivateEventLoop() {
    return eventLoops.getFirst().createSibling();
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return process.getAllocator();
  }

  @Override
  public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
    SimulatedConnection connection = new SimulatedConnection(network, this, eventLoop, network.resolveAddress(address),
        network.allocateConnectionId());
    connections.add(connection);
    connection.startConnecting(listener);
    return connection;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> newAcceptor) throws IOException {
    if (acceptor != null || network.resolveAddress(address) != hostId) {
      throw new IOException("host " + hostId + " cannot bind " + address);
    }
    acceptor = newAcceptor;
  }

  /** Closes the sockets. The event loops keep running until the process ends, so that buffers are released. */
  @Override
  public void close() {
    acceptor = null;
    getConnections().forEach(SimulatedConnection::close);
  }

  int getHostId() {
    return hostId;
  }

  SimulatedProcess getProcess() {
    return process;
  }

  List<SimulatedConnection> getConnections() {
    return List.copyOf(connections);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  /** Returns the local end for a connection that {@code initiator} opens, or null if nothing listens. */
  @Nullable
  SimulatedConnection accept(SimulatedConnection initiator, int initiatorHostId, long connectionId) {
    if (acceptor == null) {
      return null;
    }
    SimulatedConnection connection = new SimulatedConnection(network, this, network.getRandom().drawElement(eventLoops),
        initiatorHostId, connectionId);
    connections.add(connection);
    connection.startAccepting(initiator, acceptor);
    return connection;
  }

  /** Returns the newest accepted connection that began with {@code hello}. */
  Optional<SimulatedConnection> findPeerConnection(PeerMessage.Hello hello) {
    return connections.stream().filter(connection -> connection.hasReceived(hello)).reduce((older, newer) -> newer);
  }
}
