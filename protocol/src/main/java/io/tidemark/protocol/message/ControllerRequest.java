package io.tidemark.protocol.message;

import io.tidemark.protocol.codec.WireTag;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import io.tidemark.protocol.model.NodeInfo;
import java.util.List;

/**
 * A request that the controller answers. It travels in a {@link LogRequest.CallController}. Those that are also a
 * {@link NodeRequest} come from clients, and the node that receives them passes them on.
 */
public sealed interface ControllerRequest
    permits NodeRequest.CreateLog, NodeRequest.ListNodes, NodeRequest.SetNodeState, NodeRequest.ListMoves,
    NodeRequest.ChangeReplicas, ControllerRequest.RegisterNode, ControllerRequest.ReportSilentNode,
    ControllerRequest.ReportLogs, ControllerRequest.AdoptLog {

  /** From a node that is new, has changed, or is listed as down. Answered with {@link Response.Done}. */
  @WireTag(200)
  record RegisterNode(NodeInfo node) implements ControllerRequest {}

  /** From a node whose probes of another have failed. Answered with {@link Response.Done}. */
  @WireTag(201)
  record ReportSilentNode(int nodeId) implements ControllerRequest {}

  /**
   * From the leader of logs whose leader, budget or use has changed. Answered with {@link Response.Done}.
   *
   * @param catalogOffset the prefix of the metadata log that the sender has read
   */
  @WireTag(202)
  record ReportLogs(int leaderId, long catalogOffset, List<LogReport> reports) implements ControllerRequest {}

  /**
   * From the leader of a log that the catalog lacks or locates wrongly. Answered with {@link Response.Done}. Needs
   * format 2.
   *
   * @param membership the newest committed one
   * @param members the nodes of {@code membership}, which the catalog may lack too
   */
  @WireTag(145)
  record AdoptLog(long logId, String name, Membership membership, List<NodeInfo> members, LogSettings initialSettings,
      long initialBudgetBytes, long firstOffset, int partitionCount) implements ControllerRequest {}

  /** The use of one log, as its leader of {@code term} sees it. */
  record LogReport(long logId, long term, RetentionResponse.Usage usage) {}
}
