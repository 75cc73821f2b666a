package io.tidemark.kafka.access;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.FetchRange;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.runtime.FetchRanges;
import io.tidemark.server.runtime.ForwardingPolicy;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The node's own access to the cluster, with the node's rights. Thread-safe; its futures give failures as values. */
public final class Cluster {
  public static final String METADATA_LOG_NAME = "tidemark.metadata";
  /** Below the request timeouts of clients, so that they get a retriable error and keep their connection. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);
  private static final Duration RANGES_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration ISOLATION_CHECK_INTERVAL = Duration.ofSeconds(1);

  private final NodeConfig config;
  private final Node node;
  private final AsyncClient client;
  private final SecureRandom random = new SecureRandom();
  private final Brokers brokers;
  private final InSyncReplicas inSyncReplicas;
  private final StallDetector stallDetector;
  private final Isolation isolation = new Isolation(this::scheduleIsolationCheck);
  private final AtomicBoolean isIsolationCheckScheduled = new AtomicBoolean();
  private final AtomicBoolean isResolvingMetadataLog = new AtomicBoolean();
  private volatile List<NodeInfo> metadataReplicas = List.of();

  public Cluster(NodeConfig config, Node node) {
    this.config = config;
    this.node = node;
    client = node.getClient();
    brokers = new Brokers(node.getNodeDirectory(), config.nodeId());
    inSyncReplicas = new InSyncReplicas(client, brokers);
    stallDetector = new StallDetector(client.getEventLoop().getNanoTime());
    stallDetector.start(client.getEventLoop());
  }

  public NodeConfig getConfig() {
    return config;
  }

  /** Returns the loop on which the futures of this object complete. */
  public EventLoop getEventLoop() {
    return client.getEventLoop();
  }

  public ByteBufAllocator getAllocator() {
    return client.getAllocator();
  }

  public FetchRanges getFetchRanges() {
    return node.getFetchRanges();
  }

  public NodeResources getResources() {
    return node.getResources();
  }

  public NodeSecurity getSecurity() {
    return node.getSecurity();
  }

  public int getNodeCount() {
    return node.getNodeDirectory().listNodes().size();
  }

  public Brokers getBrokers() {
    return brokers;
  }

  /** Returns the format that every node reads. A log has it before it applies its next command. */
  public int getClusterFormat() {
    return node.getNodeDirectory().getClusterFormat();
  }

  /** Returns the nodes that have a Kafka listener and are not down. */
  public List<NodeInfo> listBrokers() {
    return brokers.listBrokers(Set.of());
  }

  /** Returns the brokers that may know more than this isolated node. */
  public List<NodeInfo> listBrokersBeyond(Isolation.Probe probe) {
    return listBrokers().stream()
        .filter(broker -> broker.nodeId() != config.nodeId() && !probe.leaderlessIds().contains(broker.nodeId()))
        .toList();
  }

  /**
   * The leader of the metadata log coordinates all groups: every node can find it, and it fails over. If it has no
   * listener, another replica stands in. Two nodes may then briefly disagree, and the consumer epochs fence one.
   */
  public boolean isCoordinator() {
    int leaderId = getLocalLeaderId(LogDescriptor.METADATA_LOG_ID);
    if (leaderId == 0 || brokers.findBroker(leaderId).isPresent()) {
      return leaderId == config.nodeId();
    }
    if (!isResolvingMetadataLog.getAndSet(true)) {
      resolveMetadataLog().thenRun(() -> isResolvingMetadataLog.set(false));
    }
    return brokers.selectLeaderBroker(leaderId, metadataReplicas).filter(broker -> broker.nodeId() == config.nodeId())
        .isPresent();
  }

  /** Returns the term of the leader that the local replica of the metadata log knows, or 0. */
  public long getMetadataTerm() {
    return node.getReplica(LogDescriptor.METADATA_LOG_ID).map(LogReplica::getKnownLeader)
        .filter(leader -> leader.leaderId() != 0).map(StatusResponse.KnownLeader::term).orElse(0L);
  }

  public boolean holdsMetadataReplica() {
    return holdsReplica(LogDescriptor.METADATA_LOG_ID);
  }

  public boolean holdsReplica(long logId) {
    return node.getReplica(logId).isPresent();
  }

  public CompletableFuture<Optional<NodeInfo>> findCoordinator() {
    return resolveMetadataLog().thenCompose(response -> response instanceof Response.LogLocation location
        ? findLeader(location)
        : CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Returns the broker of the leader that the local replica knows, or else of the first that another one names. */
  public CompletableFuture<Optional<NodeInfo>> findLeader(Response.LogLocation location) {
    int leaderId = getLocalLeaderId(location.logId());
    if (leaderId != 0) {
      return CompletableFuture.completedFuture(brokers.selectLeaderBroker(leaderId, location.replicas()));
    }
    return probeReplicas(location, location.replicas())
        .thenApply(
            status -> status.flatMap(found -> brokers.selectLeaderBroker(found.leaderId(), location.replicas())));
  }

  /** Completes with the latest probe if this node is isolated. It is not if the caller has just found some leader. */
  public CompletableFuture<Optional<Isolation.Probe>> checkIsolation(boolean hasFoundLeader) {
    CompletableFuture<Isolation.Probe> probe = hasFoundLeader || getLocalLeaderId(LogDescriptor.METADATA_LOG_ID) != 0
        ? CompletableFuture.completedFuture(Isolation.Probe.WITH_LEADER)
        : resolveMetadataLog().thenCompose(_ -> probeMetadataLog());
    return probe.thenApply(result -> isolation.recordProbe(result, getEventLoop().getNanoTime()));
  }

  /** Returns the status of the first of {@code candidates} to report that it is active and has a leader. */
  public CompletableFuture<Optional<ReplicaStatus>> probeReplicas(Response.LogLocation location,
      List<NodeInfo> candidates) {
    CompletableFuture<Optional<ReplicaStatus>> result = new CompletableFuture<>();
    Futures.mapAll(listDialedNodes(candidates), candidate -> client
        .callNode(candidate, new ReplicaRequest.DescribeReplica(location.logId()), PROBE_TIMEOUT)
        .thenApply(response -> response instanceof StatusResponse.ReplicaReport(ReplicaStatus status, _, _, _, _)
            && (status.state() == ReplicaStatus.State.ACTIVE || status.state() == ReplicaStatus.State.FAILED
                || status.leaderId() == status.nodeId())
            && status.leaderId() != 0
            && result.complete(Optional.of(status))))
        .whenComplete((_, _) -> result.complete(Optional.empty()));
    return result;
  }

  /** Commits a command once, wherever the leader is. */
  public CompletableFuture<Response> commitCommand(Response.LogLocation location, String actor, Command command) {
    // A checkpoint under an epoch may be repeated, so it does not occupy the log's table of tokens.
    long token = command instanceof ConsumerCommand.Checkpoint checkpoint
        && checkpoint.epoch() != ConsumerCommand.Checkpoint.ANY_EPOCH
            ? 0
            : createToken();
    return callLeader(location, new LogRequest.Control(location.logId(), token, actor, command));
  }

  CompletableFuture<Response> callLeader(Response.LogLocation location, LogRequest request) {
    return catchFailure(client.callLeader(toDialed(location), request, CALL_TIMEOUT));
  }

  long getRecentStallNanos() {
    return stallDetector.getRecentStallNanos(getEventLoop().getNanoTime());
  }

  public long createToken() {
    return random.nextLong() | 1;
  }

  NativeChannel openChannel(Connection socket, Identity identity, ForwardingPolicy policy) {
    return new NativeChannel(socket, getSecurity().guardRequests(identity, node.createClientListener()), policy);
  }

  NativeChannel openNodeChannel(Connection socket, ForwardingPolicy policy) {
    return new NativeChannel(socket, node.createClientListener(), policy);
  }

  CompletableFuture<ProducerState> describeProducer(long logId, long producerId) {
    return node.getReplica(logId).map(local -> CompletableFuture.supplyAsync(() -> local.getRunningReplica()
        .map(replica -> ProducerState.readFrom(replica, producerId)).orElse(ProducerState.UNKNOWN),
        local.getEventLoop()))
        .orElseGet(() -> CompletableFuture.completedFuture(ProducerState.UNKNOWN));
  }

  boolean hasLeaderWithoutListener(long logId) {
    return node.getNodeDirectory().findNode(getLocalLeaderId(logId)).filter(leader -> leader.kafkaAddress().isEmpty())
        .isPresent();
  }

  /** Completes with the replicas that hold what the leader has committed; see {@link InSyncReplicas}. */
  public CompletableFuture<Set<Integer>> findInSyncIds(Response.LogLocation location, int leaderBrokerId) {
    return inSyncReplicas.findNodeIds(toDialed(location), leaderBrokerId);
  }

  CompletableFuture<Response> queryLog(Response.LogLocation location, Query query) {
    return catchFailure(client.queryLog(toDialed(location), query, CALL_TIMEOUT));
  }

  CompletableFuture<Response> queryWithoutBarrier(Response.LogLocation location, Query query) {
    return catchFailure(
        client.callReplicas(toDialed(location), new LogRequest.Inspect(location.logId(), query, true), CALL_TIMEOUT));
  }

  /** Omits the ranges of the nodes that do not answer. */
  CompletableFuture<List<FetchRange>> listFetchRanges(Response.LogLocation location, long clientHash) {
    if (getClusterFormat() < FormatVersion.V2) {
      return CompletableFuture.completedFuture(List.of());
    }
    var request = new LogRequest.ListFetchRanges(location.logId(), clientHash);
    return Futures
        .mapAll(listDialedNodes(location.replicas()), replica -> client.callNode(replica, request, RANGES_TIMEOUT))
        .thenApply(responses -> responses.stream().filter(ReadResponse.FetchRangeList.class::isInstance)
            .flatMap(response -> ((ReadResponse.FetchRangeList) response).ranges().stream()).toList());
  }

  private void scheduleIsolationCheck() {
    if (!isIsolationCheckScheduled.getAndSet(true)) {
      getEventLoop().schedule(ISOLATION_CHECK_INTERVAL.toNanos(), () -> {
        isIsolationCheckScheduled.set(false);
        checkIsolation(false);
      });
    }
  }

  int getLocalLeaderId(long logId) {
    return node.getReplica(logId).map(LogReplica::getLeaderId).orElse(0);
  }

  private CompletableFuture<Response> resolveMetadataLog() {
    return catchFailure(client.callAnyNode(new NodeRequest.ResolveLog(METADATA_LOG_NAME), CALL_TIMEOUT))
        .whenComplete((response, _) -> {
          if (response instanceof Response.LogLocation location) {
            metadataReplicas = location.replicas();
          }
        });
  }

  private CompletableFuture<Isolation.Probe> probeMetadataLog() {
    long startNanos = getEventLoop().getNanoTime();
    CompletableFuture<Isolation.Probe> result = new CompletableFuture<>();
    Set<Integer> leaderlessIds = ConcurrentHashMap.newKeySet();
    Futures.mapAll(listDialedNodes(metadataReplicas), replica -> client
        .callNode(replica, new ReplicaRequest.DescribeReplica(LogDescriptor.METADATA_LOG_ID), PROBE_TIMEOUT)
        .thenApply(response -> response instanceof StatusResponse.ReplicaReport(ReplicaStatus status, _, _, _, _)
            && (status.leaderId() == 0
                ? leaderlessIds.add(replica.nodeId())
                : result.complete(Isolation.Probe.WITH_LEADER))))
        .whenComplete((_, _) -> result.complete(new Isolation.Probe(false, leaderlessIds,
            getEventLoop().getNanoTime() - startNanos >= PROBE_TIMEOUT.toNanos())));
    return result;
  }

  Response.LogLocation toDialed(Response.LogLocation location) {
    return new Response.LogLocation(location.logId(), location.name(), listDialedNodes(location.replicas()),
        location.leaderId(), location.readReplicaIds(), location.placementVersion(), 0, location.firstOffset());
  }

  private List<NodeInfo> listDialedNodes(List<NodeInfo> nodes) {
    return nodes.stream().map(member -> member.withAddress(config.getDialAddress(member))).toList();
  }

  private static CompletableFuture<Response> catchFailure(CompletableFuture<Response> call) {
    return call.exceptionally(Failures::unwrapFailure);
  }
}
