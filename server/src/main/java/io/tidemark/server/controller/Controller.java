package io.tidemark.server.controller;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.MetadataLogDefinition;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of the controller: passes requests, changes of the catalog and time to its parts. */
final class Controller {
  private static final Logger LOGGER = LoggerFactory.getLogger(Controller.class);

  private final ControllerContext context;
  private final long epoch;
  private final NodeRegistry nodes;
  private final TrackedLogs logs;
  private final BudgetController budgets;
  private final LogCreator creator;
  private final MoveScheduler moves;
  private final LeaderBalancer leaders;
  private final CatalogCompactor compactor;
  private final FormatUpgrade formatUpgrade;
  private final IdentityRecorder identityRecorder;
  private final OperatorRequests operatorRequests;
  private final ClientCommands commands;
  private final DeletionFinisher deletions;
  /** Completes once the catalog lists the founders. */
  private final CompletableFuture<Long> founded;
  private @Nullable CompletableFuture<Response> pendingNodeList;

  private Controller(ControllerContext context, long epoch, NodeRegistry nodes, TrackedLogs logs) {
    this.context = context;
    this.epoch = epoch;
    this.nodes = nodes;
    this.logs = logs;
    budgets = new BudgetController(context, nodes, logs, epoch + context.catalog.getEpochBase());
    creator = new LogCreator(context, nodes, budgets);
    moves = new MoveScheduler(context, logs);
    leaders = new LeaderBalancer(context, logs);
    compactor = new CatalogCompactor(context);
    formatUpgrade = new FormatUpgrade(context, nodes);
    identityRecorder = new IdentityRecorder(context, nodes);
    operatorRequests = new OperatorRequests(context, nodes, logs, moves);
    commands = new ClientCommands(context);
    deletions = new DeletionFinisher(context);
    nodes.setListener(() -> {
      moves.onNodesChanged();
      leaders.markOutdated();
      budgets.requestDivision();
    });
    context.catalog.getLogs().forEach(log -> moves.onLogChanged(log.getLogId()));
    if (context.catalog.findById(LogDescriptor.METADATA_LOG_ID).isEmpty()) {
      nodes.addFounders();
      founded = context.appendRecord(new CatalogRecord.ClusterFounded(
          MetadataLogDefinition.createDescriptor(context.config.nodes()).voters(), context.ownFormatVersion));
    } else {
      founded = CompletableFuture.completedFuture(epoch);
    }
    LOGGER.info("node {} runs the controller for {} nodes and {} logs", context.config.nodeId(),
        context.layout.getMemberCount(), logs.getAll().size());
  }

  /** Loads the catalog, which must include this controller's first record, whose offset plus 1 is {@code epoch}. */
  static Controller startController(ControllerContext context, long epoch) {
    requireCurrent(context, epoch);
    NodeRegistry nodes = new NodeRegistry(context);
    TrackedLogs logs = new TrackedLogs(context);
    context.catalog.getLogs().forEach(logs::putLog);
    return new Controller(context, epoch, nodes, logs);
  }

  private static void requireCurrent(ControllerContext context, long epoch) {
    if (context.isClosed() || context.catalog.getControllerEpoch() != epoch) {
      throw ControllerContext.createClosedException();
    }
  }

  CompletableFuture<Response> handleRequest(ControllerRequest request) {
    if (context.isClosed()) {
      throw ControllerContext.createClosedException();
    }
    return switch (request) {
      case ControllerRequest.RegisterNode register -> nodes.registerNode(register.node()).thenApply(_ -> Response.DONE);
      case ControllerRequest.AdoptLog adoption -> identityRecorder.adoptLog(adoption).thenApply(_ -> Response.DONE);
      case ControllerRequest.ReportSilentNode report ->
          nodes.probeSilentNode(report.nodeId()).thenApply(_ -> Response.DONE);
      case ControllerRequest.ReportLogs report -> context.metadataLog
          .awaitOffset(report.catalogOffset(), ControllerContext.CALL_TIMEOUT).thenApply(_ -> recordReports(report));
      case NodeRequest.CreateLog create -> founded.thenCompose(_ -> createLog(create));
      case NodeRequest.ListNodes _ -> founded.thenCompose(_ -> listNodes());
      case NodeRequest.SetNodeState change -> commands.runOnce(change.token(), change.firstIndex(),
          () -> operatorRequests.setNodeState(change).thenApply(_ -> Response.DONE), () -> Response.DONE);
      // A deposed controller lacks its successor's moves, and a client takes an unlisted move to have ended.
      case NodeRequest.ListMoves _ ->
          context.metadataLog.readCurrentCatalog(ControllerContext.CALL_TIMEOUT).thenApply(_ -> {
            requireCurrent(context, epoch);
            return moves.listMoves();
          });
      case NodeRequest.ChangeReplicas change -> commands.runOnce(change.token(), change.firstIndex(),
          () -> operatorRequests.changeReplicas(change).thenApply(this::locateLog),
          () -> locateLog(operatorRequests.getLog(change.logId())));
    };
  }

  void onCatalogChanged(Catalog.Changes changes) {
    if (context.catalog.getControllerEpoch() != epoch) {
      // The records of a successor may name nodes that this controller does not know.
      context.close();
      return;
    }
    changes.logIds().forEach(logId -> trackLog(logId));
    if (!changes.logIds().isEmpty()) {
      budgets.requestDivision();
    }
  }

  void onTick() {
    nodes.onTick();
    budgets.onTick();
    moves.onTick();
    leaders.onTick();
    compactor.onTick();
    formatUpgrade.onTick();
    identityRecorder.onTick();
  }

  void close() {
    budgets.close();
    nodes.close();
  }

  /** A log keeps the token of its creation for as long as it exists. */
  private CompletableFuture<Response> createLog(NodeRequest.CreateLog request) {
    Supplier<CompletableFuture<Response>> start = () -> creator.createLog(request).thenApply(this::locateLog);
    return context.catalog.findFirstPartition(request.name()).filter(log -> log.token() == request.token())
        .map(log -> CompletableFuture.completedFuture(locateLog(log)))
        .orElseGet(() -> commands.runOnce(request.token(), request.firstIndex(), start,
            () -> Failure.of(ErrorCode.UNKNOWN_LOG, "log '" + request.name() + "' was created, and deleted since")));
  }

  /** The list takes a pass over all replicas, so the requests that arrive together share one. */
  private CompletableFuture<Response> listNodes() {
    if (pendingNodeList == null) {
      pendingNodeList = CompletableFuture.supplyAsync(() -> {
        pendingNodeList = null;
        return operatorRequests.listNodes();
      }, context.eventLoop);
    }
    return pendingNodeList;
  }

  private void trackLog(long logId) {
    Optional<LogMetadata> entry = context.catalog.findById(logId);
    if (entry.isEmpty()) {
      logs.removeLog(logId);
    } else {
      logs.putLog(entry.get());
    }
    moves.onLogChanged(logId);
  }

  private Response recordReports(ControllerRequest.ReportLogs request) {
    context.runGuarded(() -> {
      for (ControllerRequest.LogReport report : request.reports()) {
        logs.findLog(report.logId()).ifPresent(log -> {
          identityRecorder.checkFencingToken(report.usage().fencingToken());
          log.recordLeader(request.leaderId(), report.term());
          if (log.isRoutineReport(report.usage())) {
            budgets.countRoutineReport();
          } else {
            budgets.requestDivision();
          }
          if (report.term() >= log.getTerm()) {
            logs.recordUsage(log, report.usage(), false);
          }
          if (report.usage().deleted()) {
            deletions.onLogDeleted(report.logId());
          }
        });
      }
      leaders.markOutdated();
    });
    return Response.DONE;
  }

  private Response locateLog(LogMetadata log) {
    return log.toLocation(context.nodeDirectory::listNodes, 0);
  }
}
