package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.Command;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Keeps a user whose grants name only its own consumers from publishing the snapshots that others restore from. */
record SnapshotKindCheck(NodeSecurity security, MetadataPort metadata, Identity identity, String logName) {
  /** Returns the kind that {@code message} publishes, if the user's right to do so depends on the log's consumers. */
  Optional<String> findCheckedKind(Message message) {
    if (!(message instanceof LogRequest.Control control)) {
      return Optional.empty();
    }
    Optional<String> kind = switch (control.command()) {
      case Command.BeginSnapshot begin -> Optional.of(begin.kind());
      case Command.PublishExternalSnapshot publish -> Optional.of(publish.kind());
      default -> Optional.empty();
    };
    return kind.map(name -> name.isEmpty() ? SnapshotInfo.DEFAULT_KIND : name)
        .filter(_ -> security.isLimitedToOwnConsumers(identity, logName));
  }

  /** Completes with the refusal, if any. */
  CompletableFuture<Optional<Failure>> checkKind(long logId, String kind) {
    return metadata.queryReplica(logId, new Query.ListSnapshots())
        .thenCombine(metadata.queryReplica(logId, new Query.ListConsumers()), (snapshots, consumers) -> {
          if (!(snapshots instanceof Response.SnapshotList snapshotList)) {
            return Optional.of((Failure) snapshots);
          }
          if (!(consumers instanceof Response.ConsumerList consumerList)) {
            return Optional.of((Failure) consumers);
          }
          return isOwnKind(snapshotList.snapshots(), consumerList.consumers(), kind)
              ? Optional.empty()
              : consumerList.consumers().stream().filter(consumer -> consumer.snapshotKind().equals(kind)
                  && !isOwnConsumer(consumer))
                  .findFirst().map(consumer -> Failure.of(ErrorCode.ACCESS_DENIED, "user " + identity.name()
                      + " may not publish snapshot kind " + Names.quote(kind) + " of log " + Names.quote(logName)
                      + ", from which consumer " + Names.quote(consumer.name()) + " restores; use another kind, or "
                      + "grant the right 'checkpoint' for that consumer"));
        });
  }

  /**
   * A kind belongs to the last limited user who published it, whatever an admin published since. Without one, it is
   * open to the users whose consumers declare it.
   */
  private boolean isOwnKind(List<SnapshotInfo> snapshots, List<ConsumerInfo> consumers, String kind) {
    // An actor is a user name, which has no space, and possibly a token's id after it.
    return snapshots.reversed().stream().filter(snapshot -> snapshot.kind().equals(kind))
        .map(snapshot -> snapshot.actor().split(" ", 2)[0])
        .filter(user -> security.isLimitedToOwnConsumers(Identity.ofUser(user), logName)).findFirst()
        .map(identity.name()::equals).orElseGet(() -> consumers.stream()
            .anyMatch(consumer -> consumer.snapshotKind().equals(kind) && isOwnConsumer(consumer)));
  }

  private boolean isOwnConsumer(ConsumerInfo consumer) {
    return security.checkAccess(identity, Permission.ofCheckpoint(logName, consumer.name())).isEmpty();
  }
}
