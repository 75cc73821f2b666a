package io.tidemark.client.internal;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.message.StatusResponse;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request that changes something a token, and a position that its receiver has reached before the first
 * attempt. With both, the receiver can refuse an attempt that arrives late, however late.
 */
final class CommandStamps {
  private CommandStamps() {}

  /** Returns the query for the position that {@code request} needs, or null if it has one or needs none. */
  static @Nullable Message findQuery(Message request) {
    if (request instanceof LogRequest.Control control) {
      // The fencing token of a budget already orders its attempts.
      boolean isExempt =
          control.token() == 0 || !hasEffect(control) || control.command() instanceof PolicyCommand.SetBudget;
      return isExempt || control.firstIndex() != 0 ? null : new ReplicaRequest.DescribeReplica(control.logId());
    }
    if (request instanceof ReplicaRequest.TransferLeadership transfer) {
      return transfer.term() != 0 ? null : new ReplicaRequest.DescribeReplica(transfer.logId());
    }
    return changesCatalog(request) ? NodeRequest.ListLogs.CATALOG_END : null;
  }

  /**
   * Returns {@code request} with the position in the answer to its query.
   *
   * @param token for a request that has none
   */
  static Message addStamp(Message request, Response answer, long token) {
    if (answer instanceof StatusResponse.ReplicaReport report) {
      if (request instanceof ReplicaRequest.TransferLeadership transfer) {
        return new ReplicaRequest.TransferLeadership(transfer.logId(), transfer.nodeId(), report.status().term());
      }
      LogRequest.Control control = (LogRequest.Control) request;
      return new LogRequest.Control(control.logId(), control.token(), control.actor(), control.command(),
          report.nextIndex()).withPrecondition(control.precondition());
    }
    long index = answer instanceof Response.LogList list ? list.nextLogId() : 0;
    if (request instanceof NodeRequest.CreateLog create) {
      return new NodeRequest.CreateLog(create.name(), create.settings(), create.token(), create.actor(), index,
          create.firstOffset(), create.partitionCount());
    }
    if (request instanceof NodeRequest.SetNodeState change) {
      return new NodeRequest.SetNodeState(change.nodeId(), change.state(), change.actor(), token, index);
    }
    if (request instanceof NodeRequest.ChangeReplicas change) {
      return new NodeRequest.ChangeReplicas(change.logId(), change.voters(), change.addedReadReplicas(),
          change.removedReadReplicas(), change.actor(), token, index);
    }
    AccessRequest.ChangeAccess change = (AccessRequest.ChangeAccess) request;
    return new AccessRequest.ChangeAccess(change.token(), change.change(), index);
  }

  /** Returns whether {@code request} changes anything that a user can observe. */
  static boolean hasEffect(Message request) {
    if (request instanceof LogRequest.Control control) {
      // An anonymous session whose id nobody learns changes nothing that a user can observe.
      return !(control.command() instanceof SessionCommand.OpenSession open && open.name().isEmpty());
    }
    return changesCatalog(request instanceof LogRequest.CallController call ? call.request() : request)
        || request instanceof NodeRequest.DeleteLog || request instanceof SnapshotRequest.FinishSnapshot
        || request instanceof ReplicaRequest.TransferLeadership || request instanceof ReplicaRequest.TrustDisk;
  }

  /** Returns whether {@code refusal} also holds for the earlier attempts of {@code request}. */
  static boolean isFinal(Message request, Failure refusal) {
    // No attempt outlasts its log, and the id of an upload serves as its token.
    return refusal.conclusive() && !refusal.isExpiry() || refusal.code() == ErrorCode.UNKNOWN_LOG
        || request instanceof SnapshotRequest.FinishSnapshot;
  }

  private static boolean changesCatalog(Object request) {
    return request instanceof NodeRequest.CreateLog || request instanceof NodeRequest.SetNodeState
        || request instanceof NodeRequest.ChangeReplicas || request instanceof AccessRequest.ChangeAccess;
  }
}
