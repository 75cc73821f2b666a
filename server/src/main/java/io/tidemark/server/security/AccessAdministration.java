package io.tidemark.server.security;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.FormatVersion;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.message.AccessChange;
import io.tidemark.protocol.message.AccessList;
import io.tidemark.protocol.message.AccessRequest;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Revocations;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.model.TokenInfo;
import io.tidemark.server.runtime.RequiredFields;
import io.tidemark.server.runtime.Responder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Answers the requests that list and change grants, tokens and quotas. */
final class AccessAdministration {
  private static final int MAX_ENTRY_COUNT = 100_000;
  private static final long MAX_LIFETIME_MILLIS = Duration.ofDays(36_500).toMillis();
  private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

  private final NodeSecurity security;
  private final AccessPolicy policy;
  private final MetadataPort metadata;
  private final LongSupplier getTimeMillis;

  AccessAdministration(NodeSecurity security, AccessPolicy policy, MetadataPort metadata, LongSupplier getTimeMillis) {
    this.security = security;
    this.policy = policy;
    this.metadata = metadata;
    this.getTimeMillis = getTimeMillis;
  }

  void handleRequest(Identity identity, AccessRequest request, Responder responder) {
    metadata.readCommittedRecords(MetadataPort.BARRIER_TIMEOUT).<Response>thenCompose(_ -> {
      // The records that were just read may have revoked the sender's rights.
      Optional<Failure> denial = security.checkAccess(identity, Permissions.forMessage(request, ""));
      return denial.isPresent() ? CompletableFuture.completedFuture(denial.get()) : switch (request) {
        case AccessRequest.ListAccess _ -> CompletableFuture.completedFuture(listAccess(identity));
        case AccessRequest.ChangeAccess change -> commitChange(identity, change);
      };
    }).whenComplete((response, error) -> responder.respond(error == null ? response : metadata.describeError(error)));
  }

  private CompletableFuture<Response> commitChange(Identity identity, AccessRequest.ChangeAccess request) {
    long firstIndex = metadata.getClusterFormat() < FormatVersion.V2 ? 0 : request.firstIndex();
    Optional<Response> answer = policy.findCachedResponse(request.token(), firstIndex)
        .or(() -> RequiredFields.checkRequest(request, metadata.getClusterFormat()));
    if (answer.isPresent()) {
      return CompletableFuture.completedFuture(answer.get());
    }
    validateChange(request.change());
    Optional<AccessRecord.Sender> sender =
        metadata.getClusterFormat() < FormatVersion.V2 ? Optional.empty() : security.describeSender(identity);
    var record =
        new AccessRecord(request.token(), identity.getActor(), getTimeMillis.getAsLong(), request.change(), firstIndex,
            sender);
    Optional<Long> suspensionToken =
        policy.findUnconfirmedRestore().filter(_ -> request.change() instanceof AccessChange.ConfirmRights);
    // The record may have expired on its way into the log. It may also have been applied, and forgotten since.
    return metadata.appendAccessRecord(record.adaptToFormat(metadata.getClusterFormat()))
        .thenCompose(_ -> appendReceipt(suspensionToken, record))
        .thenApply(_ -> policy.findCachedResponse(request.token(), firstIndex)
            .orElseGet(() -> sender.isEmpty() ? Response.DONE : describeRevocation(identity, request)));
  }

  /** Its failure is ignored: the confirmation has taken effect, and the receipt only saves another one. */
  private CompletableFuture<?> appendReceipt(Optional<Long> suspensionToken, AccessRecord confirmation) {
    return suspensionToken.isEmpty() || policy.isSuspended()
        ? CompletableFuture.completedFuture(null)
        : metadata.appendAccessRecord(
            AccessRecord.createReceipt(suspensionToken.get(), confirmation.actor(), confirmation.timeMillis()))
            .handle((_, _) -> suspensionToken);
  }

  /** Answers a request whose record followed the revocation of its sender's rights. */
  private Failure describeRevocation(Identity identity, AccessRequest.ChangeAccess request) {
    return security.checkAccess(identity, Permissions.forChange(request.change())).orElse(
        Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
            "the rights of " + identity.getActor() + " changed meanwhile; retry"));
  }

  /** Removing what does not exist is an error, so that a mistyped revocation is not taken for a success. */
  private void validateChange(AccessChange change) {
    switch (change) {
      case AccessChange.AddGrant add -> {
        add.grant().requireValid();
        checkEntryCount();
      }
      case AccessChange.AddToken add -> {
        Names.requireValidName("user name", add.user());
        if (!HASH.matcher(add.hash()).matches()) {
          throw new IllegalArgumentException("the hash of a token must have 64 lowercase hexadecimal digits");
        }
        if (add.lifetimeMillis() < 0 || add.lifetimeMillis() > MAX_LIFETIME_MILLIS) {
          throw new IllegalArgumentException(
              "lifetimeMillis=" + add.lifetimeMillis() + " is outside [0, " + MAX_LIFETIME_MILLIS + "]");
        }
        checkEntryCount();
      }
      case AccessChange.RemoveGrant(Grant grant) -> {
        if (!policy.containsGrant(grant.requireValid())) {
          throw new IllegalArgumentException("user " + grant.user() + " has no grant of the right '"
              + grant.right().getKey() + "' with exactly these patterns; see 'tidemark access list'");
        }
      }
      case AccessChange.RollBackGrant(Grant grant) -> {
        requireFormat(FormatVersion.V5, "rollbacks of grants");
        validateChange(new AccessChange.RemoveGrant(grant));
      }
      case AccessChange.RemoveToken(String tokenId) -> {
        // The argument is not quoted, because it may be the token itself.
        if (policy.findToken(tokenId).isEmpty()) {
          throw new IllegalArgumentException("no token has this id; see 'tidemark token list'");
        }
      }
      case AccessChange.SuspendRights _ -> throw new IllegalArgumentException("only a restore suspends the rights");
      case AccessChange.ConfirmRights _ -> {
        // It has no argument.
      }
      case AccessChange.SetQuota set -> validateQuota(set);
      case AccessChange.RemoveQuota(String user) -> {
        if (policy.findQuota(user) == null) {
          throw new IllegalArgumentException("user " + Names.quote(user) + " has no quota; see 'tidemark quota list'");
        }
      }
    }
  }

  private void requireFormat(int formatVersion, String feature) {
    if (metadata.getClusterFormat() < formatVersion) {
      throw TidemarkException.of(ErrorCode.UNSUPPORTED_VERSION, feature + " need cluster format " + formatVersion
          + ", and the cluster has format " + metadata.getClusterFormat() + "; finish the upgrade of all nodes");
    }
  }

  private void validateQuota(AccessChange.SetQuota change) {
    requireFormat(FormatVersion.V3, "quotas");
    Quota quota = change.applyTo(Quota.createUnlimited(Names.requireValidName("user name", change.user())));
    if (quota.appendBytesPerSecond() < 0 || quota.readBytesPerSecond() < 0 || quota.connections() < 0) {
      throw new IllegalArgumentException(quota + " has a negative limit");
    }
    if (policy.findQuota(change.user()) == null) {
      checkEntryCount();
    }
  }

  private void checkEntryCount() {
    if (policy.getEntryCount() >= MAX_ENTRY_COUNT) {
      throw TidemarkException.of(ErrorCode.LIMIT_EXCEEDED, "the cluster has " + MAX_ENTRY_COUNT
          + " grants, tokens and quotas; revoke some, or replace grants with one on a prefix such as 'orders.*'");
    }
  }

  private Response listAccess(Identity identity) {
    AccessPolicy.Image image = policy.createImage();
    return new AccessList(identity,
        image.grants().stream()
            .filter(grant -> isVisible(identity, grant.user(), Permission.of(Right.ADMIN, grant.logPattern())))
            .sorted(Comparator.comparing(Grant::user).thenComparing(Grant::logPattern).thenComparing(Grant::right)
                .thenComparing(Grant::consumerPattern))
            .toList(),
        image.tokens().stream().map(AccessPolicy.StoredToken::info)
            .filter(token -> isVisible(identity, token.user(), Permission.CLUSTER_ADMIN))
            .sorted(Comparator.comparing(TokenInfo::user).thenComparingLong(TokenInfo::createdMillis)).toList(),
        image.quotas().stream().filter(quota -> isVisible(identity, quota.user(), Permission.CLUSTER_ADMIN))
            .sorted(Comparator.comparing(Quota::user)).toList(),
        metadata.getClusterUuid(), Optional.of(listRevocations(identity, image.grants())));
  }

  /** Limits a revoked grant on a prefix to the logs that {@code identity} administers. */
  private Revocations listRevocations(Identity identity, List<Grant> grants) {
    Revocations all = policy.listRevocations();
    if (security.checkAccess(identity, Permission.CLUSTER_ADMIN).isEmpty()) {
      return all;
    }
    List<String> managedPatterns = grants.stream()
        .filter(grant -> grant.user().equals(identity.name()) && grant.right() == Right.ADMIN).map(Grant::logPattern)
        .filter(pattern -> security.checkAccess(identity, Permission.of(Right.ADMIN, pattern)).isEmpty()).toList();
    List<Revocations.RevokedGrant> managed = new ArrayList<>();
    for (Revocations.RevokedGrant entry : all.grants()) {
      Grant revoked = entry.grant();
      if (managedPatterns.stream().anyMatch(pattern -> Grant.matchesPattern(pattern, revoked.logPattern()))) {
        managed.add(entry);
      } else {
        managedPatterns.stream().filter(pattern -> Grant.matchesPattern(revoked.logPattern(), pattern))
            .map(pattern -> new Grant(revoked.user(), revoked.right(), pattern, revoked.consumerPattern()))
            .forEach(limited -> managed.add(new Revocations.RevokedGrant(limited, entry.offset())));
      }
    }
    return new Revocations(all.fromOffset(), all.nextOffset(), managed, List.of());
  }

  private boolean isVisible(Identity identity, String owner, Permission toManage) {
    return identity.kind() == Identity.Kind.USER && owner.equals(identity.name())
        || security.checkAccess(identity, toManage).isEmpty();
  }
}
