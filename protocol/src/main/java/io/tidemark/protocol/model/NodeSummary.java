package io.tidemark.protocol.model;

/**
 * A member of the cluster and its share of the work.
 *
 * @param downSinceMillis when the controller found the node unreachable, or 0 if it is up
 * @param repairAtMillis for a node that is down, when its replicas are due to be replaced; otherwise 0
 * @param capacityBytes the disk space that the node's logs may use together, or 0 if the node has never run
 * @param usedBytes the size of the node's logs, as their leaders last reported it
 * @param leaderBytesPerSecond the appends to the logs that the node leads
 */
public record NodeSummary(NodeInfo node, NodeState state, long downSinceMillis, long repairAtMillis, long capacityBytes,
    long usedBytes, int replicaCount, int leaderCount, long leaderBytesPerSecond, boolean metadataVoter) {

  public boolean isUp() {
    return downSinceMillis == 0;
  }
}
