package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import java.util.Map;

/** A request that any node answers. Each names its response; any may be answered with a {@link Failure}. */
public sealed interface NodeRequest extends Message {
  /** Answered with {@link Response.Done} by the connection's event loop. */
  @WireTag(1)
  record Ping() implements NodeRequest {}

  /** Answered with {@link Response.ClusterDescription}. */
  @WireTag(2)
  record DescribeCluster() implements NodeRequest {}

  /** Answered with {@link Response.LogLocation}. A log that the node knows is resolved without a majority. */
  @WireTag(3)
  record ResolveLog(String name) implements NodeRequest {}

  /** Answered with {@link Response.LogList}, which includes every log whose creation was acknowledged. */
  @WireTag(4)
  record ListLogs() implements NodeRequest {}

  /**
   * Answered with {@link Response.LogLocation} once the log accepts appends.
   *
   * @param token a random nonzero number; a retry with the same token succeeds if the first attempt did
   */
  @WireTag(5)
  record CreateLog(String name, Map<String, String> settings, long token, String actor) implements NodeRequest {}

  /** Answered with {@link Response.Done}, also if the log is already deleted. */
  @WireTag(6)
  record DeleteLog(long logId, String actor) implements NodeRequest {}
}
