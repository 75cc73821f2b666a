package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.NodeState;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A request that any node answers. Each names its response; any may be answered with a {@link Failure}. A change has a
 * {@code token} and a {@code firstIndex} as in {@link LogRequest.Control}. Unless it says otherwise, the index is one
 * of the catalog, from {@link ListLogs#CATALOG_END}.
 */
public sealed interface NodeRequest extends Message {
  /** Answered with {@link Response.Done} by the connection's event loop. */
  @WireTag(1)
  record Ping() implements NodeRequest {}

  /**
   * Asks the node to send a ping with a large payload to each of {@code peerIds}. Answered with
   * {@link StatusResponse.ProbeResult} once {@code requiredCount} of them have replied. Needs format 3.
   */
  @WireTag(166)
  record ProbeLinks(List<Integer> peerIds, int requiredCount) implements NodeRequest {}

  /**
   * Asks the node to measure for how long its threads wait for processors. Answered with
   * {@link StatusResponse.ProbeResult}. Needs format 3.
   */
  @WireTag(158)
  record ProbeCpu() implements NodeRequest {}

  /** Answered at once with {@link StatusResponse.LeaderList}, from what the node's own replicas know. */
  @WireTag(169)
  record ListLeaders(List<Long> logIds) implements NodeRequest {}

  /** Answered with {@link StatusResponse.History}, for the points that end after {@code fromMillis}. Needs format 3. */
  @WireTag(140)
  record GetHistory(long logId, long fromMillis) implements NodeRequest {}

  /**
   * Answered with {@link Response.ClusterDescription}.
   *
   * @param proxySearch asks for a {@link ReadResponse.ProxyList} instead; a node before format 3 ignores it
   */
  @WireTag(2)
  record DescribeCluster(Optional<ProxySearch> proxySearch) implements NodeRequest {
    /** Asks for the description. */
    public DescribeCluster() {
      this(Optional.empty());
    }
  }

  /**
   * Selects all read proxies, or with {@code nearOnly} those on the sender's host or in {@code rack}.
   *
   * @param includesStates whether to add the silent proxies, and each one's usage
   * @param includesReaders whether that names logs and consumers; cleared unless the sender administers the cluster
   */
  record ProxySearch(boolean nearOnly, String rack, boolean includesStates, boolean includesReaders) {
    /** Selects what an operator is shown. */
    public static final ProxySearch FOR_OPERATOR = new ProxySearch(false, "", true, true);

    /** Selects running proxies. */
    public ProxySearch(boolean nearOnly, String rack) {
      this(nearOnly, rack, false, false);
    }

    /** Returns this search for a sender who may not see every log. */
    public ProxySearch withoutReaders() {
      return new ProxySearch(nearOnly, rack, includesStates, false);
    }
  }

  /**
   * Answered with {@link Response.LogLocation}.
   *
   * @param requiresConfirmation if false, a log that the node knows is resolved without a majority, or by a catalog
   *        that was confirmed within the last second
   */
  @WireTag(3)
  record ResolveLog(String name, boolean requiresConfirmation) implements NodeRequest {
    /** Accepts an unconfirmed answer. */
    public ResolveLog(String name) {
      this(name, false);
    }
  }

  /**
   * Answered with a {@link Response.LogList} in the order of ids, which reflects every acknowledged creation.
   *
   * @param fromLogId 0, or the {@code nextLogId} of the previous page
   * @param nodeId 0, or a node whose replicas to list, that of the metadata log included
   * @param acceptsUnconfirmed whether the node answers from its own catalog if no majority confirms that
   */
  @WireTag(4)
  record ListLogs(long fromLogId, int maxCount, int nodeId, boolean acceptsUnconfirmed) implements NodeRequest {
    /** Answered with no log, and with the index of the catalog's next record as {@code nextLogId}. */
    public static final ListLogs CATALOG_END = new ListLogs(Long.MAX_VALUE, 1, 0);

    /** Asks for a confirmed page. */
    public ListLogs(long fromLogId, int maxCount, int nodeId) {
      this(fromLogId, maxCount, nodeId, false);
    }

    /** Asks for all logs at once. */
    public ListLogs() {
      this(0, Integer.MAX_VALUE, 0);
    }
  }

  /**
   * Answered with {@link Response.LogLocation} once the log accepts appends.
   *
   * @param token a random nonzero number; a retry with the same token succeeds if the first attempt did
   * @param firstOffset replaces the end offset of the deleted logs of that name; a positive one needs format 3
   * @param partitionCount 0 for an unpartitioned log; otherwise it needs format 3, and the answer locates partition 0
   */
  @WireTag(5)
  record CreateLog(String name, Map<String, String> settings, long token, String actor, long firstIndex,
      Optional<Long> firstOffset, int partitionCount) implements NodeRequest, ControllerRequest {
    /** Creates a request without {@code firstIndex}. */
    public CreateLog(String name, Map<String, String> settings, long token, String actor) {
      this(name, settings, token, actor, 0, Optional.empty(), 0);
    }
  }

  /**
   * Has the next log of {@code name} start at or above {@code endOffset}, as after a deletion. Repeating it changes
   * nothing. Needs format 4. Answered with the {@link Response.Offsets} that such a log would have.
   */
  @WireTag(234)
  record ReserveOffsets(String name, long endOffset) implements NodeRequest {}

  /**
   * Deletes a log, or all partitions of one if {@code logId} is the first. Answered with {@link Response.Done}, also if
   * the log is already deleted. {@code firstIndex} is the log's own.
   */
  @WireTag(6)
  record DeleteLog(long logId, String actor, long token, long firstIndex) implements NodeRequest {}

  /**
   * Answered with {@link StatusResponse.NodeDescription}, whose size does not depend on the cluster's.
   *
   * @param probesDisk whether the node first writes and flushes a file, and fails if it cannot; 0.1.0 ignores it
   */
  @WireTag(80)
  record DescribeNode(boolean probesDisk) implements NodeRequest {
    /** Creates a request that does not wait for the disk. */
    public DescribeNode() {
      this(false);
    }
  }

  /** Answered with {@link Response.NodeList}, from the node's own catalog if the controller does not answer. */
  @WireTag(81)
  record ListNodes() implements NodeRequest, ControllerRequest {}

  /** Drains, undrains or begins to decommission a node. Answered with {@link Response.Done} once that is recorded. */
  @WireTag(82)
  record SetNodeState(int nodeId, NodeState state, String actor, long token,
      long firstIndex) implements NodeRequest, ControllerRequest {
    /** Creates a request without {@code token} and {@code firstIndex}. */
    public SetNodeState(int nodeId, NodeState state, String actor) {
      this(nodeId, state, actor, 0, 0);
    }
  }

  /** Answered with {@link Response.MoveList}. */
  @WireTag(83)
  record ListMoves() implements NodeRequest, ControllerRequest {}

  /**
   * Starts to move a log. Answered with {@link Response.LogLocation} once the move is recorded.
   *
   * @param voters the new voters, or empty to keep them
   */
  @WireTag(84)
  record ChangeReplicas(long logId, List<Integer> voters, List<Integer> addedReadReplicas,
      List<Integer> removedReadReplicas, String actor, long token,
      long firstIndex) implements NodeRequest, ControllerRequest {
    /** Creates a request without {@code token} and {@code firstIndex}. */
    public ChangeReplicas(long logId, List<Integer> voters, List<Integer> addedReadReplicas,
        List<Integer> removedReadReplicas, String actor) {
      this(logId, voters, addedReadReplicas, removedReadReplicas, actor, 0, 0);
    }
  }
}
