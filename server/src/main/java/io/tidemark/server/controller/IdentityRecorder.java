package io.tidemark.server.controller;

import io.tidemark.client.TidemarkException;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.ControllerRequest;
import io.tidemark.protocol.message.StatusResponse;
import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;
import io.tidemark.server.catalog.Catalog;
import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.NodeEntry;
import io.tidemark.server.cluster.ClusterIdentity;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records what the nodes know and the catalog lacks: the cluster's UUID, and the logs and epochs that a restore has
 * lost.
 */
final class IdentityRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(IdentityRecorder.class);

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private boolean identifying;
  private boolean raisingEpoch;

  IdentityRecorder(ControllerContext context, NodeRegistry nodes) {
    this.context = context;
    this.nodes = nodes;
  }

  /** A UUID that any member has is kept, because that member talks to no cluster with another. */
  void onTick() {
    if (identifying || context.catalog.getFormatVersion() < FormatVersion.V2
        || !context.catalog.getClusterUuid().isEmpty()) {
      return;
    }
    identifying = true;
    String ownUuid = context.nodeDirectory.getIdentity().suggestUuid();
    List<CompletableFuture<Optional<StatusResponse.NodeDescription>>> answers = ownUuid.isEmpty()
        ? nodes.listMembers().stream()
            .map(member -> context.loop.describeNode(member.node(), ControllerContext.CALL_TIMEOUT))
            .toList()
        : List.of();
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new)).thenRun(() -> context.runGuarded(() -> {
      String uuid = Stream.concat(Stream.of(ownUuid),
          answers.stream().flatMap(answer -> answer.join().stream()).map(StatusResponse.NodeDescription::clusterUuid))
          .filter(text -> !text.isEmpty()).findFirst()
          .orElseGet(() -> ClusterIdentity.drawUuid(context.loop.random()));
      context.appendRecord(new CatalogRecord.ClusterIdentified(uuid));
    }));
  }

  /**
   * Starts over with a higher epoch if a log was fenced by a later controller than this. If that is a successor, the
   * record is refused; otherwise it belongs to a history that a restore has discarded.
   */
  void checkFencingToken(long fencingToken) {
    long epoch = fencingToken >>> Integer.SIZE;
    Catalog catalog = context.catalog;
    if (!raisingEpoch && epoch > catalog.getControllerEpoch() + catalog.getEpochBase()
        && catalog.getFormatVersion() >= FormatVersion.V2) {
      raisingEpoch = true;
      context.appendRecord(new CatalogRecord.FencingRaised(epoch)).thenRun(context::close);
    }
  }

  CompletableFuture<?> adoptLog(ControllerRequest.AdoptLog request) {
    requireValid(request);
    Catalog catalog = context.catalog;
    if (catalog.getFormatVersion() < FormatVersion.V2 || catalog.isDeleted(request.logId())
        || !catalog.isBehind(request.logId(), request.membership())) {
      return CompletableFuture.completedFuture(null);
    }
    if (catalog.isNameTaken(request.name(), request.logId())) {
      throw TidemarkException.of(ErrorCode.LOG_EXISTS, "the log with id " + request.logId() + " on the nodes "
          + request.membership().listMembers() + " stays unlisted until the other log named '" + request.name()
          + "' is deleted");
    }
    request.members().stream().filter(node -> nodes.findEntry(node.nodeId()).isEmpty())
        .forEach(node -> nodes.writeEntry(new NodeEntry(node, 0, NodeState.ACTIVE, 0, 0), "", 0));
    LOGGER.warn("the catalog is older than log {}, which it now lists on the nodes {}", request.name(),
        request.membership().listMembers());
    return context.appendRecord(new CatalogRecord.LogAdopted(new LogDescriptor(request.logId(), request.name(),
        request.membership(), request.initialSettings(), request.initialBudgetBytes(), request.firstOffset(),
        request.partitionCount()),
        catalog.findById(request.logId()).isPresent()));
  }

  private static void requireValid(ControllerRequest.AdoptLog request) {
    Partitions.requireValidName("log name", request.name());
    OptionalInt partition = Partitions.findIndex(request.name());
    if (partition.isEmpty()
        ? request.partitionCount() != 0
        : partition.getAsInt() >= Partitions.requireValidCount(request.partitionCount())) {
      throw new IllegalArgumentException(
          "partitionCount=" + request.partitionCount() + " does not match log '" + request.name() + "'");
    }
    request.members().forEach(node -> Names.requireValidName("rack", node.rack()));
    List<Integer> voters = request.membership().voters();
    List<Integer> memberIds = request.membership().listMembers();
    if (request.logId() < 0 || voters.isEmpty() || Set.copyOf(voters).size() != voters.size()
        || memberIds.getFirst() < 1
        || !request.members().stream().map(NodeInfo::nodeId).allMatch(memberIds::contains)) {
      throw new IllegalArgumentException("logId=" + request.logId() + " with the members " + memberIds + " is no log");
    }
  }
}
