package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.model.NodeSummary;
import java.util.List;

/** Describes nodes for operators. */
public final class NodeSummaries {
  private NodeSummaries() {}

  /** Returns the nodes with what the catalog holds; the figures that only the controller has are 0. */
  public static List<NodeSummary> summarizeCatalog(Catalog catalog) {
    return catalog.getNodes().stream().map(entry -> summarizeNode(catalog, entry, 0, 0, 0, 0)).toList();
  }

  public static NodeSummary summarizeNode(Catalog catalog, NodeEntry entry, long repairAtMillis, long usedBytes,
      int leaderCount, long leaderBytesPerSecond) {
    boolean isMetadataVoter = catalog.findById(LogDescriptor.METADATA_LOG_ID)
        .filter(log -> log.descriptor().voters().contains(entry.getNodeId())).isPresent();
    return new NodeSummary(entry.node(), entry.state(), entry.downSinceMillis(), repairAtMillis, entry.capacityBytes(),
        usedBytes, catalog.getReplicaCount(entry.getNodeId()), leaderCount, leaderBytesPerSecond, isMetadataVoter);
  }
}
