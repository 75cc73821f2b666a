package io.tidemark.storage.marker;

import io.tidemark.core.log.PersistentMarker;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;

/**
 * The content of a node's marker file. {@code clusterUuid}, {@code dataDirectory} and {@code address} identify its
 * writer, because a new cluster or a copy on the same host can have the same cluster id and node id.
 *
 * @param joinedNodes the other members if this node founded the cluster alone, otherwise empty
 * @param hostId identifies the host across reboots; 0 before format 4
 */
public record NodeMarker(String clusterUuid, String dataDirectory, String address, List<NodeInfo> joinedNodes,
    List<LogMarker> logs, long hostId) {
  /** Describes a marker of format 3. */
  public NodeMarker(String clusterUuid, String dataDirectory, String address, List<NodeInfo> joinedNodes,
      List<LogMarker> logs) {
    this(clusterUuid, dataDirectory, address, joinedNodes, logs, 0);
  }

  /** The marker of the node's replica of one log. */
  public record LogMarker(long logId, PersistentMarker marker) {}
}
