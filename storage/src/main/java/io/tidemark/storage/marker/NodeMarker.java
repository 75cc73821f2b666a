package io.tidemark.storage.marker;

import io.tidemark.core.log.PersistentMarker;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;

/**
 * The content of a node's marker file. {@code clusterUuid}, {@code dataDirectory} and {@code address} identify its
 * writer, because a new cluster or a copy on the same host can have the same cluster id and node id.
 *
 * @param joinedNodes the other members if this node founded the cluster alone, otherwise empty
 */
public record NodeMarker(String clusterUuid, String dataDirectory, String address, List<NodeInfo> joinedNodes,
    List<LogMarker> logs) {
  /** The marker of the node's replica of one log. */
  public record LogMarker(long logId, PersistentMarker marker) {}
}
