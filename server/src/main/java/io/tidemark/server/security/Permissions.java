package io.tidemark.server.security;

import io.tidemark.core.log.LogDescriptor;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.ConsumerCommand;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.NodeRequest;
import io.tidemark.protocol.message.PolicyCommand;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReplicaRequest;
import io.tidemark.protocol.message.SessionCommand;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotRequest;
import io.tidemark.protocol.model.Right;
import java.util.OptionalLong;

/** The permission of each request, for every listener. A request that is not listed here is for nodes only. */
public final class Permissions {
  private Permissions() {}

  /** Returns what {@code request} needs, given the name of its log. */
  public static Permission forRequest(LogRequest request, String logName) {
    if (request.logId() == LogDescriptor.METADATA_LOG_ID) {
      return request instanceof LogRequest.Control ? Permission.NODE : forMetadataLog(forOrdinaryLog(request, logName));
    }
    return forOrdinaryLog(request, logName);
  }

  /** Returns what {@code command} needs on an ordinary log. */
  public static Permission forCommand(Command command, String logName) {
    Permission admin = Permission.of(Right.ADMIN, logName);
    return switch (command) {
      case SessionCommand.DeleteSession _ -> admin;
      case SessionCommand _ -> Permission.of(Right.APPEND, logName);
      case ConsumerCommand.RegisterConsumer register -> Permission.ofCheckpoint(logName, register.name());
      case ConsumerCommand.DeclareConsumer declare -> Permission.ofCheckpoint(logName, declare.name());
      case ConsumerCommand.OpenConsumer open -> Permission.ofCheckpoint(logName, open.name());
      case ConsumerCommand.Checkpoint checkpoint -> Permission.ofCheckpoint(logName, checkpoint.name());
      case ConsumerCommand.RewindConsumer rewind -> Permission.ofCheckpoint(logName, rewind.name());
      case ConsumerCommand.ResumeConsumer resume -> Permission.ofCheckpoint(logName, resume.name());
      case ConsumerCommand.RecordRead read -> Permission.ofCheckpoint(logName, read.name());
      case ConsumerCommand.ReopenConsumer reopen -> Permission.ofCheckpoint(logName, reopen.name());
      case ConsumerCommand.UnregisterConsumer unregister ->
          new Permission.Either(Permission.ofCheckpoint(logName, unregister.name()), admin);
      case SnapshotCommand.BeginSnapshot _ -> Permission.of(Right.SNAPSHOT, logName);
      case SnapshotCommand.AbortSnapshot _ -> Permission.of(Right.SNAPSHOT, logName);
      case SnapshotCommand.PublishExternalSnapshot _ -> Permission.of(Right.SNAPSHOT, logName);
      case ConsumerCommand.EvictConsumer _ -> admin;
      case PolicyCommand.Trim _ -> admin;
      case PolicyCommand.ResumeKafkaReads _ -> admin;
      case PolicyCommand.UpdateSettings _ -> admin;
      default -> Permission.NODE;
    };
  }

  /** Returns the id of the log that {@code message} concerns, if it names one by id. */
  static OptionalLong findLogId(Message message) {
    return switch (message) {
      case LogRequest request -> OptionalLong.of(request.logId());
      case NodeRequest.DeleteLog delete -> OptionalLong.of(delete.logId());
      default -> OptionalLong.empty();
    };
  }

  /** {@code logName} belongs to the result of {@link #findLogId}. */
  static Permission forMessage(Message message, String logName) {
    return switch (message) {
      case LogRequest request -> forRequest(request, logName);
      case NodeRequest.DeleteLog _ -> Permission.of(Right.ADMIN, logName);
      case NodeRequest.ChangeReplicas _ -> Permission.CLUSTER_ADMIN;
      case NodeRequest.SetNodeState _ -> Permission.CLUSTER_ADMIN;
      case NodeRequest.ListMoves _ -> Permission.AUTHENTICATED;
      case NodeRequest.DescribeNode _ -> Permission.CLUSTER_ADMIN;
      case NodeRequest.ListLeaders _ -> Permission.AUTHENTICATED;
      case NodeRequest.ListNodes _ -> Permission.AUTHENTICATED;
      case NodeRequest.Ping _ -> Permission.AUTHENTICATED;
      case NodeRequest.DescribeCluster _ -> Permission.AUTHENTICATED;
      // The list of a node's replicas decides whether it may stop, so it must not be a filtered one.
      case NodeRequest.ListLogs list -> list.nodeId() == 0 ? Permission.AUTHENTICATED : Permission.CLUSTER_ADMIN;
      case NodeRequest.ResolveLog resolve -> new Permission.Describe(resolve.name());
      case NodeRequest.CreateLog create -> Permission.of(Right.ADMIN, create.name());
      case NodeRequest.ReserveOffsets reserve -> Permission.of(Right.ADMIN, reserve.name());
      case ProxyRequest _ -> Permission.PROXY;
      case AccessRequest.ListAccess _ -> Permission.AUTHENTICATED;
      case AccessRequest.ChangeAccess request -> forChange(request.change());
      default -> Permission.NODE;
    };
  }

  /** Returns whether every read proxy has {@code permission}. */
  static boolean isGrantedToProxies(Permission permission) {
    return permission.equals(Permission.AUTHENTICATED) || permission.equals(Permission.PROXY)
        || permission instanceof Permission.Describe
        || permission instanceof Permission.LogRight needed && needed.right() == Right.READ;
  }

  /** Returns whether the right {@code admin} is among those that {@code permission} asks for. */
  static boolean isAdministrative(Permission permission) {
    return switch (permission) {
      case Permission.LogRight needed -> needed.right() == Right.ADMIN;
      case Permission.Either either -> isAdministrative(either.first()) || isAdministrative(either.second());
      default -> false;
    };
  }

  /** Returns whether {@code message} asks for a change to a log or to the catalog. None of these has a payload. */
  static boolean isChange(Message message) {
    return message instanceof LogRequest.Control || message instanceof ReplicaRequest.TrustDisk
        || message instanceof ReplicaRequest.TransferLeadership || isCatalogChange(message);
  }

  /** Returns whether {@code message} asks for a change that needs a majority of the metadata log. */
  private static boolean isCatalogChange(Message message) {
    return message instanceof NodeRequest.CreateLog || message instanceof NodeRequest.DeleteLog
        || message instanceof NodeRequest.SetNodeState || message instanceof NodeRequest.ChangeReplicas
        || message instanceof NodeRequest.ReserveOffsets;
  }

  static Permission forChange(AccessChange change) {
    return switch (change) {
      case AccessChange.AddGrant add -> Permission.of(Right.ADMIN, add.grant().logPattern());
      case AccessChange.RemoveGrant remove -> Permission.of(Right.ADMIN, remove.grant().logPattern());
      case AccessChange.RollBackGrant rollback -> Permission.of(Right.ADMIN, rollback.grant().logPattern());
      case AccessChange.AddToken _ -> Permission.CLUSTER_ADMIN;
      case AccessChange.RemoveToken _ -> Permission.CLUSTER_ADMIN;
      case AccessChange.SetQuota _,AccessChange.RemoveQuota _ -> Permission.CLUSTER_ADMIN;
      case AccessChange.SuspendRights _ -> Permission.NODE;
      case AccessChange.ConfirmRights _ -> Permission.CLUSTER_ADMIN;
    };
  }

  private static Permission forOrdinaryLog(LogRequest request, String logName) {
    return switch (request) {
      case LogRequest.Append _,LogRequest.ConditionalAppend _ -> Permission.of(Right.APPEND, logName);
      case LogRequest.Produce _ -> Permission.of(Right.APPEND, logName);
      case LogRequest.Control control -> forCommand(control.command(), logName);
      case LogRequest.RenewShards renew -> Permission.ofCheckpoint(logName, renew.consumerName());
      case LogRequest.Subscribe _ -> Permission.of(Right.READ, logName);
      case SnapshotRequest.ReadSnapshotChunk _ -> Permission.of(Right.READ, logName);
      case SnapshotRequest.WriteSnapshotChunk _ -> Permission.of(Right.SNAPSHOT, logName);
      case SnapshotRequest.FinishSnapshot _ -> Permission.of(Right.SNAPSHOT, logName);
      case LogRequest.Inspect _ -> new Permission.Describe(logName);
      case ReplicaRequest.DescribeReplica _ -> new Permission.Describe(logName);
      case ReplicaRequest.GetReadState _ -> Permission.PROXY;
      case ReplicaRequest.TrustDisk _ -> Permission.of(Right.ADMIN, logName);
      case ReplicaRequest.TransferLeadership _ -> Permission.of(Right.ADMIN, logName);
      default -> Permission.NODE;
    };
  }

  /** The metadata log holds the rights themselves, so only nodes write to it and only cluster admins operate it. */
  private static Permission forMetadataLog(Permission ordinary) {
    return switch (ordinary) {
      case Permission.Describe describe -> describe;
      case Permission.LogRight needed when needed.right() == Right.ADMIN || needed.right() == Right.READ ->
          Permission.CLUSTER_ADMIN;
      default -> Permission.NODE;
    };
  }
}
