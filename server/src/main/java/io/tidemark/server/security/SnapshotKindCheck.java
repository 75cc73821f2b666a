package io.tidemark.server.security;

import static java.util.function.Predicate.not;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.ConsumerResponse;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.LogRequest;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.Query;
import io.tidemark.protocol.message.SnapshotCommand;
import io.tidemark.protocol.message.SnapshotResponse;
import io.tidemark.protocol.model.ConsumerInfo;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.model.SnapshotInfo;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a user whose grants name only its own consumers, or none, from publishing the snapshots that others restore
 * from, and from choosing another publisher's kind for its own consumer.
 */
record SnapshotKindCheck(NodeSecurity security, MetadataPort metadata, Identity identity, String logName) {
  /** {@code isDeclaration} is true for a consumer's option, and false for a publication. */
  record KindUse(String kind, boolean isDeclaration) {}

  /** Returns the kind that {@code message} uses, if the user's right to do so depends on the log's consumers. */
  Optional<KindUse> findCheckedKind(Message message) {
    if (!(message instanceof LogRequest.Control control)) {
      return Optional.empty();
    }
    Optional<KindUse> use = switch (control.command()) {
      case SnapshotCommand.BeginSnapshot begin -> createPublication(begin.kind());
      case SnapshotCommand.PublishExternalSnapshot publish -> createPublication(publish.kind());
      default -> createDeclaration(control.getDeclaredKind());
    };
    return use.filter(_ -> isLimitedPublisher(identity));
  }

  /** Marks a publication that needed no check, so that its sender does not own the kind after losing that right. */
  static Message markUnrestricted(Message message) {
    if (!(message instanceof LogRequest.Control control)) {
      return message;
    }
    return switch (control.command()) {
      case SnapshotCommand.BeginSnapshot begin -> control.withCommand(new SnapshotCommand.BeginSnapshot(begin.offset(),
          begin.kind(), begin.sizeBytes(), begin.leaderEpochId(), true));
      case SnapshotCommand.PublishExternalSnapshot publish ->
          control.withCommand(new SnapshotCommand.PublishExternalSnapshot(publish.offset(), publish.kind(),
              publish.uri(), publish.sizeBytes(), publish.sha256(), true));
      default -> message;
    };
  }

  /** Completes with the {@link Failure}, or with the request to pass on. It first reads the current rights. */
  CompletableFuture<Message> checkKind(LogRequest.Control request, KindUse use) {
    return security.refreshStore().thenCompose(isConfirmed -> checkByStoredRights(request, use).thenApply(
        result -> !isConfirmed && result instanceof Failure failure && failure.code() == ErrorCode.ACCESS_DENIED
            ? security.markUnconfirmed(failure)
            : result));
  }

  private CompletableFuture<Message> checkByStoredRights(LogRequest.Control request, KindUse use) {
    // The user may have stopped being a limited publisher by a revocation, or by a wider grant.
    Optional<Failure> denial = security.checkAccess(identity, Permissions.forMessage(request, logName));
    if (denial.isPresent() || !isLimitedPublisher(identity)) {
      return CompletableFuture.completedFuture(denial.isPresent() ? denial.get() : markUnrestricted(request));
    }
    return metadata.queryReplica(request.logId(), new Query.ListSnapshots())
        .thenCombine(metadata.queryReplica(request.logId(), new Query.ListConsumers()), (snapshots, consumers) -> {
          if (!(snapshots instanceof SnapshotResponse.SnapshotList snapshotList)) {
            return (Failure) snapshots;
          }
          if (!(consumers instanceof ConsumerResponse.ConsumerList consumerList)) {
            return (Failure) consumers;
          }
          Set<Long> unrestrictedIds = Set.copyOf(snapshotList.unrestrictedIds());
          return checkDeclarers(request, use,
              snapshotList.snapshots().stream().filter(snapshot -> !unrestrictedIds.contains(snapshot.snapshotId()))
                  .toList(),
              consumerList.consumers());
        });
  }

  private Message checkDeclarers(LogRequest.Control request, KindUse use, List<SnapshotInfo> snapshots,
      List<ConsumerInfo> consumers) {
    Set<String> kinds = use.isDeclaration()
        ? request.listDeclaredKinds(name -> consumers.stream().filter(consumer -> consumer.name().equals(name))
            .findAny().map(ConsumerInfo::filter))
        : Set.of(use.kind());
    List<ConsumerInfo> allDeclarers =
        consumers.stream().filter(consumer -> kinds.contains(consumer.snapshotKind())).toList();
    boolean ownsAllKinds = true;
    for (String kind : kinds) {
      List<ConsumerInfo> declarers =
          allDeclarers.stream().filter(consumer -> consumer.snapshotKind().equals(kind)).toList();
      if (isOwnKind(snapshots, declarers, kind)
          || use.isDeclaration() && declarers.stream().anyMatch(this::isOwnConsumer)) {
        continue;
      }
      ownsAllKinds = false;
      // A publisher whose grants are revoked must not lose its kind to a declaration.
      boolean hasOtherPublisher = listLimitedPublishers(snapshots, kind).anyMatch(not(identity.name()::equals));
      Optional<ConsumerInfo> conflict = declarers.stream().filter(consumer -> !isOwnConsumer(consumer)
          && (!use.isDeclaration() || hasOtherPublisher || hasPublisher(consumer))).findFirst();
      if (conflict.isPresent()) {
        return createRefusal(new KindUse(kind, use.isDeclaration()), conflict.get());
      }
    }
    return use.isDeclaration() && !ownsAllKinds ? addDeclarers(request, allDeclarers) : request;
  }

  /** Another team's declaration may be committed between this check and the request. */
  private static Message addDeclarers(LogRequest.Control request, List<ConsumerInfo> declarers) {
    return request
        .withDeclarersDigest(LogRequest.Control.computeDeclarersDigest(declarers.stream().map(ConsumerInfo::name)));
  }

  private static Optional<KindUse> createPublication(String kind) {
    return Optional.of(new KindUse(kind.isEmpty() ? SnapshotInfo.DEFAULT_KIND : kind, false));
  }

  private static Optional<KindUse> createDeclaration(String kind) {
    return kind.isEmpty() ? Optional.empty() : Optional.of(new KindUse(kind, true));
  }

  private Failure createRefusal(KindUse use, ConsumerInfo consumer) {
    return Failure.of(ErrorCode.ACCESS_DENIED, "user " + identity.name() + " may not "
        + (use.isDeclaration() ? "declare" : "publish") + " snapshot kind " + Names.quote(use.kind()) + " of log "
        + Names.quote(logName) + ", from which consumer " + Names.quote(consumer.name())
        + " restores; use another kind, "
        + (use.isDeclaration()
            ? "or have an admin register the consumer if both have the same state"
            : "or grant the right 'checkpoint' for that consumer"));
  }

  private boolean isLimitedPublisher(Identity user) {
    return security.isLimitedToOwnConsumers(user, logName)
        && security.checkAccess(user, Permission.of(Right.SNAPSHOT, logName)).isEmpty();
  }

  /** Returns whether the consumer belongs to a team that publishes, rather than to one that only restores. */
  private boolean hasPublisher(ConsumerInfo consumer) {
    return security.listGrantedUsers().stream().map(Identity::ofUser).anyMatch(user -> isLimitedPublisher(user)
        && security.checkAccess(user, Permission.ofCheckpoint(logName, consumer.name())).isEmpty());
  }

  /**
   * A kind belongs to the last limited user who published it and {@link #mayOwnKind}, whatever an admin published
   * since. Without one, it is open to the users whose consumers declare it.
   */
  private boolean isOwnKind(List<SnapshotInfo> snapshots, List<ConsumerInfo> declarers, String kind) {
    return listLimitedPublishers(snapshots, kind).filter(user -> mayOwnKind(Identity.ofUser(user), declarers))
        .findFirst().map(identity.name()::equals).orElseGet(() -> declarers.stream().anyMatch(this::isOwnConsumer));
  }

  /**
   * A snapshot from before format 4 does not show whether its publisher was an admin. Unless one of the
   * {@code declarers} is its own, a publisher therefore owns the kind only while their users cannot publish it.
   */
  private boolean mayOwnKind(Identity publisher, List<ConsumerInfo> declarers) {
    return mayCheckpointAny(publisher, declarers)
        || security.checkAccess(publisher, new Permission.Describe(logName)).isEmpty()
            && security.listGrantedUsers().stream().map(Identity::ofUser)
                .noneMatch(user -> security.checkAccess(user, Permission.of(Right.SNAPSHOT, logName)).isEmpty()
                    && mayCheckpointAny(user, declarers));
  }

  private boolean mayCheckpointAny(Identity user, List<ConsumerInfo> consumers) {
    return consumers.stream()
        .anyMatch(consumer -> security.checkAccess(user, Permission.ofCheckpoint(logName, consumer.name())).isEmpty());
  }

  /** Returns the limited users who published the snapshots of {@code kind}, the latest first. */
  private Stream<String> listLimitedPublishers(List<SnapshotInfo> snapshots, String kind) {
    return snapshots.reversed().stream()
        .filter(snapshot -> snapshot.kind().equals(kind) && !security.wasUnrestrictedAtUpgrade(snapshot, logName))
        .map(snapshot -> Actors.getUserName(snapshot.actor()))
        .filter(user -> security.isLimitedToOwnConsumers(Identity.ofUser(user), logName));
  }

  private boolean isOwnConsumer(ConsumerInfo consumer) {
    return security.checkAccess(identity, Permission.ofCheckpoint(logName, consumer.name())).isEmpty();
  }
}
