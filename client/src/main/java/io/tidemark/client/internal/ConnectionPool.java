package io.tidemark.client.internal;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.Address;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's connections, opened on first use and closed when idle, and its memory of nodes that failed recently. */
final class ConnectionPool {
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(10);
  /** A client of a large cluster thereby keeps connections only to the nodes that it works with. */
  private static final long IDLE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Network network;
  private final EventLoop loop;
  private final ClusterPin cluster;
  private final List<Address> bootstrap;
  private final Map<Address, NodeConnection> requestConnections = new LinkedHashMap<>();
  /** Separate, so that an acknowledgement never waits behind megabytes of records or snapshot chunks. */
  private final Map<Address, NodeConnection> bulkConnections = new LinkedHashMap<>();
  private final Map<Address, Long> failureNanos = new HashMap<>();
  private final Timer idleCheck;
  private final AppendPacer appendPacer;
  /** By node, why it refused the last handshake. */
  private final Map<Address, Failure> refusals = new HashMap<>();
  private final Set<Address> otherClusterAddresses = new HashSet<>();
  private @Nullable BootstrapCheck bootstrapCheck;
  private long frameCount;

  ConnectionPool(Network network, EventLoop loop, ClusterPin cluster, List<Address> bootstrap) {
    this.bootstrap = List.copyOf(bootstrap);
    this.cluster = cluster;
    this.network = network;
    this.loop = loop;
    idleCheck = new Timer(loop, this::closeIdleConnections);
    appendPacer = new AppendPacer(loop);
  }

  AppendPacer getAppendPacer() {
    return appendPacer;
  }

  /** Returns the cluster's UUID, or the bootstrap addresses if its nodes state none. */
  String identifyCluster() {
    return cluster.getUuid().isEmpty() ? bootstrap.stream().map(Address::toString).sorted().toList().toString()
        : cluster.getUuid();
  }

  /** Sends a request and takes over one reference to each buffer. The handler is called in a later task. */
  Exchange send(Address address, Message request, List<ByteBuf> payload, ResponseHandler handler) {
    return send(address, 0, request, payload, handler);
  }

  /** Like the other {@code send}, but fails if the node at the address is not {@code nodeId}, unless that is 0. */
  Exchange send(Address address, int nodeId, Message request, List<ByteBuf> payload, ResponseHandler handler) {
    boolean isBulk = Exchange.opensStream(request) || request instanceof SnapshotRequest.WriteSnapshotChunk
        || request instanceof SnapshotRequest.ReadSnapshotChunk;
    return startExchange(isBulk ? bulkConnections : requestConnections, address, nodeId, request, payload, handler);
  }

  /** Sends a subscription that will receive no records, so that its answer waits behind none. */
  Exchange sendWithoutCredit(Address address, LogRequest.Subscribe request, ResponseHandler handler) {
    return startExchange(requestConnections, address, 0, request, List.of(), handler);
  }

  /** Closes the connections for records that have no request, so that their senders drop what they have queued. */
  void closeAbandonedConnections() {
    bulkConnections.values().removeIf(NodeConnection::closeIfIdle);
  }

  private Exchange startExchange(Map<Address, NodeConnection> connections, Address address, int nodeId,
      Message request, List<ByteBuf> payload, ResponseHandler handler) {
    NodeConnection connection = connections.get(address);
    if (connection == null || connection.isClosed()) {
      refusals.remove(address);
      otherClusterAddresses.remove(address);
      connection = new NodeConnection(this, network, loop, address);
      connections.put(address, connection);
      idleCheck.scheduleIfIdle(IDLE_CHECK_INTERVAL_NANOS);
    }
    return connection.startExchange(nodeId, request, payload, handler);
  }

  /** Completes with the reason why the node that has accepted a connection must get no request, if there is one. */
  CompletableFuture<Optional<String>> checkNode(Address address, Handshake.Accepted accepted) {
    if (cluster.hasOtherUuid(accepted)) {
      otherClusterAddresses.add(address);
    }
    // Under TLS, the authority has vouched for the node.
    if (cluster.isPinned() || network.getCredentials().tls().isPresent()) {
      return CompletableFuture.completedFuture(cluster.checkNode(accepted));
    }
    if (bootstrapCheck == null || bootstrapCheck.getResult().getNow(Optional.of(accepted)).isEmpty()) {
      bootstrapCheck = new BootstrapCheck(network, loop, accepted, bootstrap.stream()
          .filter(other -> !other.equals(address)).sorted(Comparator.comparing(this::isSuspected)).toList());
    }
    return bootstrapCheck.getResult().thenApply(confirmed -> confirmed.isEmpty()
        ? Optional.of("the bootstrap addresses belong to different clusters; correct them")
        : cluster.checkNode(confirmed.get()).or(() -> cluster.checkNode(accepted)));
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

  /** Returns whether the node has acknowledged an append to any log in the last {@code durationNanos}. */
  boolean hasAcknowledgedAppendWithin(Address address, long durationNanos) {
    NodeConnection connection = requestConnections.get(address);
    return connection != null && connection.hasAcknowledgedAppendWithin(durationNanos);
  }

  /** Suspects the node if its request connection has delivered nothing in the last {@code durationNanos}. */
  void suspectIfSilent(Address address, long durationNanos) {
    NodeConnection connection = requestConnections.get(address);
    if (connection != null && connection.isSilentFor(durationNanos)) {
      recordFailure(address);
    }
  }

  void recordFrame(Address address) {
    frameCount++;
    if (!failureNanos.isEmpty()) {
      failureNanos.remove(address);
    }
  }

  /** Returns why the node refused the newest connection, if that is the reason for {@code failure}. */
  @Nullable
  Failure findRefusal(Address address, Failure failure) {
    return failure.code() == ErrorCode.UNREACHABLE ? refusals.get(address) : null;
  }

  /** Returns the failure for a reader, if {@code failure} arose because the node has another cluster's UUID. */
  @Nullable
  Failure findOtherCluster(Address address, Failure failure) {
    return failure.code() == ErrorCode.UNREACHABLE && otherClusterAddresses.contains(address)
        ? Failure.of(ErrorCode.HISTORY_DIVERGED, "the node at " + address + " has another cluster UUID: the cluster was"
            + " formatted again, or restored from before its upgrade; create the client again")
        : null;
  }

  void recordRefusal(Address address, Failure failure) {
    refusals.put(address, Failure.of(failure.code(), "node at " + address + ": " + failure.message())
        .withUnconfirmedVersion(failure.unconfirmedVersion()));
  }

  void recordFailure(Address address) {
    failureNanos.put(address, loop.getNanoTime());
  }

  private void closeIdleConnections() {
    requestConnections.values().removeIf(NodeConnection::closeIfUnused);
    bulkConnections.values().removeIf(NodeConnection::closeIfUnused);
    if (!requestConnections.isEmpty() || !bulkConnections.isEmpty()) {
      idleCheck.scheduleIfIdle(IDLE_CHECK_INTERVAL_NANOS);
    }
  }

  void close() {
    idleCheck.cancel();
    if (bootstrapCheck != null) {
      bootstrapCheck.cancel();
    }
    Stream.concat(requestConnections.values().stream(), bulkConnections.values().stream()).toList()
        .forEach(connection -> connection.close("the client was closed"));
  }
}
