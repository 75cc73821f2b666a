package io.tidemark.server.catalog;

import io.tidemark.archive.RestorePoint;
import io.tidemark.core.retention.SnapshotCatalog;
import io.tidemark.core.space.Budget;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Partitions;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.model.LogSettings;

/** Validates a request to create a log, on the node that receives it and on the controller. */
public final class CreateLogParser {
  /** Leaves as many offsets again that are exact in the floating-point numbers of JSON. */
  private static final long MAX_FIRST_OFFSET = 1L << 52;

  private CreateLogParser() {}

  /** Returns the settings of the log, or throws {@link IllegalArgumentException} if the request is invalid. */
  public static LogSettings parseSettings(NodeRequest.CreateLog request, int formatVersion) {
    if (Names.requireValidLogName("log name", request.name()).equals(MetadataLogDefinition.NAME)) {
      throw new IllegalArgumentException("log name '" + request.name() + "' is reserved; choose another");
    }
    if (request.partitionCount() != 0) {
      Partitions.requireValidCount(request.partitionCount());
    }
    requireValidFirstOffset(request.firstOffset().orElse(0L));
    LogSettings settings = LogSettings.DEFAULTS.withChanges(request.settings(), formatVersion);
    if (settings.maxBytes() > Budget.MAX_BYTES) {
      throw new IllegalArgumentException("max-bytes=" + settings.maxBytes() + " exceeds " + Budget.MAX_BYTES);
    }
    // The right to create a log must not give access to the archive of another.
    if (!settings.archiveOrigin().isEmpty() && (settings.archiveUri().isEmpty() || RestorePoint
        .parseSource(settings.archiveOrigin()).filter(source -> source.logName().equals(request.name())).isEmpty())) {
      throw new IllegalArgumentException("only 'tidemark log restore' sets archive-origin");
    }
    settings.snapshotKinds().forEach(SnapshotCatalog::requireValidKind);
    return settings;
  }

  /** Returns {@code firstOffset}, or throws {@link IllegalArgumentException} if no log can start there. */
  public static long requireValidFirstOffset(long firstOffset) {
    if (firstOffset < 0 || firstOffset > MAX_FIRST_OFFSET) {
      throw new IllegalArgumentException("first offset " + firstOffset + " is outside [0, " + MAX_FIRST_OFFSET + "]");
    }
    return firstOffset;
  }
}
