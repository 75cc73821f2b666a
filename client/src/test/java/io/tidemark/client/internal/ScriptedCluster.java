package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Five nodes in virtual time, placed 2-2-1, of which node 1 leads at first. They answer pings and replica descriptions
 * by themselves, and queue every other request for the test to answer.
 */
final class ScriptedCluster implements Network {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final List<NodeInfo> NODES = IntStream.rangeClosed(1, 5)
      .mapToObj(id -> new NodeInfo(id, "rack-" + (id + 1) / 2, new Address("node", id))).toList();
  static final Response.LogLocation LOCATION = new Response.LogLocation(7, "orders", NODES, 1);

  final VirtualLoop loop = new VirtualLoop();

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final List<Link> links = new ArrayList<>();
  private final List<Request> requests = new ArrayList<>();
  private final Set<Integer> killedNodes = new HashSet<>();
  private final Set<Integer> pausedNodes = new HashSet<>();
  private final Set<Integer> refusingNodes = new HashSet<>();
  private final Map<Integer, Handshake.Accepted> handshakes = new HashMap<>();
  private final List<AsyncClient> clients = new ArrayList<>();
  private int leaderId = 1;
  private long term = 1;
  private int frameCount;

  record Request(Link link, long requestId, Message message, byte[] payload) {
    int getNodeId() {
      return link.nodeId;
    }

    void answer(Response response) {
      answer(response, new byte[0]);
    }

    void answer(Response response, byte[] responsePayload) {
      link.deliver(requestId, response, responsePayload);
      link.getEventLoop().advanceMillis(0);
    }

    void refuse(ErrorCode code) {
      answer(Failure.of(code, "scripted " + code));
    }
  }

  AsyncClient connectClient(ClientOptions options) {
    return connectClient(options, NODES.stream().map(NodeInfo::address).toList(), new SharedBlocks());
  }

  AsyncClient connectClient(ClientOptions options, List<Address> bootstrap, SharedBlocks sharedBlocks) {
    clients.add(new AsyncClient(this, loop, bootstrap, options, new SplittableRandom(clients.size()), sharedBlocks));
    return clients.get(clients.size() - 1);
  }

  /** With {@code nodeId} 0 the log has no leader. */
  void electLeader(int nodeId) {
    leaderId = nodeId;
    term++;
  }

  void killNode(int nodeId) {
    killedNodes.add(nodeId);
    links.stream().filter(link -> link.nodeId == nodeId).forEach(Link::close);
  }

  void restartNode(int nodeId) {
    killNode(nodeId);
    killedNodes.remove(nodeId);
  }

  /** Makes these nodes, and no others, refuse the handshake of new connections. */
  void setRefusingNodes(Integer... nodeIds) {
    refusingNodes.clear();
    refusingNodes.addAll(List.of(nodeIds));
  }

  /** Sets who answers new connections to the address of a node. */
  void setHandshake(int nodeId, Handshake.Accepted accepted) {
    handshakes.put(nodeId, accepted);
  }

  void pauseNode(int nodeId) {
    pausedNodes.add(nodeId);
  }

  int getFrameCount() {
    return frameCount;
  }

  /** Advances time, and returns the requests that arrived since the last call. */
  List<Request> takeRequests(long millis) {
    loop.advanceMillis(millis);
    List<Request> taken = List.copyOf(requests);
    requests.clear();
    return taken;
  }

  /** Leaves out the lookups with which a client that is waiting checks whether the replicas have moved. */
  List<Request> takeLogRequests(long millis) {
    return takeRequests(millis).stream().filter(request -> request.message() instanceof LogRequest).toList();
  }

  Request takeRequest(long millis) {
    List<Request> taken = takeRequests(millis);
    assertThat(taken).hasSize(1);
    return taken.get(0);
  }

  static TidemarkException getFailure(CompletableFuture<?> future) {
    assertThat(future).isCompletedExceptionally();
    Throwable error = future.handle((unused, thrown) -> thrown).join();
    return (TidemarkException) (error instanceof CompletionException ? error.getCause() : error);
  }

  @Override
  public List<EventLoop> getEventLoops() {
    return List.of(loop);
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  @Override
  public Connection connect(Address address, EventLoop eventLoop, ConnectionListener listener) {
    Link link = new Link(address.port(), listener);
    links.add(link);
    if (refusingNodes.contains(link.nodeId)) {
      link.deliver(0, Failure.of(ErrorCode.UNAUTHENTICATED, "the certificate has expired"), new byte[0]);
    } else if (handshakes.containsKey(link.nodeId) && !killedNodes.contains(link.nodeId)) {
      loop.execute(() -> listener.onAccepted(link, handshakes.get(link.nodeId)));
    } else {
      loop.execute(killedNodes.contains(link.nodeId) ? link::close : () -> listener.onConnected(link));
    }
    return link;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionListener> acceptor) {
    throw new UnsupportedOperationException("a client never listens");
  }

  /** Closes the clients, and checks that they leave no buffer, timer or connection behind. */
  @Override
  public void close() {
    clients.forEach(AsyncClient::close);
    loop.advanceMillis(1000);
    assertThat(allocator.metric().usedHeapMemory() + allocator.metric().usedDirectMemory()).isZero();
    assertThat(loop.getTaskCount()).isZero();
    assertThat(links).allMatch(link -> link.closed);
  }

  final class Link implements Connection {
    private final int nodeId;
    private final ConnectionListener listener;
    private boolean closed;

    Link(int nodeId, ConnectionListener listener) {
      this.nodeId = nodeId;
      this.listener = listener;
    }

    @Override
    public VirtualLoop getEventLoop() {
      return loop;
    }

    @Override
    public void send(long requestId, Message message, List<ByteBuf> payload) {
      byte[] bytes = payload.isEmpty() ? new byte[0] : ByteBufUtil.getBytes(payload.get(0));
      payload.forEach(ByteBuf::release);
      frameCount++;
      if (closed || pausedNodes.contains(nodeId)) {
        return;
      }
      if (message instanceof NodeRequest.Ping) {
        deliver(requestId, Response.DONE, bytes);
      } else if (message instanceof NodeRequest.DescribeCluster describe && describe.proxySearch().isPresent()) {
        deliver(requestId, new ReadResponse.ProxyList("", "", List.of(), List.of()), bytes);
      } else if (message instanceof ReplicaRequest.DescribeReplica) {
        deliver(requestId, new StatusResponse.ReplicaReport(
            new ReplicaStatus(nodeId, 1, ReplicaStatus.State.ACTIVE, term, leaderId, 10, 10, 10, 0, 0, 0, "",
                MembershipStatus.of(Membership.createInitial(List.of(1, 2, 3))))),
            bytes);
      } else {
        requests.add(new Request(this, requestId, message, bytes));
      }
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReading(boolean reading) {
      throw new UnsupportedOperationException("a client limits its input with credit");
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        loop.execute(() -> listener.onClosed(this, "connection closed"));
      }
    }

    private void deliver(long requestId, Response response, byte[] payload) {
      loop.execute(() -> {
        if (!closed) {
          listener.onMessage(this, requestId, response, Unpooled.wrappedBuffer(payload));
        }
      });
    }
  }
}
