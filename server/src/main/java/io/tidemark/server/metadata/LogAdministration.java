package io.tidemark.server.metadata;

import io.tidemark.client.TidemarkException;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.RackAwarePlacement;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.ReplicaManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Creates and deletes logs. Any node may do so, because the order of the metadata log settles every race. */
final class LogAdministration {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DESCRIBE_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicaManager replicas;
  private final NodeConfig config;
  private final AsyncClient client;
  private final MetadataLog metadataLog;

  LogAdministration(ReplicaManager replicas, AsyncClient client, MetadataLog metadataLog) {
    this.replicas = replicas;
    this.client = client;
    this.metadataLog = metadataLog;
    config = replicas.getConfig();
  }

  /** Completes once the log has a leader. */
  CompletableFuture<LogDescriptor> createLog(NodeRequest.CreateLog request) {
    if (Names.requireValidName("log name", request.name()).equals(MetadataService.METADATA_LOG_NAME)) {
      throw new IllegalArgumentException("log name '" + request.name() + "' is reserved; choose another");
    }
    LogSettings settings = LogSettings.DEFAULTS.withChanges(request.settings());
    return metadataLog.readCurrentCatalog(STEP_TIMEOUT)
        .thenCompose(catalog -> catalog.findByName(request.name()).isPresent()
            ? CompletableFuture.completedFuture(catalog)
            : recordCreation(request, settings, catalog))
        .thenCompose(catalog -> {
          LogDescriptor descriptor = catalog.findByName(request.name())
              .filter(item -> item.creation().token() == request.token()).map(Catalog.Item::descriptor)
              .orElseThrow(() -> TidemarkException.of(ErrorCode.LOG_EXISTS,
                  "log '" + request.name() + "' already exists; use 'log update' to change its settings"));
          return client.queryLog(replicas.locateForNode(descriptor), new Query.GetOffsets(), STEP_TIMEOUT)
              .exceptionally(error -> {
                throw TidemarkException.of(ErrorCode.OUTCOME_UNKNOWN,
                    "log '" + request.name() + "' is recorded but has no leader yet; see 'log status'");
              }).thenApply(_ -> descriptor);
        });
  }

  /** The log itself decides, in its own order, whether a consumer is registered; only then is it removed. */
  CompletableFuture<Catalog> deleteLog(NodeRequest.DeleteLog request) {
    if (request.logId() == LogDescriptor.METADATA_LOG_ID) {
      throw new IllegalArgumentException("log '" + MetadataService.METADATA_LOG_NAME + "' cannot be deleted");
    }
    return metadataLog.readCurrentCatalog(STEP_TIMEOUT).thenCompose(catalog -> {
      Optional<Catalog.Item> item = catalog.findById(request.logId());
      if (item.isEmpty()) {
        return CompletableFuture.completedFuture(catalog);
      }
      var markDeleted = new LogRequest.Control(request.logId(), 0, request.actor(), new Command.MarkDeleted());
      return client.callLeader(replicas.locateForNode(item.get().descriptor()), markDeleted, STEP_TIMEOUT)
          // A concurrent deletion may have removed the replicas since the catalog was read.
          .exceptionallyCompose(error -> error instanceof TidemarkException e && e.getCode() == ErrorCode.UNKNOWN_LOG
              ? CompletableFuture.completedFuture(Response.DONE)
              : CompletableFuture.failedFuture(error))
          .thenCompose(_ -> metadataLog.appendRecord(new CatalogRecord.LogDeleted(request.logId()), STEP_TIMEOUT));
    });
  }

  private CompletableFuture<Catalog> recordCreation(NodeRequest.CreateLog request, LogSettings settings,
      Catalog catalog) {
    Map<Integer, Long> replicaCounts = catalog.getItems().stream().flatMap(item -> item.descriptor().voters().stream())
        .collect(Collectors.groupingBy(voter -> voter, Collectors.counting()));
    List<Integer> voters = RackAwarePlacement.chooseVoters(config.nodes(),
        node -> replicaCounts.getOrDefault(node.nodeId(), 0L));
    return describeNodes(voters).thenCompose(founders -> {
      if (founders.size() <= voters.size() / 2) {
        throw TidemarkException.of(ErrorCode.NO_QUORUM, "only " + founders.size() + " of the nodes " + voters
            + " that would hold log '" + request.name() + "' answer");
      }
      List<Long> nonces = founders.stream().map(Response.ClusterDescription::processNonce).toList();
      return reserveSpace(request.name(), voters, settings.maxBytes())
          .thenCompose(budgetBytes -> metadataLog.appendRecord(
              new CatalogRecord.LogCreated(request.name(), request.token(), voters, nonces, settings, budgetBytes),
              STEP_TIMEOUT));
    });
  }

  /** Returns the new log's budget. If the name has been taken meanwhile, the caller retries and finds out by whom. */
  private CompletableFuture<Long> reserveSpace(String name, List<Integer> voters, long maxBytes) {
    var request = new LogRequest.ReserveSpace(LogDescriptor.METADATA_LOG_ID, name, voters, maxBytes);
    return client.callLeader(metadataLog.getLocation(), request, STEP_TIMEOUT)
        .thenApply(response -> ((Response.SpaceReserved) response).budgetBytes());
  }

  /** Returns the answers of those nodes that give one in time. */
  private CompletableFuture<List<Response.ClusterDescription>> describeNodes(List<Integer> nodeIds) {
    List<Response.ClusterDescription> descriptions = new ArrayList<>();
    CompletableFuture<?>[] calls = config.nodes().stream().filter(node -> nodeIds.contains(node.nodeId()))
        .map(node -> node.withAddress(config.getDialAddress(node)))
        .map(node -> client.callNode(node, new NodeRequest.DescribeCluster(), DESCRIBE_TIMEOUT).thenAccept(response -> {
          if (response instanceof Response.ClusterDescription description
              && description.clusterId().equals(config.clusterId())) {
            descriptions.add(description);
          }
        })).toArray(CompletableFuture[]::new);
    return CompletableFuture.allOf(calls).thenApply(_ -> descriptions);
  }
}
