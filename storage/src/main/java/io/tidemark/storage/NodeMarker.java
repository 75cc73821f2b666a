package io.tidemark.storage;

import io.tidemark.core.log.PersistentMarker;
import java.util.List;

/**
 * The content of a node's marker file. {@code clusterUuid}, {@code dataDirectory} and {@code address} identify its
 * writer, because a new cluster or a copy on the same host can have the same cluster id and node id.
 *
 * @param onlyFounderWithPeers whether the node founded the cluster alone, and other nodes have joined
 */
public record NodeMarker(String clusterUuid, String dataDirectory, String address, boolean onlyFounderWithPeers,
    List<LogMarker> logs) {
  /** The marker of the node's replica of one log. */
  public record LogMarker(long logId, PersistentMarker marker) {}
}
