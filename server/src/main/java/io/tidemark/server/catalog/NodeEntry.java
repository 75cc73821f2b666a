package io.tidemark.server.catalog;

import io.tidemark.protocol.model.NodeInfo;
import io.tidemark.protocol.model.NodeState;

/**
 * What the catalog holds about a node.
 *
 * @param capacityBytes the disk space that its logs may use together, or 0 for a founder that has never answered
 * @param downSinceMillis when the controller found it unreachable, or 0 if it is up
 * @param bootNonce identifies the node's durability markers when it last answered, or 0
 * @param rackOutageMillis when its rack had last been in an outage at the time of this entry, or 0
 */
public record NodeEntry(NodeInfo node, long capacityBytes, NodeState state, long downSinceMillis, long bootNonce,
    long rackOutageMillis) {
  /** A capacity that is taken from the file system differs a little after every restart. */
  private static final int CAPACITY_TOLERANCE_DIVISOR = 128;

  public NodeEntry(NodeInfo node, long capacityBytes, NodeState state, long downSinceMillis, long bootNonce) {
    this(node, capacityBytes, state, downSinceMillis, bootNonce, 0);
  }

  public int getNodeId() {
    return node.nodeId();
  }

  public boolean isUp() {
    return downSinceMillis == 0;
  }

  /** Returns whether the node is up and has not been drained. */
  public boolean isServing() {
    return isUp() && state == NodeState.ACTIVE;
  }

  /** Returns whether this entry needs no update for a running node with these properties. */
  public boolean describes(NodeInfo runningNode, long runningCapacityBytes, long runningBootNonce) {
    return isUp() && node.equals(runningNode) && bootNonce == runningBootNonce
        && Math.abs(capacityBytes - runningCapacityBytes) <= runningCapacityBytes / CAPACITY_TOLERANCE_DIVISOR;
  }

  public NodeEntry withState(NodeState newState) {
    return new NodeEntry(node, capacityBytes, newState, downSinceMillis, bootNonce, rackOutageMillis);
  }
}
