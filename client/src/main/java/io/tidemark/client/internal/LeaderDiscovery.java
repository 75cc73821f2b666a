package io.tidemark.client.internal;

import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
/**
 * Treats a leader's failure as one event for all logs of a client. Once one log has a successor, a few nodes are asked
 * for those of all others, so that a log's next request is not sent to the failed node.
 */
final class LeaderDiscovery {
  /** The delay doubles with each round, because sleeping logs elect their successors later. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_ROUND_COUNT = 5;
  /** Keeps a request within the size limit of a message. */
  private static final int MAX_LOGS_PER_REQUEST = 4096;

  private final ConnectionPool connections;
  private final Map<Long, LogRoute> routes;
  private final Timer timer;
  private int roundCount;

  LeaderDiscovery(EventLoop loop, ConnectionPool connections, Map<Long, LogRoute> routes) {
    this.connections = connections;
    this.routes = routes;
    timer = new Timer(loop, this::sendRequests);
  }

  /** Records that one log has replaced a leader that does not answer. */
  void onLeaderReplaced() {
    roundCount = 0;
    timer.scheduleIfIdle(MIN_DELAY_NANOS);
  }

  void close() {
    timer.cancel();
  }

  private void sendRequests() {
    Map<NodeInfo, List<Long>> logIdsByNode = new LinkedHashMap<>();
    routes.forEach((logId, route) -> {
      if (route.isLeaderSuspected()) {
        route.streamPossibleSuccessors().filter(node -> !connections.isSuspected(node.address()))
            .max(Comparator.comparing(logIdsByNode::containsKey))
            .ifPresent(node -> logIdsByNode.computeIfAbsent(node, unused -> new ArrayList<>()).add(logId));
      }
    });
    logIdsByNode.forEach((node, logIds) -> connections.send(node.address(), node.nodeId(),
        new NodeRequest.ListLeaders(logIds.stream().limit(MAX_LOGS_PER_REQUEST).toList()), List.of(),
        (response, unused) -> handleResponse(response)));
    if (!logIdsByNode.isEmpty() && ++roundCount < MAX_ROUND_COUNT) {
      timer.scheduleIfIdle(MIN_DELAY_NANOS << roundCount);
    }
  }

  /** After a failure, each log finds its leader with its next request. */
  private void handleResponse(Response response) {
    if (response instanceof StatusResponse.LeaderList list) {
      list.leaders().forEach(
          known -> Optional.ofNullable(routes.get(known.logId())).ifPresent(route -> route.learnLeader(known)));
    }
  }
}
