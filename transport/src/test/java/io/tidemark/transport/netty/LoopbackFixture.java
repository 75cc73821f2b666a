package io.tidemark.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A network on loopback. Closing it checks that every listener saw a valid event sequence and no buffer leaked. */
final class LoopbackFixture implements AutoCloseable {
  record Endpoint(Connection connection, RecordingListener listener) {}

  final TrackingAllocator allocator = new TrackingAllocator();
  final NettyNetwork network;
  final BlockingQueue<Endpoint> acceptedEndpoints = new LinkedBlockingQueue<>();
  private final List<RecordingListener> listeners = new CopyOnWriteArrayList<>();

  LoopbackFixture(SocketProvider socketProvider) {
    network = new NettyNetwork("loopback-test", 2, socketProvider, allocator);
  }

  static ServerSocket openServerSocket() throws IOException {
    return new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
  }

  static Address getAddress(ServerSocket socket) {
    return new Address("127.0.0.1", socket.getLocalPort());
  }

  /** Blocks until {@code condition} holds; the test's timeout bounds the wait. */
  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(1);
    }
  }

  Address listen(Supplier<RecordingListener> listenerFactory) throws IOException {
    Address address;
    try (ServerSocket socket = openServerSocket()) {
      address = getAddress(socket);
    }
    network.listen(address, connection -> {
      RecordingListener listener = listenerFactory.get();
      listeners.add(listener);
      acceptedEndpoints.add(new Endpoint(connection, listener));
      return listener;
    });
    return address;
  }

  Address listen() throws IOException {
    return listen(RecordingListener::new);
  }

  Endpoint connect(Address address) {
    RecordingListener listener = new RecordingListener();
    listeners.add(listener);
    return new Endpoint(network.connect(address, getClientLoop(), listener), listener);
  }

  Socket connectSocket() throws IOException {
    Address address = listen();
    Socket socket = new Socket(address.host(), address.port());
    socket.setTcpNoDelay(true);
    return socket;
  }

  /** Returns a loop other than that of the first accepted connection. */
  EventLoop getClientLoop() {
    return network.getEventLoops().get(1);
  }

  ByteBuf allocatePayload(long requestId, int size) {
    return allocator.directBuffer(size).writeBytes(TestFrames.createPayload(requestId, size));
  }

  void sendFrame(Connection connection, long requestId, int payloadSize) {
    connection.send(requestId, TestFrames.PING, List.of(allocatePayload(requestId, payloadSize)));
  }

  @Override
  public void close() {
    network.close();
    assertThat(listeners).allSatisfy(listener -> {
      assertThat(listener.closeReason).isDone();
      assertThat(listener.violations).isEmpty();
    });
    assertThat(allocator.getAllocatedBytes()).as("leaked bytes").isZero();
  }
}
