package io.tidemark.client.internal;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Units;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** What the operations of one client share. Confined to the event loop, except where a method says otherwise. */
final class ClientContext {
  private static final int MAX_CONTACT_COUNT = 32;
  /** A node locates this log without a barrier, so no such answer is confirmed. */
  static final long METADATA_LOG_ID = 0;

  final EventLoop loop;
  final ByteBufAllocator allocator;
  final ClientOptions options;
  final RandomGenerator random;
  final ConnectionPool connections;
  final LeaderDiscovery leaderDiscovery;
  final ProxyLocator proxies;
  final SharedBlocks sharedBlocks;
  final boolean usesTls;
  final AppendPacer appendPacer;

  /** The nodes to ask about the cluster. The last one that answered is first, so a client reads its own writes. */
  private final List<Address> contacts;
  private final Set<Address> bootstrap;
  private final Function<NodeInfo, Address> getDialAddress;
  private final RouteTable routes = new RouteTable();
  private final Set<Operation> operations = new LinkedHashSet<>();
  private volatile boolean closed;

  ClientContext(Network network, EventLoop loop, List<Address> bootstrap, ClientOptions options,
      RandomGenerator random, Function<NodeInfo, Address> getDialAddress, ClusterPin cluster,
      SharedBlocks sharedBlocks) {
    this.sharedBlocks = sharedBlocks;
    usesTls = network.getCredentials().tls().isPresent();
    this.getDialAddress = getDialAddress;
    this.loop = loop;
    this.options = options;
    this.random = random;
    allocator = network.getAllocator();

    this.bootstrap = Set.copyOf(bootstrap);
    contacts = copyShuffled(bootstrap);
    connections = new ConnectionPool(network, loop, cluster, contacts);
    leaderDiscovery = new LeaderDiscovery(loop, connections, routes.getRetainedRoutes());
    proxies = new ProxyLocator(this, loop);
    appendPacer = connections.getAppendPacer();
  }

  /** Starts an operation in a later task, or returns false if the client is closed. Callable from any thread. */
  boolean submit(Operation operation) {
    synchronized (operations) {
      if (!closed) {
        operations.add(operation);
        // Queued under the lock, so that the task precedes the one that close() queues.
        loop.execute(operation::start);
      }
      return !closed;
    }
  }

  void removeOperation(Operation operation) {
    synchronized (operations) {
      operations.remove(operation);
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Callable from any thread. */
  void close() {
    synchronized (operations) {
      if (!closed) {
        closed = true;
        loop.execute(this::abortOperations);
      }
    }
  }

  LogRoute getRoute(Response.LogLocation location) {
    for (NodeInfo replica : location.replicas()) {
      addContact(replica.address());
    }
    LogRoute route = routes.getOrCreateRoute(location.logId(), () -> new LogRoute(this, location));
    route.updateLocation(location);
    return route;
  }

  /** Takes over a location that a node has sent in answer to a route's own question. */
  void updateRoute(Response.LogLocation resolved) {
    var dialed = new Response.LogLocation(resolved.logId(), resolved.name(),
        resolved.replicas().stream().map(node -> node.withAddress(getDialAddress.apply(node))).toList(),
        resolved.leaderId(), resolved.readReplicaIds(), resolved.placementVersion(), 0, resolved.firstOffset());
    getRoute(dialed).replaceLocation(dialed, resolved.unconfirmedVersion() == 0 && resolved.logId() != METADATA_LOG_ID);
  }

  Address getDialAddress(NodeInfo node) {
    return getDialAddress.apply(node);
  }

  List<Address> rankContacts() {
    return contacts.stream().sorted(Comparator.comparing(connections::isSuspected)).toList();
  }

  void preferContact(Address address) {
    addContact(address);
    if (contacts.remove(address)) {
      contacts.add(0, address);
    }
  }

  long createToken() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  <T> List<T> copyShuffled(List<T> values) {
    List<T> copy = new ArrayList<>(values);
    for (int index = copy.size() - 1; index > 0; index--) {
      Collections.swap(copy, index, random.nextInt(index + 1));
    }
    return copy;
  }

  /**
   * Describes the timeout of work that had no effect.
   *
   * @param startFrameCount the value of {@link ConnectionPool#getFrameCount} when the work started
   * @param isOverloaded whether the latest answer was {@code OVERLOADED}
   */
  Failure createTimeoutFailure(String subject, Duration timeout, long startFrameCount, String lastProblem,
      boolean isOverloaded) {
    String detail =
        " within " + Units.formatDuration(timeout) + (lastProblem.isEmpty() ? "" : " (" + lastProblem + ")");
    if (isOverloaded && connections.getFrameCount() != startFrameCount) {
      return Failure.of(ErrorCode.OVERLOADED, subject + ": the node had no capacity" + detail + "; retry later");
    }
    return connections.getFrameCount() == startFrameCount
        ? Failure.of(ErrorCode.UNREACHABLE,
            subject + ": no node answered" + detail + "; check the addresses and that the nodes are running")
        : Failure.of(ErrorCode.NO_QUORUM,
            subject + ": no majority answered" + detail + "; check the replicas with 'tidemark log status'");
  }

  /** Returns the failure of work whose last answer was {@link Failure#waitsForArchive}. */
  static Failure createArchiveTimeoutFailure(String subject, Duration timeout, String lastProblem) {
    return Failure.of(ErrorCode.UNREACHABLE, subject + ": the archive did not answer within "
        + Units.formatDuration(timeout) + " (" + lastProblem + "); make its store available to the nodes")
        .toArchiveWait();
  }

  /** A learned contact that has failed makes room, so that a client outlives the nodes that it knew at first. */
  private void addContact(Address address) {
    if (contacts.contains(address)) {
      return;
    }
    if (contacts.size() >= MAX_CONTACT_COUNT) {
      contacts.stream().filter(contact -> connections.isSuspected(contact) && !bootstrap.contains(contact)).findFirst()
          .ifPresent(contacts::remove);
    }
    if (contacts.size() < MAX_CONTACT_COUNT) {
      contacts.add(address);
    }
  }

  /** Identifies the cluster also by its addresses, since a running copy of it has the same ids. */
  String identifyClusterCopy() {
    return connections.identifyCluster() + bootstrap.stream().map(Address::toString).sorted().toList();
  }

  /** Returns the bootstrap nodes and the learned ones in random order, those that have failed recently last. */
  List<Address> shuffleContacts() {
    return copyShuffled(contacts).stream().sorted(Comparator.comparing(connections::isSuspected)).toList();
  }

  private void abortOperations() {
    List<Operation> aborted;
    synchronized (operations) {
      aborted = List.copyOf(operations);
    }
    aborted.forEach(Operation::abort);
    routes.stopProbing();
    leaderDiscovery.close();
    connections.close();
    proxies.close();
  }
}
