package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.cluster.NodeDirectory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Tells the partitions that a restore of the catalog has discarded from those that only wait for their voters. Neither
 * is listed, so nobody can check its consumers or close its archive.
 */
record UnlistedPartitions(NodeDirectory nodeDirectory, AsyncClient client, Catalog catalog) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Fails with LOG_IN_USE if an unlisted partition of the log of {@code listed} may still elect a leader. */
  CompletableFuture<?> requireDiscarded(LogMetadata listed) {
    return ConcurrentCalls.callEach(IntStream.range(0, listed.descriptor().partitionCount())
        .filter(partition -> catalog.findById(listed.getFirstPartitionId() + partition).isEmpty()).boxed().toList(),
        partition -> requireDiscarded(listed, partition));
  }

  private CompletableFuture<List<Integer>> requireDiscarded(LogMetadata listed, int partition) {
    long logId = listed.getFirstPartitionId() + partition;
    List<NodeInfo> nodes = nodeDirectory.listDialedNodes(catalog.getNodes().stream()
        .filter(entry -> entry.state() != NodeState.REMOVED).map(NodeEntry::getNodeId).toList());
    return ConcurrentCalls.callEach(nodes, node -> describeReplica(node, logId))
        .thenApply(responses -> {
          List<Integer> nodeIds = IntStream.range(0, nodes.size()).filter(index -> mayHaveReplica(responses.get(index)))
              .mapToObj(index -> nodes.get(index).nodeId()).toList();
          if (nodeIds.size() > listed.descriptor().voters().size() / 2) {
            throw TidemarkException.of(ErrorCode.LOG_IN_USE, "partition '"
                + Partitions.formatName(Partitions.getLogName(listed.getName()), partition) + "' is not listed, but "
                + "may return with its consumers: the nodes " + nodeIds + " store it or do not answer. Start them and "
                + "retry. To give it up, stop those that store it and remove logs/" + logId + " from their data "
                + "directories, and decommission those that are gone");
          }
          return nodeIds;
        });
  }

  /** Asks twice, because a connection from before the node's restore loses the first request. */
  private CompletableFuture<Response> describeReplica(NodeInfo node, long logId) {
    var request = new ReplicaRequest.DescribeReplica(logId);
    return client.callNode(node, request, TIMEOUT).thenCompose(
        response -> response instanceof Failure failure && failure.code() == ErrorCode.OUTCOME_UNKNOWN
            ? client.callNode(node, request, TIMEOUT)
            : CompletableFuture.completedFuture(response));
  }

  /** Only a node without a replica gives one of these codes. */
  private static boolean mayHaveReplica(Response response) {
    return !(response instanceof Failure failure
        && (failure.code() == ErrorCode.UNKNOWN_LOG || failure.code() == ErrorCode.REPLICA_UNAVAILABLE));
  }
}
