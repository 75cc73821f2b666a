package io.tidemark.server.metadata;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.TidemarkException;
import io.tidemark.core.consensus.RaftReplica;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.RackAwarePlacement;
import io.tidemark.core.replica.Replica;
import io.tidemark.core.retention.Budget;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Limits;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.record.RecordCursor;
import io.tidemark.server.replica.LogReplica;
import io.tidemark.server.replica.ReplicaManager;
import io.tidemark.server.replica.Responder;
import io.tidemark.server.shard.Shard;
import io.tidemark.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps the node's replicas in line with the catalog, and answers requests about logs. Runs on one event loop. */
public final class MetadataService {
  static final String METADATA_LOG_NAME = "tidemark.metadata";

  private static final long METADATA_BUDGET_BYTES = 256 << 20;
  private static final Duration LEADERSHIP_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration BARRIER_TIMEOUT = Duration.ofMillis(500);

  private final Response.ClusterDescription description;
  private final ReplicaManager replicas;
  private final EventLoop eventLoop;
  private final LogDescriptor metadataDescriptor;
  private final List<LogDescriptor> storedLogs;
  private final MetadataLog metadataLog;
  private final LogAdministration administration;
  private @Nullable BudgetController controller;
  private boolean closed;

  /** {@code storedLogs} are the replicas that the node found on its disk. */
  public MetadataService(Response.ClusterDescription description, ReplicaManager replicas,
      List<LogDescriptor> storedLogs) {
    this.description = description;
    this.replicas = replicas;
    this.storedLogs = storedLogs;
    Shard shard = replicas.getShard(LogDescriptor.METADATA_LOG_ID);
    eventLoop = shard.eventLoop();
    metadataDescriptor = storedLogs.stream().filter(log -> log.logId() == LogDescriptor.METADATA_LOG_ID).findFirst()
        .orElseGet(() -> describeMetadataLog(description.nodes()));
    metadataLog = new MetadataLog(shard.client(), replicas.locateForNode(metadataDescriptor), this::reconcileReplica);
    administration = new LogAdministration(replicas, shard.client(), metadataLog);
  }

  /** Returns the metadata log of a cluster with these nodes. Every node computes the same. */
  public static LogDescriptor describeMetadataLog(List<NodeInfo> nodes) {
    return new LogDescriptor(LogDescriptor.METADATA_LOG_ID, METADATA_LOG_NAME,
        RackAwarePlacement.chooseVoters(nodes, _ -> 0),
        LogSettings.DEFAULTS.withChanges(Map.of("segment-bytes", "1MiB")),
        METADATA_BUDGET_BYTES);
  }

  /**
   * Checks a valid batch for the metadata log. One record that no node can decode would block every node's catalog.
   *
   * @throws MalformedDataException if a value is not a catalog record
   */
  public static void validateCatalogRecords(ByteBuf batch) {
    for (RecordCursor cursor = new RecordCursor(batch.nioBuffer()); cursor.advance();) {
      if (cursor.getValueLength() < 0 || cursor.getValueLength() > Limits.MAX_REQUEST_MESSAGE_BYTES) {
        throw new MalformedDataException(
            "a value of length " + cursor.getValueLength() + " is not a record of log " + METADATA_LOG_NAME);
      }
      CatalogRecord.CODEC.decode(Objects.requireNonNull(cursor.copyValue()));
    }
  }

  public void start() {
    if (metadataDescriptor.voters().contains(description.nodeId())) {
      replicas.startReplica(metadataDescriptor, false);
      eventLoop.execute(this::checkLeadership);
    }
    eventLoop.execute(metadataLog::subscribe);
  }

  public void close() {
    eventLoop.execute(() -> {
      closed = true;
      updateController();
      metadataLog.close();
    });
  }

  /** Passes a request to the controller, if this node runs it. May be called from any thread. */
  public void reserveSpace(LogRequest.ReserveSpace request, Responder responder) {
    eventLoop.execute(() -> {
      updateController();
      Set<Integer> nodeIds = description.nodes().stream().map(NodeInfo::nodeId).collect(Collectors.toSet());
      if (request.maxBytes() < 0 || request.maxBytes() > Budget.MAX_BYTES || !nodeIds.containsAll(request.voters())) {
        responder.respond(Failure.of(ErrorCode.INVALID_ARGUMENT,
            "maxBytes=" + request.maxBytes() + " is out of range, or a voter is not a node of the cluster"));
      } else if (controller == null) {
        responder.respond(findMetadataReplica().map(Replica::createNotLeaderFailure).orElse(Failure
            .of(ErrorCode.REPLICA_UNAVAILABLE, "node " + description.nodeId() + " does not run the metadata log")));
      } else {
        controller.reserveSpace(request, responder);
      }
    });
  }

  /** May be called from any thread. */
  public void submitRequest(NodeRequest request, Responder responder) {
    CompletableFuture.completedFuture(request).thenComposeAsync(this::handleRequest, eventLoop)
        .whenComplete((response, error) -> responder.respond(error == null ? response : convertToFailure(error)));
  }

  /** Answers a request for a log of which this node has no replica. May be called from any thread. */
  public void explainMissingReplica(long logId, Responder responder) {
    eventLoop.execute(() -> responder.respond(metadataLog.getCatalog().isAbsent(logId)
        ? Failure.of(ErrorCode.UNKNOWN_LOG, "the log with id " + logId + " was deleted")
        : Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            "node " + description.nodeId() + " has no replica of the log with id " + logId)));
  }

  private void checkLeadership() {
    updateController();
    if (!closed) {
      eventLoop.schedule(LEADERSHIP_CHECK_INTERVAL.toNanos(), this::checkLeadership);
    }
  }

  /** Runs one controller for each term in which this node leads the metadata log. */
  private void updateController() {
    long term = findMetadataReplica().map(Replica::getRaft).filter(raft -> !closed && raft.getLeader() != null)
        .map(RaftReplica::getTerm).orElse(0L);
    if (controller != null && controller.getTerm() != term) {
      controller.close();
      controller = null;
    }
    if (controller == null && term > 0) {
      controller = new BudgetController(term, replicas, replicas.getShard(LogDescriptor.METADATA_LOG_ID).client(),
          metadataLog);
    }
  }

  private Optional<Replica> findMetadataReplica() {
    return Optional.ofNullable(replicas.findReplica(LogDescriptor.METADATA_LOG_ID))
        .flatMap(LogReplica::getRunningReplica);
  }

  private CompletableFuture<Response> handleRequest(NodeRequest request) {
    return switch (request) {
      case NodeRequest.Ping _ -> CompletableFuture.completedFuture(Response.DONE);
      case NodeRequest.DescribeCluster _ -> CompletableFuture.completedFuture(description);
      case NodeRequest.ResolveLog resolve -> resolveLog(Names.requireValidName("log name", resolve.name()));
      case NodeRequest.ListLogs _ -> metadataLog.readCurrentCatalog(BARRIER_TIMEOUT).thenApply(
          catalog -> new Response.LogList(
              catalog.getItems().stream().map(item -> locateLog(item.descriptor())).toList()));
      case NodeRequest.CreateLog create -> administration.createLog(create).thenApply(this::locateLog);
      case NodeRequest.DeleteLog delete -> administration.deleteLog(delete).thenApply(_ -> Response.DONE);
    };
  }

  /** Existing logs stay usable without the metadata log; only the claim that a log does not exist needs it. */
  private CompletableFuture<Response> resolveLog(String name) {
    if (name.equals(METADATA_LOG_NAME)) {
      return CompletableFuture.completedFuture(locateLog(metadataDescriptor));
    }
    return metadataLog.readCurrentCatalog(BARRIER_TIMEOUT).handle((_, error) -> {
      Catalog catalog = metadataLog.getCatalog();
      Optional<LogDescriptor> descriptor = Stream
          .concat(catalog.findByName(name).map(Catalog.Item::descriptor).stream(),
              storedLogs.stream().filter(log -> log.name().equals(name) && !catalog.isAbsent(log.logId())))
          .max(Comparator.comparingLong(LogDescriptor::logId));
      if (descriptor.isPresent()) {
        return locateLog(descriptor.get());
      }
      return error != null
          ? convertToFailure(error)
          : Failure.of(ErrorCode.UNKNOWN_LOG,
              "log '" + name + "' does not exist; see 'log list', or create it with 'log create " + name + "'");
    });
  }

  private Response.LogLocation locateLog(LogDescriptor descriptor) {
    LogReplica replica = replicas.findReplica(descriptor.logId());
    return new Response.LogLocation(descriptor.logId(), descriptor.name(),
        description.nodes().stream().filter(node -> descriptor.voters().contains(node.nodeId())).toList(),
        replica == null ? 0 : replica.getLeaderId());
  }

  private void reconcileReplica(long logId) {
    Optional<Catalog.Item> item = metadataLog.getCatalog().findById(logId);
    if (controller != null && item.isPresent()) {
      controller.trackLog(item.get().descriptor());
    }
    if (item.isEmpty()) {
      replicas.deleteReplica(logId);
    } else if (item.get().descriptor().voters().contains(description.nodeId())) {
      replicas.startReplica(item.get().descriptor(),
          item.get().creation().foundingNonces().contains(description.processNonce()));
    }
  }

  /** Creating and deleting are idempotent, so a step that found no majority is reported as retriable. */
  private static Failure convertToFailure(Throwable error) {
    Throwable cause = error instanceof CompletionException ? Objects.requireNonNull(error.getCause()) : error;
    return switch (cause) {
      case IllegalArgumentException e -> Failure.of(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
      case TidemarkException e -> switch (e.getCode()) {
        case OUTCOME_UNKNOWN -> Failure.of(ErrorCode.NOT_LEADER, e.getFailure().message());
        case NO_QUORUM, UNREACHABLE, CLOSED -> Failure.of(ErrorCode.REPLICA_UNAVAILABLE, e.getFailure().message());
        default -> e.getFailure();
      };
      default -> Failure.of(ErrorCode.INTERNAL_ERROR, cause.toString());
    };
  }
}
