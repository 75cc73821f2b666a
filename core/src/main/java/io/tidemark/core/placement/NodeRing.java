package io.tidemark.core.placement;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Orders nodes by a hash of their ids, so that the nodes of one machine or rack are not neighbours. */
public final class NodeRing {
  private NodeRing() {}

  /** Returns up to {@code count} of {@code nodeIds} that follow {@code ownId} on the ring. */
  public static List<Integer> findSuccessors(int ownId, Collection<Integer> nodeIds, int count) {
    long ownPosition = hashNode(ownId, 0);
    return nodeIds.stream().filter(nodeId -> nodeId != ownId)
        .sorted(Comparator.comparing(nodeId -> hashNode(nodeId, 0) - ownPosition, Long::compareUnsigned)).limit(count)
        .toList();
  }

  /** Is injective in {@code nodeId}, since each step is invertible. */
  static long hashNode(int nodeId, long salt) {
    long hash = (nodeId + salt * 0xD1B5_4A32_D192_ED03L) * 0x9E37_79B9_7F4A_7C15L;
    hash = (hash ^ hash >>> 32) * 0xD6E8_FEB8_6659_FD93L;
    return hash ^ hash >>> 32;
  }
}
