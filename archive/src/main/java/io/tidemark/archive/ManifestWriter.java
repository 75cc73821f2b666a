package io.tidemark.archive;

import java.util.List;
import java.util.Map;

/**
 * Which history of a log stored a {@link Manifest}, and on which hosts. A copy of a cluster has all ids of its
 * original, except those of its hosts.
 *
 * @param generationId the log's, which changes with every election that may follow a restore
 * @param hostIdsByNodeId those of the voters, as far as they were known
 * @param pinKey the pin on the instance from which this one was forked, or empty
 * @param replaced the manifests of the log's other instances that the same hosts wrote earlier
 */
public record ManifestWriter(long generationId, Map<Integer, Long> hostIdsByNodeId, String pinKey,
    List<ManifestId> replaced) {
  /** Identifies one manifest, so that a statement about it ends when its instance stores another. */
  public record ManifestId(String instance, long lastIndex, long timeMillis) {}
}
