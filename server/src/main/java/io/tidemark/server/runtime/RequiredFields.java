package io.tidemark.server.runtime;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.SessionCommand;
import java.util.Optional;

/**
 * Refuses a change that lacks the fields by which a node recognizes a late attempt or a discarded session, as those of
 * release 0.1.0 do. The checks themselves take 0 for "unchecked", because stored entries and a node's own commands
 * have no such fields.
 */
public final class RequiredFields {
  private RequiredFields() {}

  /** Returns the refusal of {@code request}, if it lacks a field that {@code clusterFormat} requires. */
  public static Optional<Failure> checkRequest(Message request, int clusterFormat) {
    return clusterFormat < FormatVersion.V3 ? Optional.empty()
        : findMissingField(request).map(field -> Failure.of(ErrorCode.UNSUPPORTED_VERSION, "the request needs a "
            + "nonzero " + field + ", so it had no effect; upgrade the client to release 0.2.0 or later"));
  }

  private static Optional<String> findMissingField(Message request) {
    return switch (request) {
      case LogRequest.ConditionalAppend conditional -> checkField("sessionToken", conditional.append().sessionToken());
      case LogRequest.Append append when append.sessionId() >= 0 -> checkField("sessionToken", append.sessionToken());
      case LogRequest.Control control -> findMissingCommandField(control);
      case ReplicaRequest.TransferLeadership transfer -> checkField("term", transfer.term());
      case ReplicaRequest.TrustDisk trust -> checkField("deadlineNanos", trust.deadlineNanos());
      case NodeRequest.CreateLog create -> checkStamp(create.token(), create.firstIndex());
      // The node adds the index itself if the client has found no running replica.
      case NodeRequest.DeleteLog delete -> checkField("token", delete.token());
      case NodeRequest.SetNodeState change -> checkStamp(change.token(), change.firstIndex());
      case NodeRequest.ChangeReplicas change -> checkStamp(change.token(), change.firstIndex());
      case AccessRequest.ChangeAccess change -> checkStamp(change.token(), change.firstIndex());
      default -> Optional.empty();
    };
  }

  private static Optional<String> findMissingCommandField(LogRequest.Control control) {
    return switch (control.command()) {
      case SessionCommand.CloseSession close -> checkField("sessionToken", close.sessionToken());
      case SessionCommand.OpenSession(String name) when name.isEmpty() -> checkField("token", control.token());
      // An epoch or a fencing token orders the attempts of these.
      case ConsumerCommand.Checkpoint checkpoint when checkpoint.epoch() != ConsumerCommand.Checkpoint.ANY_EPOCH ->
          Optional.empty();
      case PolicyCommand.SetBudget _ -> Optional.empty();
      default -> checkStamp(control.token(), control.firstIndex());
    };
  }

  private static Optional<String> checkStamp(long token, long firstIndex) {
    return checkField("token", token).or(() -> checkField("firstIndex", firstIndex));
  }

  private static Optional<String> checkField(String name, long value) {
    return value == 0 ? Optional.of(name) : Optional.empty();
  }
}
