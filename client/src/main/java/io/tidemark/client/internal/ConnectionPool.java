package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A client's connections, opened on first use, and its memory of nodes that failed recently. */
final class ConnectionPool {
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Network network;
  private final EventLoop loop;
  private final Map<Address, NodeConnection> requestConnections = new LinkedHashMap<>();
  /** Separate, so that an acknowledgement never waits behind megabytes of records or snapshot chunks. */
  private final Map<Address, NodeConnection> bulkConnections = new LinkedHashMap<>();
  private final Map<Address, Long> failureNanos = new HashMap<>();
  private long frameCount;

  ConnectionPool(Network network, EventLoop loop) {
    this.network = network;
    this.loop = loop;
  }

  /** Sends a request and takes over one reference to each buffer. The handler is called in a later task. */
  Exchange send(Address address, Message request, List<ByteBuf> payload, ResponseHandler handler) {
    boolean isBulk = request instanceof LogRequest.Subscribe || request instanceof LogRequest.WriteSnapshotChunk
        || request instanceof LogRequest.ReadSnapshotChunk;
    Map<Address, NodeConnection> connections = isBulk ? bulkConnections : requestConnections;
    NodeConnection connection = connections.get(address);
    if (connection == null || connection.isClosed()) {
      connection = new NodeConnection(this, network, loop, address);
      connections.put(address, connection);
    }
    return connection.startExchange(request, payload, handler);
  }

  /** Returns the number of frames received from all nodes. */
  long getFrameCount() {
    return frameCount;
  }

  /** Returns whether the node failed recently and has not answered since. */
  boolean isSuspected(Address address) {
    Long timeNanos = failureNanos.get(address);
    return timeNanos != null && loop.getNanoTime() - timeNanos < SUSPICION_NANOS;
  }

  void recordFrame(Address address) {
    frameCount++;
    if (!failureNanos.isEmpty()) {
      failureNanos.remove(address);
    }
  }

  void recordFailure(Address address) {
    failureNanos.put(address, loop.getNanoTime());
  }

  void close() {
    Stream.concat(requestConnections.values().stream(), bulkConnections.values().stream()).toList()
        .forEach(connection -> connection.close("the client was closed"));
  }
}
