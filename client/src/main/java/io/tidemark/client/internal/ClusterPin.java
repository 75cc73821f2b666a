package io.tidemark.client.internal;

import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Handshake;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The one cluster that a client talks to. Addresses are reused, so every connection is checked against it. */
public final class ClusterPin {
  private final @Nullable Supplier<String> nodeUuid;
  private String clusterId;
  private String clusterUuid = "";

  /** Pins the first cluster that answers, among those named {@code clusterId} unless that is empty. */
  ClusterPin(String clusterId) {
    this.clusterId = clusterId;
    nodeUuid = null;
  }

  /** Pins a node's own cluster. {@code nodeUuid} gives its UUID, or an empty string while the node has none. */
  public ClusterPin(String clusterId, Supplier<String> nodeUuid) {
    this.clusterId = clusterId;
    this.nodeUuid = nodeUuid;
  }

  /** Returns whether the cluster's name is known. */
  boolean isPinned() {
    return !clusterId.isEmpty();
  }

  /** Returns the UUID of the pinned cluster, or an empty string. */
  String getUuid() {
    return clusterUuid;
  }

  /** Returns false if the two nodes state different names or different UUIDs. */
  static boolean mayShareCluster(Handshake.Accepted first, Handshake.Accepted second) {
    if (first.clusterId().isEmpty() || second.clusterId().isEmpty()) {
      return !hasUuid(first) && !hasUuid(second);
    }
    return first.clusterId().equals(second.clusterId())
        && (!hasUuid(first) || !hasUuid(second) || first.clusterUuid().equals(second.clusterUuid()));
  }

  private static boolean hasUuid(Handshake.Accepted node) {
    return !node.clusterUuid().isEmpty() && !node.clusterUuid().equals(Handshake.Accepted.UNFOUNDED);
  }

  /** Returns whether the node has another UUID than the pinned cluster. */
  boolean hasOtherUuid(Handshake.Accepted node) {
    return !clusterUuid.isEmpty() && hasUuid(node) && !clusterUuid.equals(node.clusterUuid());
  }

  /** Returns why the node that has answered is not one of this cluster, if it is not. */
  Optional<String> checkNode(Handshake.Accepted node) {
    String expectedUuid = nodeUuid == null ? clusterUuid : nodeUuid.get();
    if (node.clusterId().isEmpty()) {
      // A cluster gets its UUID only when all its nodes state their cluster.
      return expectedUuid.isEmpty()
          ? Optional.empty()
          : Optional.of("it runs an older release, so it is no member of cluster " + Names.quote(clusterId));
    }
    if (!clusterId.isEmpty() && !clusterId.equals(node.clusterId())) {
      return Optional
          .of("it belongs to cluster " + Names.quote(node.clusterId()) + ", not to " + Names.quote(clusterId));
    }
    boolean isUnfounded = node.clusterUuid().equals(Handshake.Accepted.UNFOUNDED);
    if (!expectedUuid.isEmpty() && !node.clusterUuid().isEmpty() && !expectedUuid.equals(node.clusterUuid())) {
      return Optional.of(isUnfounded
          ? "it was formatted and is waiting for the other founders"
          : "it belongs to another cluster named " + Names.quote(clusterId) + ", which was formatted separately");
    }
    clusterId = node.clusterId();
    if (clusterUuid.isEmpty() && !isUnfounded) {
      clusterUuid = node.clusterUuid();
    }
    return Optional.empty();
  }
}
