package io.tidemark.server.security;

import io.tidemark.client.TidemarkException;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.Names;
import io.tidemark.protocol.Tokens;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Grant;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import io.tidemark.protocol.model.SnapshotInfo;
import io.tidemark.server.cluster.ClusterIdentity;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.Credentials;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.Network;
import io.tidemark.transport.tls.TlsContext;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates clients and checks their rights, for every listener of a node. A node without TLS gives every client
 * {@link Identity#UNRESTRICTED}, so a listener makes the same calls in both modes. Thread-safe and non-blocking.
 */
public final class NodeSecurity implements ConnectionGate {
  private static final String INVALID_TOKEN = "the token is unknown, expired or revoked; ask an admin for a new one";
  private static final String SUSPENDED_RIGHTS = "all grants and tokens are suspended, because a restore of the "
      + "metadata log may have undone revocations; with the certificate of a user in admin-users, repeat those and run "
      + "'tidemark access confirm'";

  /** The first connections of a process take longer than later ones. */
  private static final Duration FIRST_BARRIER_TIMEOUT = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final Network network;
  private final Optional<TlsContext> tls;
  private final AccessStore store;
  private final MetadataPort metadata;
  private final EventLoop clock;
  private final LongSupplier getTimeMillis;
  private final ConnectionLimiter limiter;
  private final UserQuotas quotas;
  private final AccessAdministration administration;
  private final RefusalLog refusals;
  private CompletableFuture<Boolean> runningRefresh = CompletableFuture.completedFuture(true);
  private @Nullable CompletableFuture<Boolean> queuedRefresh;
  /** Whether a read of the metadata log has ended. The stored rights apply only once one has failed. */
  private volatile boolean refreshAttempted;

  /** {@code network} carries the node's own credentials. */
  public NodeSecurity(NodeConfig config, Network network, AccessStore store, MetadataPort metadata,
      NodeResources resources, LongSupplier getTimeMillis) {
    this.getTimeMillis = getTimeMillis;
    this.config = config;
    this.network = network;
    this.store = store;
    this.metadata = metadata;
    tls = network.getCredentials().tls();
    if (tls.isPresent() != config.security().tlsFiles().isPresent()) {
      throw new IllegalArgumentException("the network's credentials do not match the TLS settings of the node");
    }
    clock = network.getEventLoops().getFirst();
    quotas = new UserQuotas(store.getPolicy()::findQuota, false, resources.getMaxDelayedBytes(), clock::getNanoTime);
    limiter = new ConnectionLimiter(config.security(), resources, quotas);
    administration = new AccessAdministration(this, store.getPolicy(), metadata, getTimeMillis);
    refusals = new RefusalLog(clock);
  }

  /** Returns the listener of a native connection, which passes to {@code target} only what its identity may send. */
  public ConnectionListener guardConnection(Connection connection, ConnectionListener target,
      ClusterIdentity identity) {
    return new HandshakeListener(this, connection, target,
        client -> new AppendGroupSplitter(guardRequests(client, target)),
        identity::acceptHandshake);
  }

  /**
   * Returns a listener that checks each native message against the rights of {@code identity}, makes that identity its
   * actor and passes it to {@code target}, at the rate of its quota. Use one per connection.
   */
  public ConnectionListener guardRequests(Identity identity, ConnectionListener target) {
    // A delayed batch needs its right when the delay ends.
    return quotas.limitRequests(identity, new RequestGuard(this, metadata, administration, identity, target));
  }

  /** Counts a refused connection or request, and logs at most one per second. */
  @Override
  public void recordRefusal(String source, Failure failure) {
    refusals.recordRefusal(source, failure);
  }

  /** Returns the number of refused connections and denied requests since the node started. */
  public long getRefusalCount() {
    return refusals.getCount();
  }

  /** Returns the context that every listener must use; empty on a node without TLS. */
  @Override
  public Optional<TlsContext> getTls() {
    return tls;
  }

  @Override
  public ConnectionLimiter getConnectionLimiter() {
    return limiter;
  }

  @Override
  public UserQuotas getQuotas() {
    return quotas;
  }

  @Override
  public EventLoop getTimerLoop() {
    return clock;
  }

  /**
   * Returns the node's event loops, with connections that act for {@code identity}: each receiving node checks that
   * identity's rights and records it as the actor. Give it to a client, and never close it.
   */
  public Network getNetwork(Identity identity) {
    return network.withCredentials(new Credentials(Optional.empty(), "", Optional.of(identity)));
  }

  /**
   * Identifies a client by its token, or by its certificate if {@code token} is empty. The future is already complete
   * unless the token is unknown here; it fails with a {@link TidemarkException}.
   *
   * @param certificate from {@link TlsContext#findPeerCertificate}
   */
  @Override
  public CompletableFuture<Identity> authenticate(Optional<X509Certificate> certificate, String token) {
    if (tls.isEmpty()) {
      return CompletableFuture.completedFuture(Identity.UNRESTRICTED);
    }
    if (!token.isEmpty()) {
      String hash = Tokens.computeHash(token);
      return confirmDenial(() -> findTokenUser(hash).isPresent() ? Optional.empty() : refuse(INVALID_TOKEN))
          .thenApply(denial -> findTokenUser(hash)
              .orElseThrow(() -> TidemarkException.of(denial.or(() -> refuse(INVALID_TOKEN)).orElseThrow())));
    }
    return CertificateIdentities.authenticateClient(certificate, config.clusterId(),
        config.security().acceptCommonNames());
  }

  /**
   * Returns the denial, if any. Before a denial the node catches up with the metadata log if it can, so an acknowledged
   * grant holds on every node. It also does so before it allows what needs the right {@code admin}; otherwise the
   * future is already complete if access is allowed.
   */
  @Override
  public CompletableFuture<Optional<Failure>> authorize(Identity identity, Permission permission) {
    Supplier<Optional<Failure>> check = () -> checkAccess(identity, permission);
    return recordDenial(identity,
        needsConfirmation(identity, permission) ? refreshAndCheck(check, check) : confirmDenial(check));
  }

  /** Like {@link #authorize}, but a revocable right {@code admin} counts only if the metadata log confirms it. */
  CompletableFuture<Optional<Failure>> authorizeChange(Identity identity, Permission permission) {
    if (!needsConfirmation(identity, permission)) {
      return authorize(identity, permission);
    }
    Supplier<Optional<Failure>> check = () -> checkAccess(identity, permission);
    return recordDenial(identity, refreshAndCheck(check,
        () -> check.get().or(() -> isAllowedWithoutAdmin(identity, permission)
            ? Optional.empty()
            : Optional.of(createUnconfirmedAdminFailure(identity)))));
  }

  /** Returns whether {@link #checkAccess} alone must not allow the request, because its effect cannot be undone. */
  boolean needsConfirmation(Identity identity, Permission permission) {
    return tls.isPresent() && identity.kind() == Identity.Kind.USER && isRevocable(identity)
        && Permissions.isAdministrative(permission);
  }

  /** Returns the denial, if any, by this node's copy of the rights, which may lag a change by milliseconds. */
  public Optional<Failure> checkAccess(Identity identity, Permission permission) {
    if (tls.isEmpty() || identity.kind() == Identity.Kind.NODE) {
      return Optional.empty();
    }
    if (identity.kind() == Identity.Kind.PROXY) {
      return Permissions.isGrantedToProxies(permission)
          ? Optional.empty()
          : Optional.of(Failure.of(ErrorCode.ACCESS_DENIED, identity.getActor() + " may only read logs"));
    }
    if (identity.kind() != Identity.Kind.USER) {
      return refuse("the client is not authenticated");
    }
    if (!identity.tokenId().isEmpty() && findValidToken(identity.tokenId()).isEmpty()) {
      return refuse(INVALID_TOKEN);
    }
    if (store.isSuspended() && isRevocable(identity)
        && !(identity.tokenId().isEmpty() && permission instanceof Permission.Authenticated)) {
      return Optional.of(Failure.of(ErrorCode.ACCESS_DENIED, SUSPENDED_RIGHTS));
    }
    boolean isAllowed = switch (permission) {
      case Permission.Authenticated _ -> true;
      case Permission.NodeOnly _ -> false;
      case Permission.ProxyOnly _ -> false;
      default -> config.security().adminUsers().contains(identity.name())
          || store.isComplete() && store.getPolicy().isGranted(identity.name(), permission);
    };
    if (!isAllowed) {
      return Optional.of(Failure.of(ErrorCode.ACCESS_DENIED, describeDenial(identity.name(), permission)));
    }
    // The stored rights lack what was revoked while the node was stopped.
    return store.isCaughtUp() || refreshAttempted || !isRevocable(identity)
        ? Optional.empty()
        : Optional.of(createUnavailableFailure());
  }

  Quota getQuota(String user) {
    return Objects.requireNonNullElse(store.getPolicy().findQuota(user), Quota.createUnlimited(user));
  }

  List<String> listGrantedUsers() {
    return store.getPolicy().listGrantedUsers();
  }

  /** Returns whether the publisher of a snapshot from before format 4 is known to have needed no check of its kind. */
  boolean wasUnrestrictedAtUpgrade(SnapshotInfo snapshot, String logName) {
    return store.getPolicy()
        .wasUnrestrictedAtUpgrade(Actors.getUserName(snapshot.actor()), logName, snapshot.timeMillis());
  }

  /** Returns whether the user is no admin of the log, and may checkpoint only some of its consumers, or none. */
  boolean isLimitedToOwnConsumers(Identity identity, String logName) {
    return checkAccess(identity, new Permission.Either(Permission.ofCheckpoint(logName, Grant.WILDCARD),
        Permission.of(Right.ADMIN, logName))).isPresent();
  }

  /** Returns what a change of rights by {@code identity} depends on; empty if nothing of that can be revoked. */
  Optional<AccessRecord.Sender> describeSender(Identity identity) {
    return Optional.of(identity).filter(_ -> needsConfirmation(identity, Permission.CLUSTER_ADMIN))
        .map(_ -> new AccessRecord.Sender(identity, !config.security().adminUsers().contains(identity.name())));
  }

  private boolean isRevocable(Identity identity) {
    return !identity.tokenId().isEmpty() || !config.security().adminUsers().contains(identity.name());
  }

  private boolean isAllowedWithoutAdmin(Identity identity, Permission permission) {
    return permission instanceof Permission.Either either
        ? isAllowedWithoutAdmin(identity, either.first()) || isAllowedWithoutAdmin(identity, either.second())
        : !Permissions.isAdministrative(permission) && checkAccess(identity, permission).isEmpty();
  }

  private CompletableFuture<Optional<Failure>> recordDenial(Identity identity,
      CompletableFuture<Optional<Failure>> result) {
    return result.thenApply(denial -> {
      denial.ifPresent(failure -> recordRefusal("request of " + identity.getActor(), failure));
      return denial;
    });
  }

  private CompletableFuture<Optional<Failure>> confirmDenial(Supplier<Optional<Failure>> check) {
    return check.get().isEmpty() ? CompletableFuture.completedFuture(Optional.empty()) : refreshAndCheck(check, check);
  }

  /** {@code unconfirmedCheck} applies instead of {@code check} if the metadata log cannot be read. */
  private CompletableFuture<Optional<Failure>> refreshAndCheck(Supplier<Optional<Failure>> check,
      Supplier<Optional<Failure>> unconfirmedCheck) {
    return refreshStore().thenApply(isConfirmed -> {
      if (!store.isComplete()) {
        return Optional.of(createUnavailableFailure());
      }
      return isConfirmed ? check.get()
          : unconfirmedCheck.get()
              .map(denial -> denial.code() == ErrorCode.REPLICA_UNAVAILABLE ? denial : markUnconfirmed(denial));
    });
  }

  private Failure createUnconfirmedAdminFailure(Identity identity) {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
        "node " + config.nodeId() + " cannot confirm the right 'admin' of " + identity.getActor()
            + " without a majority of the metadata log; retry, or use the certificate of a user in admin-users");
  }

  /** Tells the client that a node with newer rights may allow the request. */
  Failure markUnconfirmed(Failure denial) {
    return denial.withUnconfirmedVersion(store.getPolicy().getNextOffset() + 1);
  }

  private Failure createUnavailableFailure() {
    return Failure.of(ErrorCode.REPLICA_UNAVAILABLE,
        "node " + config.nodeId() + " has not read the current grants and tokens from the metadata log");
  }

  /** Callers share one read, which starts after their calls, so denied clients cannot flood the metadata log. */
  synchronized CompletableFuture<Boolean> refreshStore() {
    if (queuedRefresh != null) {
      return queuedRefresh;
    }
    CompletableFuture<Boolean> refresh = new CompletableFuture<>();
    queuedRefresh = refresh;
    runningRefresh.thenRunAsync(() -> startRefresh(refresh), clock);
    return refresh;
  }

  private void startRefresh(CompletableFuture<Boolean> refresh) {
    synchronized (this) {
      runningRefresh = refresh;
      queuedRefresh = null;
    }
    Duration timeout = store.isCaughtUp() || refreshAttempted ? MetadataPort.BARRIER_TIMEOUT : FIRST_BARRIER_TIMEOUT;
    metadata.readCommittedRecords(timeout).whenComplete((_, error) -> {
      refreshAttempted = true;
      refresh.complete(error == null);
    });
  }

  private Optional<Identity> findTokenUser(String hash) {
    return findValidToken(Tokens.getTokenId(hash))
        .filter(token -> MessageDigest.isEqual(token.hash().getBytes(StandardCharsets.US_ASCII),
            hash.getBytes(StandardCharsets.US_ASCII)))
        .map(token -> new Identity(Identity.Kind.USER, token.info().user(), token.info().tokenId()));
  }

  private Optional<AccessPolicy.StoredToken> findValidToken(String tokenId) {
    return store.getPolicy().findToken(tokenId).filter(token -> store.isComplete()
        && (token.info().expiresMillis() == 0 || getTimeMillis.getAsLong() < token.info().expiresMillis()));
  }

  private static Optional<Failure> refuse(String message) {
    return Optional.of(Failure.of(ErrorCode.UNAUTHENTICATED, message));
  }

  private static String describeDenial(String user, Permission permission) {
    String nextStep = "; an admin can add one with 'tidemark access grant'";
    return switch (permission) {
      case Permission.Either either -> describeDenial(user, either.first());
      case Permission.Describe describe ->
          "user " + user + " has no right on log " + Names.quote(describe.logName()) + nextStep;
      case Permission.LogRight needed -> "user " + user + " has no grant of the right '" + needed.right().getKey()
          + (needed.right() == Right.CHECKPOINT ? "' for consumer " + Names.quote(needed.consumerName()) : "'")
          + " on log " + Names.quote(needed.logName()) + nextStep;
      case Permission.AnyCheckpoint needed -> "user " + user + " has no grant of the right 'checkpoint' for consumer "
          + Names.quote(needed.consumerName()) + " on any log" + nextStep;
      case Permission.SharedCheckpoint needed -> "user " + user + " shares no log with user " + needed.otherUser()
          + " on which both have the right 'checkpoint' for consumer " + Names.quote(needed.consumerName()) + nextStep;
      case Permission.ProxyOnly _ -> "only read proxies may send this request, not user " + user;
      default -> "only nodes may send this request, not user " + user;
    };
  }
}
