package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.retention.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.server.config.NodeConfig;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The usable disk space of each node, as last reported. */
final class NodeCapacities {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final NodeConfig config;
  private final AsyncClient client;
  private final Map<Integer, Long> reportedBytesByNodeId = new TreeMap<>();
  private long nextRefreshNanos;

  NodeCapacities(NodeConfig config, AsyncClient client) {
    this.config = config;
    this.client = client;
    nextRefreshNanos = client.getEventLoop().getNanoTime();
  }

  /** Asks the nodes if the reports are old. It waits for the answers only the first time. */
  CompletableFuture<Void> refreshCapacities() {
    long now = client.getEventLoop().getNanoTime();
    boolean isFirst = reportedBytesByNodeId.isEmpty();
    if (!isFirst && now - nextRefreshNanos < 0) {
      return CompletableFuture.completedFuture(null);
    }
    nextRefreshNanos = now + REFRESH_INTERVAL_NANOS;
    CompletableFuture<Void> answers = CompletableFuture
        .allOf(config.nodes().stream().map(this::askNode).toArray(CompletableFuture[]::new));
    return isFirst ? answers : CompletableFuture.completedFuture(null);
  }

  /** Returns every node's usable bytes. A node that has never answered is taken to equal the smallest that has. */
  Map<Integer, Long> getUsableBytes() {
    long smallestBytes = reportedBytesByNodeId.values().stream().min(Comparator.naturalOrder()).orElseThrow(
        () -> TidemarkException.of(ErrorCode.NO_QUORUM, "no node has reported its capacity"));
    Map<Integer, Long> usableBytes = new TreeMap<>();
    config.nodes().forEach(node -> usableBytes.put(node.nodeId(),
        SpaceDivision.computeUsableBytes(reportedBytesByNodeId.getOrDefault(node.nodeId(), smallestBytes))));
    return usableBytes;
  }

  private CompletableFuture<Void> askNode(NodeInfo node) {
    NodeInfo dialed = node.withAddress(config.getDialAddress(node));
    return client.callNode(dialed, new NodeRequest.DescribeCluster(), TIMEOUT).thenAccept(response -> {
      if (response instanceof Response.ClusterDescription description
          && description.clusterId().equals(config.clusterId())) {
        reportedBytesByNodeId.put(node.nodeId(), description.capacityBytes());
      }
    });
  }
}
