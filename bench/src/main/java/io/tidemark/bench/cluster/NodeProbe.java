package io.tidemark.bench.cluster;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Sends single requests to one given node, without the client library's retries and failover. */
final class NodeProbe implements AutoCloseable {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(2);
  /** A killed process closes its sockets only after the kernel has released its memory. */
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private final Network network = NettyNetwork.create("tidemark-probe", 1);

  /**
   * Throws if another process listens on one of the node's addresses. Its answers would be mistaken for the node's, or
   * the node would answer and then exit, because it opens its other listeners later.
   */
  static void requireFreePorts(NodeConfig config) throws IOException {
    for (Address address : config.listListenAddresses()) {
      requireFreePort("node " + config.nodeId(), address);
    }
  }

  static void requireFreePort(String processName, Address address) throws IOException {
    long deadlineNanos = System.nanoTime() + PORT_RELEASE_TIMEOUT.toNanos();
    while (true) {
      try (var socket = new ServerSocket()) {
        socket.setReuseAddress(true);
        socket.bind(new InetSocketAddress(address.host(), address.port()));
        return;
      } catch (BindException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(processName + " cannot listen on " + address + ": " + e.getMessage()
              + "; stop the process that uses the port, or create the cluster with another --base-port", e);
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  /** Returns why the request failed, or nothing if it succeeded. */
  Optional<String> sendRequest(Address address, Credentials credentials, NodeRequest request) {
    var problem = new CompletableFuture<Optional<String>>();
    EventLoop loop = network.getEventLoops().getFirst();
    Connection connection = network.withCredentials(credentials).connect(address, loop, new ConnectionListener() {
      @Override
      public void onMessage(Connection source, long requestId, Message message, ByteBuf payload) {
        problem.complete(message instanceof Failure failure ? Optional.of(failure.message()) : Optional.empty());
      }

      @Override
      public void onClosed(Connection source, String reason) {
        problem.complete(Optional.of(reason));
      }
    });
    try {
      connection.send(1, request);
      return problem.completeOnTimeout(Optional.of("it does not answer"), RESPONSE_TIMEOUT.toMillis(),
          TimeUnit.MILLISECONDS).join();
    } finally {
      connection.close();
    }
  }

  @Override
  public void close() {
    network.close();
  }
}
