package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.placement.CopysetPlacement;
import io.tidemark.core.placement.PlacedLog;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.CreateLogParser;
import io.tidemark.server.catalog.LogMetadata;
import io.tidemark.server.catalog.NodeEntry;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Places new logs, reserves their space and records them. Creations beyond a limit wait in a queue. */
public final class LogCreator {
  /** A probe that finds a chosen node down marks it so, and the next choice avoids it. */
  private static final int MAX_PLACEMENT_ATTEMPTS = 3;

  /**
   * Placement runs on the metadata log's event loop. Thousands of creations at once would delay its heartbeats beyond
   * the election timeout, and their retries would do the same to every successor.
   */
  public static final int MAX_ACTIVE_COUNT = 64;

  private record Creation(long token, CompletableFuture<LogMetadata> result) {}

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private final BudgetController budgets;
  private final Map<String, Creation> creationsByName = new HashMap<>();
  private final Queue<CompletableFuture<Void>> admissionQueue = new ArrayDeque<>();
  private int activeCount;
  /** Until it has an id, a log is in the layout under a negative number, so that the next choice counts it. */
  private long lastProvisionalId;

  LogCreator(ControllerContext context, NodeRegistry nodes, BudgetController budgets) {
    this.context = context;
    this.nodes = nodes;
    this.budgets = budgets;
  }

  CompletableFuture<LogMetadata> createLog(NodeRequest.CreateLog request) {
    LogSettings settings = CreateLogParser.parseSettings(request, context.catalog.getFormatVersion());
    if (request.firstOffset().orElse(0L) > 0 && context.catalog.getFormatVersion() < FormatVersion.V3) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION, "log '" + request.name() + "' cannot start at offset "
          + request.firstOffset().orElseThrow() + " until every node is upgraded");
    }
    Creation running = creationsByName.get(request.name());
    if (running != null) {
      return running.token() == request.token()
          ? running.result()
          : running.result().handle((_, _) -> request).thenCompose(this::createLog);
    }
    if (context.catalog.findByName(request.name()).isPresent()) {
      // Any node may have recorded a deletion that this catalog has yet to see.
      return context.metadataLog.readCurrentCatalog(ControllerContext.CALL_TIMEOUT)
          .thenCompose(catalog -> catalog.findByName(request.name()).isPresent()
              ? CompletableFuture.completedFuture(getOwnLog(request))
              : createLog(request));
    }
    Creation creation = new Creation(request.token(), new CompletableFuture<>());
    creationsByName.put(request.name(), creation);
    long provisionalId = --lastProvisionalId;
    acquirePermit().thenCompose(_ -> placeLog(request, settings, provisionalId, 1))
        .thenApply(_ -> getOwnLog(request)).whenComplete((log, error) -> {
          releasePermit();
          creationsByName.remove(request.name());
          context.layout.removeLog(provisionalId);
          budgets.releaseSpace(request.name());
          if (error == null) {
            creation.result().complete(log);
          } else {
            creation.result().completeExceptionally(error);
          }
        });
    return creation.result();
  }

  private CompletableFuture<Void> acquirePermit() {
    if (activeCount < MAX_ACTIVE_COUNT) {
      activeCount++;
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> permit = new CompletableFuture<>();
    admissionQueue.add(permit);
    return permit;
  }

  /** The next creation starts in a task of its own, which bounds the stack if many fail at once. */
  private void releasePermit() {
    CompletableFuture<Void> next = admissionQueue.poll();
    if (next == null) {
      activeCount--;
    } else {
      context.eventLoop.execute(() -> next.complete(null));
    }
  }

  private CompletableFuture<Long> placeLog(NodeRequest.CreateLog request, LogSettings settings, long provisionalId,
      int attempt) {
    if (context.isClosed()) {
      throw ControllerContext.createClosedException();
    }
    context.layout.removeLog(provisionalId);
    if (context.layout.getMemberCount() < context.layout.computeMinMemberCount()) {
      throw new IllegalArgumentException("only " + context.layout.getMemberCount() + " nodes are not being "
          + "decommissioned, too few for the voters of log '" + request.name() + "'; add a node, or undrain one");
    }
    long requiredBytes = SpaceDivision.computeRequiredBytes(settings.maxBytes());
    List<Integer> voters = CopysetPlacement.chooseVoters(context.layout, requiredBytes, request.token());
    context.layout.putLog(new PlacedLog(provisionalId, voters, settings.maxBytes(), requiredBytes));
    long expectedCount = voters.stream().filter(nodeId -> context.layout.getNode(nodeId).getNode().up()).count();
    List<CompletableFuture<Optional<StatusResponse.NodeDescription>>> probes =
        voters.stream().map(nodes::probeNode).toList();
    return CompletableFuture.allOf(probes.toArray(CompletableFuture[]::new)).thenCompose(_ -> {
      List<Long> nonces = probes.stream().flatMap(probe -> probe.join().stream())
          .map(StatusResponse.NodeDescription::processNonce).toList();
      if (context.isClosed()) {
        throw ControllerContext.createClosedException();
      }
      if (nonces.size() < expectedCount && attempt < MAX_PLACEMENT_ATTEMPTS
          && voters.size() < context.layout.getMemberCount()) {
        return placeLog(request, settings, provisionalId, attempt + 1);
      }
      if (nonces.size() <= voters.size() / 2) {
        throw TidemarkException.of(ErrorCode.OVERLOADED, "only " + nonces.size() + " of the nodes " + voters
            + " that would hold log '" + request.name() + "' answer");
      }
      List<Long> foundingNonces = Stream.concat(nonces.stream(), listBootNonces(voters).stream()).toList();
      return budgets.reserveSpace(request.name(), voters, settings.maxBytes())
          .thenCompose(budgetBytes -> context.appendRecord(
              new CatalogRecord.LogCreated(request.name(), request.token(), voters, foundingNonces, settings,
                  budgetBytes, context.logIdBase, request.firstOffset())));
    });
  }

  /** The probes have just recorded those of the voters that answer. */
  private List<Long> listBootNonces(List<Integer> voters) {
    return voters.stream().flatMap(nodeId -> nodes.findEntry(nodeId).stream()).map(NodeEntry::bootNonce)
        .filter(nonce -> nonce != 0).toList();
  }

  private LogMetadata getOwnLog(NodeRequest.CreateLog request) {
    LogMetadata log = context.catalog.findByName(request.name()).orElseThrow(
        () -> TidemarkException.of(ErrorCode.UNKNOWN_LOG, "log '" + request.name() + "' was deleted at once"));
    if (log.token() != request.token()) {
      throw TidemarkException.of(ErrorCode.LOG_EXISTS,
          "log '" + request.name() + "' already exists; use 'log update' to change its settings");
    }
    return log;
  }
}
