package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.placement.ClusterLayout;
import io.tidemark.core.placement.CopysetPlacement;
import io.tidemark.core.placement.PlacedLog;
import io.tidemark.core.space.SpaceDivision;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.NodeEntry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One creation: chooses the voters of a log or of each of its partitions, reserves space and writes the record. */
final class LogPlacer {
  /** A probe that finds a chosen node down marks it so, and the next choice avoids it. */
  private static final int MAX_PLACEMENT_ATTEMPTS = 3;

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private final BudgetController budgets;
  private final NodeRequest.CreateLog request;
  private final LogSettings settings;
  private final List<String> names;
  private final List<Long> provisionalIds;
  private final Map<String, List<Integer>> votersByName = new LinkedHashMap<>();
  private int attemptCount;

  /** {@code allocateId} returns an unused negative id, under which a log is in the layout until it has its own. */
  LogPlacer(ControllerContext context, NodeRegistry nodes, BudgetController budgets, NodeRequest.CreateLog request,
      LogSettings settings, LongSupplier allocateId) {
    this.context = context;
    this.nodes = nodes;
    this.budgets = budgets;
    this.request = request;
    this.settings = settings;
    names = request.partitionCount() == 0
        ? List.of(request.name())
        : IntStream.range(0, request.partitionCount()).mapToObj(index -> Partitions.formatName(request.name(), index))
            .toList();
    provisionalIds = names.stream().map(_ -> allocateId.getAsLong()).toList();
  }

  /** Completes once the creation's record is in the catalog. */
  CompletableFuture<Long> placeLog() {
    attemptCount++;
    provisionalIds.forEach(context.layout::removeLog);
    votersByName.clear();
    return chooseVoters();
  }

  void releaseReservations() {
    provisionalIds.forEach(context.layout::removeLog);
    names.forEach(budgets::releaseSpace);
  }

  /** Places {@link LogCreator#MAX_ACTIVE_COUNT} partitions per task, which keeps the event loop responsive. */
  private CompletableFuture<Long> chooseVoters() {
    requireOpen();
    if (context.layout.getMemberCount() < context.layout.computeMinMemberCount()) {
      throw new IllegalArgumentException("only " + context.layout.getMemberCount() + " nodes are not being "
          + "decommissioned, too few for the voters of log '" + request.name() + "'; add a node, or undrain one");
    }
    long requiredBytes = SpaceDivision.computeRequiredBytes(settings.maxBytes());
    int endIndex = Math.min(names.size(), votersByName.size() + LogCreator.MAX_ACTIVE_COUNT);
    for (int index = votersByName.size(); index < endIndex; index++) {
      List<Integer> voters = CopysetPlacement.chooseVoters(context.layout, requiredBytes, request.token() + index);
      context.layout.putLog(new PlacedLog(provisionalIds.get(index), voters, settings.maxBytes(), requiredBytes));
      votersByName.put(names.get(index), voters);
    }
    return endIndex == names.size()
        ? probeVoters()
        : CompletableFuture.completedFuture(endIndex).thenComposeAsync(_ -> chooseVoters(), context.eventLoop);
  }

  private CompletableFuture<Long> probeVoters() {
    List<Integer> nodeIds = votersByName.values().stream().flatMap(List::stream).distinct().toList();
    long expectedCount = nodeIds.stream().filter(nodeId -> context.layout.getNode(nodeId).getNode().up()).count();
    Map<Integer, Long> processNonces = new TreeMap<>();
    Map<Integer, Long> maxReplicaCounts = new TreeMap<>();
    return CompletableFuture.allOf(nodeIds.stream().map(nodeId -> nodes.probeNode(nodeId)
        .thenAccept(answer -> answer.ifPresent(node -> {
          processNonces.put(nodeId, node.processNonce());
          maxReplicaCounts.put(nodeId, node.maxReplicaCount());
        })))
        .toArray(CompletableFuture[]::new)).thenCompose(_ -> {
          requireOpen();
          if (processNonces.size() < expectedCount && attemptCount < MAX_PLACEMENT_ATTEMPTS
              && ClusterLayout.VOTER_COUNT < context.layout.getMemberCount()) {
            return placeLog();
          }
          votersByName.forEach((name, voters) -> requireMajority(name, voters, processNonces.keySet()));
          maxReplicaCounts.forEach(this::requireReplicaCapacity);
          return reserveAndRecord(nodeIds.stream().collect(
              Collectors.toMap(nodeId -> nodeId, nodeId -> listNonces(nodeId, processNonces.get(nodeId)))));
        });
  }

  /** The probes have just recorded the boot nonces of the voters that answer. */
  private List<Long> listNonces(int nodeId, @Nullable Long processNonce) {
    return Stream.concat(Stream.ofNullable(processNonce),
        nodes.findEntry(nodeId).stream().map(NodeEntry::bootNonce).filter(nonce -> nonce != 0)).toList();
  }

  /** The layout includes this creation, and the others in progress. */
  private void requireReplicaCapacity(int nodeId, long maxReplicaCount) {
    int replicaCount = context.layout.getNode(nodeId).getLogIds().size();
    if (maxReplicaCount > 0 && replicaCount > maxReplicaCount) {
      throw TidemarkException.of(ErrorCode.LIMIT_EXCEEDED,
          "log '" + request.name() + "' would give node " + nodeId + " "
              + replicaCount + " replicas, but its limit of open files and its heap allow " + maxReplicaCount
              + "; create fewer partitions, delete logs, add nodes, or raise 'ulimit -n' or the heap");
    }
  }

  private static void requireMajority(String name, List<Integer> voters, Set<Integer> answeringIds) {
    long answerCount = voters.stream().filter(answeringIds::contains).count();
    if (answerCount <= voters.size() / 2) {
      throw TidemarkException.of(ErrorCode.OVERLOADED,
          "only " + answerCount + " of the nodes " + voters + " that would hold log '" + name + "' answer");
    }
  }

  private CompletableFuture<Long> reserveAndRecord(Map<Integer, List<Long>> noncesByNodeId) {
    List<CompletableFuture<Long>> reservations = budgets.reserveSpace(votersByName, settings.maxBytes());
    List<List<Integer>> voters = List.copyOf(votersByName.values());
    return CompletableFuture.allOf(reservations.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> appendRecords(IntStream.range(0, names.size())
            .mapToObj(index -> new CatalogRecord.Placement(voters.get(index), reservations.get(index).join())).toList(),
            noncesByNodeId));
  }

  /** The records are appended in one task, so no other creation comes between them. */
  private CompletableFuture<Long> appendRecords(List<CatalogRecord.Placement> placements,
      Map<Integer, List<Long>> noncesByNodeId) {
    if (request.partitionCount() == 0) {
      CatalogRecord.Placement placement = placements.getFirst();
      return context.appendRecord(new CatalogRecord.LogCreated(request.name(), request.token(), placement.voters(),
          placement.selectNonces(noncesByNodeId), settings, placement.budgetBytes(), context.logIdBase,
          request.firstOffset()));
    }
    placements.stream().skip(1).forEach(_ -> context.appendRecord(new CatalogRecord.LogIdReserved()));
    return context.appendRecord(new CatalogRecord.PartitionsCreated(request.name(), request.token(), placements,
        noncesByNodeId, settings, context.logIdBase, request.firstOffset()));
  }

  private void requireOpen() {
    if (context.isClosed()) {
      throw ControllerContext.createClosedException();
    }
  }
}
