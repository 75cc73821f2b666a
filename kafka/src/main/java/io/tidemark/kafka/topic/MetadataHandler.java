package io.tidemark.kafka.topic;

import io.tidemark.client.internal.ConcurrentCalls;
import io.tidemark.kafka.access.Caller;
import io.tidemark.kafka.access.Cluster;
import io.tidemark.kafka.access.Futures;
import io.tidemark.kafka.access.Isolation;
import io.tidemark.kafka.access.ProxyBrokers;
import io.tidemark.kafka.wire.KafkaError;
import io.tidemark.kafka.wire.Reply;
import io.tidemark.kafka.wire.Request;
import io.tidemark.kafka.wire.ResponseWriter;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.NodeInfo;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Answers Metadata. Topics are never created by being named. */
public record MetadataHandler(Cluster cluster, Caller caller, ProxyBrokers proxies) {
  /** Means that the authorized operations were not computed. */
  public static final int UNKNOWN_OPERATIONS = Integer.MIN_VALUE;
  /** Lets the response leave first. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  /** Stands for a leader that is withheld without an error, which would make kafkajs discard the whole response. */
  private static final int HIDDEN_LEADER_ID = -2;
  private static final int KAFKAJS_VERSION = 6;

  private record Candidate(int id, long laggingCount, long missingCount) {}

  private record ListedBroker(int id, Address address, String rack) {}

  /** {@code error} is that of the whole topic. */
  private record PartitionState(String name, int index, KafkaError error, List<Integer> replicaIds, int leaderId,
      Set<Integer> inSyncIds) {
    /** Clients expect a leader to be among the replicas, and in sync. */
    PartitionState withLeader(int brokerId) {
      return new PartitionState(name, index, error, replicaIds, brokerId, inSyncIds).withReplicas(List.of(brokerId));
    }

    /** The Java client also ignores a preferred read replica that is not among the replicas. */
    PartitionState withReplicas(List<Integer> brokerIds) {
      return new PartitionState(name, index, error,
          Stream.concat(replicaIds.stream(), brokerIds.stream()).distinct().toList(), leaderId,
          Stream.concat(inSyncIds.stream(), brokerIds.stream()).collect(Collectors.toSet()));
    }

    /** Hides the leader if another partition of the topic is probed. */
    PartitionState applyProbes(Map<String, Integer> probedIndexes) {
      return leaderId < 0 || probedIndexes.getOrDefault(name, index) == index ? this
          : new PartitionState(name, index, error, replicaIds, HIDDEN_LEADER_ID, inSyncIds);
    }

    boolean isLagging(int nodeId) {
      return replicaIds.contains(nodeId) && !inSyncIds.contains(nodeId);
    }
  }

  public CompletableFuture<Reply> handleMetadata(Request request) {
    List<String> names = request.readNullableArray(request::readString);
    Map<String, Integer> probedIndexes = caller.getPartitionProbes().takeProbes();
    CompletableFuture<List<PartitionState>> partitions = names == null || names.isEmpty() && request.getVersion() == 0
        ? describeAllTopics()
        : Futures.mapAll(names.stream().distinct().toList(),
            name -> caller.resolvePartitions(name).thenCompose(responses -> describeTopic(name, responses)))
            .thenApply(MetadataHandler::flattenTopics);
    // Tools that list all topics or none, and admin clients, would send a proxy the requests that it does not answer.
    CompletableFuture<List<ProxyBrokers.Broker>> listedProxies =
        names == null || names.isEmpty() || request.hasAdminClientId() ? CompletableFuture.completedFuture(List.of())
            : proxies.listBrokers();
    return partitions.thenApply(found -> caller.hasSingleBroker() ? assignSingleBroker(found, request) : found)
        .thenCompose(found -> cluster.checkIsolation(found.stream().anyMatch(partition -> partition.leaderId() >= 0))
            .thenCombine(listedProxies, (isolation, nearProxies) -> {
              List<NodeInfo> brokers = isolation.map(this::redirectClient)
                  .orElseGet(
                      () -> cluster.getBrokers().listBrokers(listKeptIds(found, names != null && !names.isEmpty())));
              List<ProxyBrokers.Broker> listed = isolation.isPresent() ? List.of() : nearProxies;
              return output -> writeMetadata(output, brokers, listed, found.stream()
                  .map(partition -> partition.withReplicas(listed.stream().map(ProxyBrokers.Broker::id).toList()))
                  .map(partition -> partition.applyProbes(probedIndexes)).toList());
            }));
  }

  /**
   * Returns the nodes to list even if they are down. kafkajs stops fetching for five minutes once its preferred replica
   * is missing from the brokers, so a client that names its topics gets all their replicas.
   */
  private static Set<Integer> listKeptIds(List<PartitionState> partitions, boolean areNamed) {
    return partitions.stream()
        .flatMap(partition -> areNamed ? partition.replicaIds().stream() : Stream.of(partition.leaderId()))
        .collect(Collectors.toSet());
  }

  /**
   * Returns the brokers that may know more than this node. Clients keep asking a connected broker while it is listed,
   * and librdkafka before 2.10 while it is connected. kcat exits if all brokers disconnect, so the connection closes
   * only if another node may be running.
   */
  private List<NodeInfo> redirectClient(Isolation.Probe probe) {
    List<NodeInfo> others = cluster.listBrokersBeyond(probe);
    if (others.isEmpty()) {
      return cluster.listBrokers();
    }
    if (probe.hasSilentReplica()) {
      caller.getChannel().schedule(CLOSE_DELAY_NANOS, caller.getChannel()::close);
    }
    return others;
  }

  private CompletableFuture<List<PartitionState>> describeAllTopics() {
    return caller.listLogs().thenCompose(response -> {
      if (response instanceof Response.LogList(List<Response.LogLocation> logs, _)) {
        return ConcurrentCalls.callEach(logs, log -> describePartition(Partitions.getLogName(log.name()),
            Partitions.findIndex(log.name()).orElse(0), log));
      }
      // The response has no error field, and an empty list would be a wrong answer.
      caller.getChannel().close();
      return CompletableFuture.completedFuture(List.of());
    });
  }

  private static List<PartitionState> flattenTopics(List<List<PartitionState>> lists) {
    return lists.stream().flatMap(List::stream).toList();
  }

  private CompletableFuture<List<PartitionState>> describeTopic(String name, List<Response> locations) {
    return ConcurrentCalls.callEach(IntStream.range(0, locations.size()).boxed().toList(),
        index -> describePartition(name, index, locations.get(index)));
  }

  /** A later partition that cannot be resolved is listed without a leader, so the count never changes. */
  private CompletableFuture<PartitionState> describePartition(String name, int index, Response resolved) {
    if (!(resolved instanceof Response.LogLocation location)) {
      KafkaError error = KafkaError.fromResponse(resolved, KafkaError.LEADER_NOT_AVAILABLE, KafkaError.INVALID_TOPIC);
      return CompletableFuture.completedFuture(
          new PartitionState(name, index, index == 0 ? error : KafkaError.NONE, List.of(), -1, Set.of()));
    }
    List<Integer> replicaIds = location.replicas().stream().map(NodeInfo::nodeId).toList();
    PartitionState leaderless = new PartitionState(name, index, KafkaError.NONE, replicaIds, -1, Set.of());
    return cluster.findLeader(location).thenCompose(leader -> leader.map(NodeInfo::nodeId)
        .map(leaderId -> cluster.findInSyncIds(location, leaderId)
            .thenApply(inSyncIds -> new PartitionState(name, index, KafkaError.NONE, replicaIds, leaderId, inSyncIds)))
        .orElseGet(
            () -> CompletableFuture.completedFuture(leaderless)));
  }

  /** Replaces all leaders by one broker; see {@link Caller#hasSingleBroker}. */
  private List<PartitionState> assignSingleBroker(List<PartitionState> partitions, Request request) {
    // Until format 3, another node might run a release that does not forward.
    int brokerId = cluster.getClusterFormat() < FormatVersion.V3 ? cluster.getConfig().nodeId()
        : selectSingleBroker(partitions, request.getClientId());
    // kafkajs discards a response in which any partition lacks a leader. Other clients avoid that partition.
    boolean namesAll = request.getVersion() == KAFKAJS_VERSION
        && partitions.stream().anyMatch(partition -> partition.leaderId() >= 0);
    return partitions.stream()
        .map(partition -> partition.leaderId() < 0 && !namesAll ? partition : partition.withLeader(brokerId)).toList();
  }

  /**
   * A lagging replica may fail fetches, or be cut off from its leader, so the broker with the fewest of those is
   * chosen. A leader saves a hop, and so does each replica. A hash spreads the clients over the equal brokers. It
   * omits this node's id, since a client asks any node, and must not be moved without need.
   */
  private int selectSingleBroker(List<PartitionState> partitions, String clientId) {
    String firstTopic = partitions.stream().map(PartitionState::name).min(Comparator.naturalOrder()).orElse("");
    Set<Integer> leaderIds = partitions.stream().map(PartitionState::leaderId).collect(Collectors.toSet());
    return partitions.stream().flatMap(partition -> partition.inSyncIds().stream()).distinct()
        .filter(id -> cluster.getBrokers().findBroker(id).isPresent())
        .map(id -> new Candidate(id, partitions.stream().filter(partition -> partition.isLagging(id)).count(),
            partitions.stream().filter(partition -> !partition.replicaIds().contains(id)).count()))
        .min(Comparator.comparingLong(Candidate::laggingCount)
            .thenComparing(candidate -> !leaderIds.contains(candidate.id()))
            .thenComparingLong(Candidate::missingCount)
            .thenComparingLong(
                candidate -> caller.computeClientHash(clientId + "/" + firstTopic + "/" + candidate.id())))
        .map(Candidate::id).orElse(-1);
  }

  private void writeMetadata(ResponseWriter output, List<NodeInfo> nodes, List<ProxyBrokers.Broker> listedProxies,
      List<PartitionState> partitions) {
    List<ListedBroker> brokers = Stream.concat(
        nodes.stream().map(node -> new ListedBroker(node.nodeId(), node.kafkaAddress().orElseThrow(), node.rack())),
        listedProxies.stream().map(proxy -> new ListedBroker(proxy.id(), proxy.address(), proxy.rack()))).toList();
    output.writeThrottleTime(3).writeArray(brokers, broker -> output.writeInt(broker.id())
        .writeString(broker.address().host()).writeInt(broker.address().port()).writeStringSince(1, broker.rack()));
    output.writeStringSince(2, cluster.getConfig().clusterId());
    output.writeIntSince(1, cluster.getConfig().nodeId()); // The controller: any node creates topics.
    output.writeArray(
        partitions.stream()
            .collect(Collectors.groupingBy(PartitionState::name, LinkedHashMap::new, Collectors.toList())).values(),
        group -> writeTopic(output, group)).writeIntSince(8, UNKNOWN_OPERATIONS);
  }

  private void writeTopic(ResponseWriter output, List<PartitionState> partitions) {
    KafkaError error = partitions.getFirst().error();
    output.writeError(error).writeString(partitions.getFirst().name());
    if (output.hasVersion(1)) {
      output.writeByte(0); // Not internal.
    }
    output.writeArray(error == KafkaError.NONE ? partitions : List.<PartitionState>of(),
        partition -> writePartition(output, partition));
    output.writeIntSince(8, UNKNOWN_OPERATIONS);
  }

  private void writePartition(ResponseWriter output, PartitionState partition) {
    List<Integer> offlineIds =
        partition.replicaIds().stream().filter(id -> id != partition.leaderId() && cluster.getBrokers().isDown(id))
            .toList();
    List<Integer> inSyncIds =
        partition.replicaIds().stream().filter(id -> partition.inSyncIds().contains(id) && !offlineIds.contains(id))
            .toList();

    output.writeError(partition.leaderId() == -1 ? KafkaError.LEADER_NOT_AVAILABLE : KafkaError.NONE)
        .writeInt(partition.index())
        .writeInt(Math.max(partition.leaderId(), -1))
        .writeIntSince(7, -1) // Leader epoch.
        .writeArray(partition.replicaIds(), output::writeInt)
        .writeArray(inSyncIds, output::writeInt); // In sync.
    if (output.hasVersion(5)) {
      output.writeArray(offlineIds, output::writeInt); // Offline.
    }
  }
}
