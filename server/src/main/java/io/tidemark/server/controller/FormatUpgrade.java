package io.tidemark.server.controller;

import io.tidemark.server.catalog.CatalogRecord;
import io.tidemark.server.catalog.NodeEntry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's format once every member reads the new one. All members must say so in one round of probes: an
 * earlier answer proves nothing, because the node may since have returned to the old release on an empty disk.
 */
final class FormatUpgrade {
  private static final Logger LOGGER = LoggerFactory.getLogger(FormatUpgrade.class);
  private static final long ROUND_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final ControllerContext context;
  private final NodeRegistry nodes;
  private long nextRoundNanos;
  private boolean probing;
  /** The member that ended the last round, or 0. It is asked first, so that waiting costs one probe per round. */
  private int blockingNodeId;

  FormatUpgrade(ControllerContext context, NodeRegistry nodes) {
    this.context = context;
    this.nodes = nodes;
    nextRoundNanos = context.eventLoop.getNanoTime() + ROUND_INTERVAL_NANOS;
  }

  void onTick() {
    if (probing || context.catalog.getFormatVersion() >= context.ownFormatVersion
        || context.eventLoop.getNanoTime() - nextRoundNanos < 0) {
      return;
    }
    probing = true;
    List<NodeEntry> members = nodes.listMembers();
    boolean isBlocked = members.stream().anyMatch(member -> member.getNodeId() == blockingNodeId);
    Map<Integer, CompletableFuture<Boolean>> answers = new TreeMap<>();
    members.stream().map(NodeEntry::getNodeId).filter(nodeId -> !isBlocked || nodeId == blockingNodeId)
        .forEach(nodeId -> answers.put(nodeId, nodes.probeNode(nodeId).thenApply(
            answer -> answer.filter(node -> node.formatVersion() >= context.ownFormatVersion).isPresent())));
    CompletableFuture.allOf(answers.values().toArray(CompletableFuture[]::new))
        .whenComplete((_, _) -> context.runGuarded(() -> finishRound(answers)));
  }

  private void finishRound(Map<Integer, CompletableFuture<Boolean>> answers) {
    int previousNodeId = blockingNodeId;
    blockingNodeId = answers.entrySet().stream().filter(answer -> !answer.getValue().join()).map(Map.Entry::getKey)
        .findFirst().orElse(0);
    if (blockingNodeId == 0 && nodes.listMembers().stream().map(NodeEntry::getNodeId).allMatch(answers::containsKey)) {
      nodes.requireFormat(context.ownFormatVersion);
      // The upgrade steps of each release wait for its own version's line, also if that release is skipped.
      int firstVersion = context.catalog.getFormatVersion() + 1;
      context.appendRecord(new CatalogRecord.FormatRaised(context.ownFormatVersion))
          .thenRun(() -> IntStream.rangeClosed(firstVersion, context.ownFormatVersion)
              .forEach(version -> LOGGER.info("the cluster now uses format version {}", version)));
      return;
    }
    if (blockingNodeId != 0 && blockingNodeId != previousNodeId) {
      LOGGER.warn("the cluster keeps format version {} until node {} runs this release or is decommissioned",
          context.catalog.getFormatVersion(), blockingNodeId);
    }
    probing = false;
    nextRoundNanos = context.eventLoop.getNanoTime() + (blockingNodeId == 0 ? 0 : ROUND_INTERVAL_NANOS);
  }
}
