package io.tidemark.server.catalog;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.placement.RackAwarePlacement;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;
import java.util.Map;

/** The name, settings and budget of the metadata log, which are equal in every cluster. */
public final class MetadataLogDefinition {
  public static final String NAME = "tidemark.metadata";

  private static final long BUDGET_BYTES = 256 << 20;
  private static final LogSettings SETTINGS = LogSettings.DEFAULTS.withChanges(Map.of("segment-bytes", "1MiB"));

  private MetadataLogDefinition() {}

  /** Returns the metadata log of a cluster with these founders. Every founder computes the same. */
  public static LogDescriptor createDescriptor(List<NodeInfo> founders) {
    return createDescriptor(Membership.createInitial(RackAwarePlacement.chooseVoters(founders)));
  }

  public static LogDescriptor createDescriptor(Membership membership) {
    return new LogDescriptor(LogDescriptor.METADATA_LOG_ID, NAME, membership, SETTINGS, BUDGET_BYTES, 0);
  }
}
