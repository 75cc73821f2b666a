package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.MembershipStatus;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.cluster.NodeDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Tells the partitions that a restore of the catalog has discarded from those that only wait for their voters. Neither
 * is listed, so nobody can check its consumers or close its archive.
 */
record UnlistedPartitions(NodeDirectory nodeDirectory, AsyncClient client, Catalog catalog) {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /**
   * What the catalog's nodes have answered about one partition.
   *
   * @param catalogNodeIds all nodes of the catalog, including the removed ones
   * @param possibleNodeIds the nodes that store it or do not answer
   * @param voterSets the voters of each membership that its replicas have reported
   */
  private record Survey(long logId, Set<Integer> catalogNodeIds, Set<Integer> possibleNodeIds,
      List<List<Integer>> voterSets) {
    /** A voter that the catalog lacks may have joined the cluster after the backup. */
    SortedSet<Integer> listPossibleHosts() {
      return Stream.concat(possibleNodeIds.stream(),
          voterSets.stream().flatMap(List::stream).filter(nodeId -> !catalogNodeIds.contains(nodeId)))
          .collect(Collectors.toCollection(TreeSet::new));
    }

    /** Without a reported membership, any silent node may have one with voters that the catalog lacks. */
    boolean mayElectLeader() {
      Set<Integer> hostIds = listPossibleHosts();
      // A reported membership may be outdated, so every possible host counts as a voter.
      return hostIds.size() > voterSets.stream().mapToInt(List::size).min().orElse(0) / 2;
    }
  }

  /** Fails with LOG_IN_USE if an unlisted partition of the log of {@code listed} may still elect a leader. */
  CompletableFuture<?> requireDiscarded(LogMetadata listed) {
    return surveyPartitions(listed).thenAccept(surveys -> surveys.stream().filter(Survey::mayElectLeader).findFirst()
        .ifPresent(survey -> {
          int partition = (int) (survey.logId() - listed.getFirstPartitionId());
          throw TidemarkException.of(ErrorCode.LOG_IN_USE, "partition '"
              + Partitions.formatName(Partitions.getLogName(listed.getName()), partition) + "' is not listed, but may "
              + "return with its consumers: the nodes " + survey.listPossibleHosts() + " store it or do not answer. "
              + "Start them and retry. To give it up, stop those that store it and remove logs/" + survey.logId()
              + " from their data directories, and decommission those that are gone");
        }));
  }

  /**
   * Returns the ids of the unlisted partitions that no replica shows to be without a majority. One that no listed node
   * stores may be intact on nodes that joined after the backup and are down.
   */
  CompletableFuture<List<Long>> listUnverifiedIds(LogMetadata listed) {
    return surveyPartitions(listed).thenApply(surveys -> surveys.stream()
        .filter(survey -> survey.voterSets().isEmpty() || survey.mayElectLeader()).map(Survey::logId).toList());
  }

  private CompletableFuture<List<Survey>> surveyPartitions(LogMetadata listed) {
    long firstId = listed.getFirstPartitionId();
    return ConcurrentCalls.callEach(LongStream.range(firstId, firstId + listed.descriptor().partitionCount())
        .filter(logId -> catalog.findById(logId).isEmpty() && !catalog.isDeleted(logId)).boxed().toList(),
        this::surveyPartition);
  }

  private CompletableFuture<Survey> surveyPartition(long logId) {
    Set<Integer> catalogNodeIds = catalog.getNodes().stream().map(NodeEntry::getNodeId).collect(Collectors.toSet());
    List<NodeInfo> nodes = nodeDirectory.listDialedNodes(catalog.getNodes().stream()
        .filter(entry -> entry.state() != NodeState.REMOVED).map(NodeEntry::getNodeId).toList());
    return ConcurrentCalls.callEach(nodes, node -> describeReplica(node, logId))
        .thenApply(responses -> new Survey(logId, catalogNodeIds,
            IntStream.range(0, nodes.size()).filter(index -> mayHaveReplica(responses.get(index)))
                .mapToObj(index -> nodes.get(index).nodeId()).collect(Collectors.toSet()),
            responses.stream().flatMap(UnlistedPartitions::listVoterSets).toList()));
  }

  private static Stream<List<Integer>> listVoterSets(Response response) {
    if (!(response instanceof StatusResponse.ReplicaReport report)) {
      return Stream.empty();
    }
    MembershipStatus status = report.status().membership();
    return Stream.concat(Stream.of(status.membership()), status.uncommitted().stream())
        .flatMap(membership -> Stream.of(membership.voters(), membership.targetVoters()));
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
