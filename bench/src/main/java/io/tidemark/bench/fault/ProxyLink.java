package io.tidemark.bench.fault;

import io.tidemark.protocol.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A loopback TCP proxy for the connections that one node opens to another. A blocked direction behaves like a network
 * that drops packets: nothing arrives, not even the end of the stream, and the held bytes arrive after it is unblocked.
 */
final class ProxyLink implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProxyLink.class);
  private static final int BUFFER_BYTES = 256 << 10;
  /** The connections of a limited link alternate after this many bytes. */
  private static final int LIMITED_READ_BYTES = 8 << 10;

  private final ServerSocket listener;
  private final Supplier<Address> target;
  private final Gate forward;
  private final Gate backward;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();

  /** One direction of the traffic between two nodes. It is open while no partition blocks it. */
  static final class Gate {
    private int blockCount;
    /** 0 for no limit. */
    private long bytesPerSecond;
    private long idleAtNanos = System.nanoTime();

    synchronized void setRate(long newBytesPerSecond) {
      bytesPerSecond = newBytesPerSecond;
    }

    synchronized int getMaxReadBytes() {
      return bytesPerSecond == 0 ? BUFFER_BYTES : LIMITED_READ_BYTES;
    }

    /** Returns how long it takes to transmit the bytes of earlier calls and then {@code sizeBytes}. */
    synchronized Duration reserveTransmission(int sizeBytes) {
      if (bytesPerSecond == 0) {
        return Duration.ZERO;
      }
      long nowNanos = System.nanoTime();
      long delayNanos = Math.max(0, idleAtNanos - nowNanos) + TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
      idleAtNanos = nowNanos + delayNanos;
      return Duration.ofNanos(delayNanos);
    }

    synchronized void block() {
      blockCount++;
    }

    synchronized void unblock() {
      blockCount--;
      notifyAll();
    }

    synchronized void waitUntilOpen() throws InterruptedException {
      while (blockCount > 0) {
        wait();
      }
    }
  }

  ProxyLink(Supplier<Address> target, Gate forward, Gate backward) throws IOException {
    this.target = target;
    this.forward = forward;
    this.backward = backward;
    listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.startVirtualThread(() -> relayConnection(source));
      }
    } catch (IOException e) {
      LOGGER.debug("The proxy stopped accepting connections", e);
    }
  }

  private void relayConnection(Socket source) {
    Socket destination = new Socket();
    sockets.addAll(List.of(source, destination));
    try (source; destination) {
      forward.waitUntilOpen();
      Address address = target.get();
      destination.connect(new InetSocketAddress(address.host(), address.port()));
      Thread replies = Thread.startVirtualThread(() -> copyStream(destination, source, backward));
      copyStream(source, destination, forward);
      replies.join();
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("The proxy did not reach its target", e);
    } finally {
      List.of(source, destination).forEach(sockets::remove);
    }
  }

  /** Copies until {@code from} ends or a socket fails, and then closes {@code to}. */
  private static void copyStream(Socket from, Socket to, Gate gate) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (to) {
      try {
        to.setTcpNoDelay(true);
        for (int count; (count = from.getInputStream().read(buffer, 0, gate.getMaxReadBytes())) >= 0;) {
          Duration delay = gate.reserveTransmission(count);
          if (delay.isPositive()) {
            Thread.sleep(delay);
          }
          gate.waitUntilOpen();
          to.getOutputStream().write(buffer, 0, count);
        }
      } finally {
        gate.waitUntilOpen();
      }
    } catch (IOException | InterruptedException e) {
      LOGGER.debug("A proxied connection ended", e);
    }
  }
}
