package io.tidemark.kafka.access;

import io.netty.buffer.ByteBufAllocator;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.ReplicaStatus;
import io.tidemark.server.Node;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.security.NodeSecurity;
import io.tidemark.transport.Connection;
import io.tidemark.transport.EventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The node's own access to the cluster, with the node's rights. Thread-safe; its futures give failures as values. */
public final class Cluster {
  public static final String METADATA_LOG_NAME = "tidemark.metadata";
  /** Below the request timeouts of clients, so that they get a retriable error and keep their connection. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(300);

  private final NodeConfig config;
  private final Node node;
  private final AsyncClient client;
  private final SecureRandom random = new SecureRandom();

  public Cluster(NodeConfig config, Node node) {
    this.config = config;
    this.node = node;
    client = node.getClient();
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

  public NodeSecurity getSecurity() {
    return node.getSecurity();
  }

  public int getNodeCount() {
    return node.getNodeDirectory().listNodes().size();
  }

  /** Returns the nodes that have a Kafka listener. */
  public List<NodeInfo> listBrokers() {
    return node.getNodeDirectory().listNodes().stream().filter(member -> member.kafkaAddress().isPresent()).toList();
  }

  public Optional<NodeInfo> findBroker(int nodeId) {
    return node.getNodeDirectory().findNode(nodeId).filter(member -> member.kafkaAddress().isPresent());
  }

  /** The leader of the metadata log coordinates all groups: every node can find it, and it fails over. */
  public boolean isCoordinator() {
    return node.getReplica(LogDescriptor.METADATA_LOG_ID).filter(replica -> replica.getLeaderId() == config.nodeId())
        .isPresent();
  }

  public boolean holdsMetadataReplica() {
    return node.getReplica(LogDescriptor.METADATA_LOG_ID).isPresent();
  }

  public CompletableFuture<Optional<NodeInfo>> findCoordinator() {
    return resolveMetadataLog().thenCompose(response -> response instanceof Response.LogLocation location
        ? findLeader(location)
        : CompletableFuture.completedFuture(Optional.empty()));
  }

  public CompletableFuture<Response> resolveMetadataLog() {
    return catchFailure(client.callAnyNode(new NodeRequest.ResolveLog(METADATA_LOG_NAME), CALL_TIMEOUT));
  }

  /** Returns the leader that the local replica knows, or else the first that another replica names. */
  public CompletableFuture<Optional<NodeInfo>> findLeader(Response.LogLocation location) {
    int leaderId = node.getReplica(location.logId()).map(LogReplica::getLeaderId).orElse(0);
    if (leaderId != 0) {
      return CompletableFuture.completedFuture(findBroker(leaderId));
    }
    return probeReplicas(location, location.replicas())
        .thenApply(status -> status.flatMap(found -> findBroker(found.leaderId())));
  }

  /** Returns the status of the first of {@code candidates} to report that it is active and has a leader. */
  public CompletableFuture<Optional<ReplicaStatus>> probeReplicas(Response.LogLocation location,
      List<NodeInfo> candidates) {
    CompletableFuture<Optional<ReplicaStatus>> result = new CompletableFuture<>();
    Futures.mapAll(listDialedNodes(candidates), candidate -> client
        .callNode(candidate, new LogRequest.DescribeReplica(location.logId()), PROBE_TIMEOUT)
        .thenApply(response -> response instanceof Response.ReplicaReport(ReplicaStatus status, _, _)
            && (status.state() == ReplicaStatus.State.ACTIVE || status.state() == ReplicaStatus.State.FAILED)
            && status.leaderId() != 0
            && result.complete(Optional.of(status))))
        .whenComplete((_, _) -> result.complete(Optional.empty()));
    return result;
  }

  /** Commits a command once, wherever the leader is. */
  public CompletableFuture<Response> commitCommand(Response.LogLocation location, String actor, Command command) {
    // A checkpoint under an epoch may be repeated, so it does not occupy the log's table of tokens.
    long token = command instanceof Command.Checkpoint checkpoint && checkpoint.epoch() != Command.Checkpoint.ANY_EPOCH
        ? 0
        : createToken();
    return catchFailure(client.callLeader(toDialed(location),
        new LogRequest.Control(location.logId(), token, actor, command), CALL_TIMEOUT));
  }

  public long createToken() {
    return random.nextLong() | 1;
  }

  NativeChannel openChannel(Connection socket, Identity identity) {
    return new NativeChannel(socket, getSecurity().guardRequests(identity, node.createClientListener()));
  }

  CompletableFuture<Response> queryLog(Response.LogLocation location, Query query) {
    return catchFailure(client.queryLog(toDialed(location), query, CALL_TIMEOUT));
  }

  private Response.LogLocation toDialed(Response.LogLocation location) {
    return new Response.LogLocation(location.logId(), location.name(), listDialedNodes(location.replicas()),
        location.leaderId(), location.readReplicaIds(), location.placementVersion());
  }

  private List<NodeInfo> listDialedNodes(List<NodeInfo> nodes) {
    return nodes.stream().map(member -> member.withAddress(config.getDialAddress(member))).toList();
  }

  private static CompletableFuture<Response> catchFailure(CompletableFuture<Response> call) {
    return call.exceptionally(Failures::unwrapFailure);
  }
}
