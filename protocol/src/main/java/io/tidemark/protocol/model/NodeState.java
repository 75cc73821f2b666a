package io.tidemark.protocol.model;

/** What an operator has decided about a node. Encoded by ordinal: add new states at the end. */
public enum NodeState {
  ACTIVE,
  /** Keeps its replicas, but hands over its leaderships and takes no replica that another node can take. */
  DRAINED,
  /** Is drained, and its replicas move to other nodes. */
  DECOMMISSIONING,
  /** Has left the cluster. Its id is never used again. */
  REMOVED
}
