package io.tidemark.server.proxy;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ProxyInfo;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a proxy known to every node, a few nodes at a time, and learns its cluster and its peers from the answers. */
final class Announcer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Announcer.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final int NODES_PER_INTERVAL = 8;
  /** The number of a node's announcements in a row that may be lost before it forgets the proxy. */
  private static final int LIFETIME_ROUND_COUNT = 5;
  private static final int INTERVALS_PER_NODE_LOOKUP = 20;

  private final AsyncClient client;
  private List<NodeInfo> nodes = List.of();
  private volatile ReadResponse.@Nullable ProxyList latestAnswer;
  private long intervalCount;
  private int nextNodeIndex;
  private boolean lookupPending;
  private String lastProblem = "";
  private boolean closed;

  Announcer(AsyncClient client) {
    this.client = client;
  }

  /** Announces the result of {@code describeProxy} now and after each interval, until {@link #close}. */
  void announceRepeatedly(Supplier<ProxyInfo> describeProxy) {
    if (closed) {
      return;
    }
    if (!lookupPending && (nodes.isEmpty() || ++intervalCount % INTERVALS_PER_NODE_LOOKUP == 0)) {
      lookUpNodes(describeProxy);
    }
    sendAnnouncements(describeProxy.get());
    client.getEventLoop().schedule(INTERVAL.toNanos(), () -> announceRepeatedly(describeProxy));
  }

  /** Returns the other proxies that follow any of the same logs. */
  List<ProxyInfo> getPeers() {
    ReadResponse.ProxyList answer = latestAnswer;
    return answer == null ? List.of() : answer.proxies();
  }

  /** Returns whether a node has said which cluster this is. Callable from any thread. */
  boolean knowsCluster() {
    return latestAnswer != null;
  }

  /** Returns the answer to a reader's handshake, once {@link #knowsCluster}. Callable from any thread. */
  Handshake.Accepted acceptHandshake(int version) {
    ReadResponse.ProxyList answer = Objects.requireNonNull(latestAnswer);
    return new Handshake.Accepted(version, answer.clusterId(), answer.clusterUuid(), 0);
  }

  void close() {
    closed = true;
  }

  private void sendAnnouncements(ProxyInfo proxy) {
    var announcement = new ProxyRequest.AnnounceProxy(proxy,
        (int) INTERVAL.toMillis() * Math.ceilDiv(nodes.size(), NODES_PER_INTERVAL) * LIFETIME_ROUND_COUNT);
    for (int count = Math.min(nodes.size(), NODES_PER_INTERVAL); count > 0; count--) {
      nextNodeIndex = (nextNodeIndex + 1) % nodes.size();
      client.callNode(nodes.get(nextNodeIndex), announcement, REQUEST_TIMEOUT).thenAccept(response -> {
        if (response instanceof ReadResponse.ProxyList list) {
          latestAnswer = list;
        }
      });
    }
  }

  private void lookUpNodes(Supplier<ProxyInfo> describeProxy) {
    lookupPending = true;
    var search = new NodeRequest.DescribeCluster(Optional.of(new NodeRequest.ProxySearch(true, "")));
    client.callAnyNode(search, REQUEST_TIMEOUT).thenCompose(response -> {
      if (!(response instanceof ReadResponse.ProxyList)) {
        throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION,
            "the cluster is still starting, or not every node runs release 0.3.0 or later");
      }
      return client.callAnyNode(new NodeRequest.DescribeCluster(), REQUEST_TIMEOUT);
    }).whenComplete((response, error) -> {
      lookupPending = false;
      String problem = error == null ? "" : Failures.unwrapFailure(error).message();
      if (response instanceof Response.ClusterDescription cluster) {
        nodes = cluster.nodes();
        sendAnnouncements(describeProxy.get());
      } else if (!closed && !problem.equals(lastProblem)) {
        LOGGER.warn("the read proxy cannot announce itself, and retries: {}", problem);
      }
      lastProblem = problem;
    });
  }
}
