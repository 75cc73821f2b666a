package io.tidemark.server.security;

import io.netty.buffer.ByteBuf;
import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.Failures;
import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Handshake;
import io.tidemark.protocol.message.Message;
import io.tidemark.protocol.message.ProxyRequest;
import io.tidemark.protocol.message.ReadResponse;
import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.protocol.model.Right;
import io.tidemark.server.config.ProxyConfig;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.Connection;
import io.tidemark.transport.ConnectionListener;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.MemoryQuota;
import io.tidemark.transport.ResponseBudget;
import io.tidemark.transport.tls.TlsContext;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Authenticates the readers of a proxy and checks their rights. It holds no grants or tokens, and asks the nodes. */
public final class ProxySecurity implements ConnectionGate {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final long RECHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Stands in for a connection's listener until it is admitted. */
  private record UnadmittedListener(NodeResources resources) implements ConnectionListener {
    @Override
    public MemoryQuota getFrameQuota() {
      return resources.getRequestQuota();
    }

    @Override
    public ResponseBudget getResponseBudget() {
      return resources.getResponseBudget();
    }

    @Override
    public void onMessage(Connection connection, long requestId, Message message, ByteBuf payload) {
      connection.close();
    }

    @Override
    public void onClosed(Connection connection, String reason) {}
  }

  private final ProxyConfig config;
  private final Optional<TlsContext> tls;
  private final AsyncClient client;
  private final NodeResources resources;
  private final ConnectionLimiter limiter;
  /** The quotas that came with the nodes' latest authorizations. */
  private final Map<String, Quota> quotasByUser = new ConcurrentHashMap<>();
  private final UserQuotas quotas;
  private final RefusalLog refusals;

  /** {@code client} has the proxy's own identity. */
  public ProxySecurity(ProxyConfig config, Optional<TlsContext> tls, AsyncClient client, NodeResources resources) {
    this.config = config;
    this.tls = tls;
    this.client = client;
    this.resources = resources;
    quotas =
        new UserQuotas(quotasByUser::get, true, resources.getMaxDelayedBytes(), client.getEventLoop()::getNanoTime);
    limiter = new ConnectionLimiter(config.security(), resources, quotas);
    refusals = new RefusalLog(client.getEventLoop());
  }

  /** Returns a listener that passes the messages of an authenticated reader to a result of {@code createListener}. */
  public ConnectionListener guardConnection(Connection connection,
      Function<ReaderRights, ConnectionListener> createListener, IntFunction<Handshake.Accepted> acceptance) {
    return new HandshakeListener(this, connection, new UnadmittedListener(resources),
        reader -> quotas.limitRequests(reader, createListener.apply(openRights(reader))), acceptance);
  }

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
    return client.getEventLoop();
  }

  @Override
  public CompletableFuture<Optional<Failure>> authorize(Identity identity, Permission permission) {
    if (!(permission instanceof Permission.LogRight needed && needed.right() == Right.READ)) {
      return CompletableFuture
          .completedFuture(Optional.of(Failure.of(ErrorCode.ACCESS_DENIED, "a read proxy only serves reads")));
    }
    return identity.kind() != Identity.Kind.USER
        ? CompletableFuture.completedFuture(Optional.empty())
        : client.callAnyNode(new ProxyRequest.AuthorizeReader(identity, needed.logName()), REQUEST_TIMEOUT)
            .thenAccept(response -> quotasByUser.put(identity.name(),
                Failures.castResponse(response, ReadResponse.ReaderQuota.class).quota()))
            .handle((_, error) -> Optional.ofNullable(error).map(Failures::unwrapFailure));
  }

  /** Returns the rights of one connection of {@code reader}. The caller closes them. */
  public ReaderRights openRights(Identity reader) {
    return new ReaderRights(reader);
  }

  @Override
  public CompletableFuture<Identity> authenticate(Optional<X509Certificate> certificate, String token) {
    if (tls.isEmpty()) {
      return CompletableFuture.completedFuture(Identity.UNRESTRICTED);
    }
    return token.isEmpty()
        ? CertificateIdentities.authenticateClient(certificate, config.clusterId(),
            config.security().acceptCommonNames())
        : client.callAnyNode(new ProxyRequest.AuthenticateReader(token), REQUEST_TIMEOUT)
            .thenApply(response -> Failures.castResponse(response, ReadResponse.ReaderIdentity.class).identity());
  }

  @Override
  public void recordRefusal(String source, Failure failure) {
    refusals.recordRefusal(source, failure);
  }

  /** The rights of one connection. Thread-safe. */
  public final class ReaderRights implements AutoCloseable {
    private final Identity reader;
    private final Set<String> watchedLogNames = ConcurrentHashMap.newKeySet();
    private volatile boolean closed;

    private ReaderRights(Identity reader) {
      this.reader = reader;
    }

    /**
     * Completes with the reason why the reader may not read the log, if any. A right that is granted is checked again
     * every second, and {@code onRevoked} runs once no node confirms it.
     */
    public CompletableFuture<Optional<Failure>> authorizeRead(String logName, Runnable onRevoked) {
      return authorize(reader, Permission.of(Right.READ, logName)).thenApply(denial -> {
        if (denial.isEmpty() && watchedLogNames.add(logName)) {
          scheduleRecheck(logName, onRevoked);
        }
        return denial;
      });
    }

    /** Returns whether the sender may fetch the blocks of any log, whose floor and history nobody checks for it. */
    public boolean mayActAsPeer() {
      return reader.kind() != Identity.Kind.USER;
    }

    /** Ends the repeated checks. */
    @Override
    public void close() {
      closed = true;
    }

    private void scheduleRecheck(String logName, Runnable onRevoked) {
      client.getEventLoop().schedule(RECHECK_INTERVAL_NANOS, () -> {
        if (!closed) {
          authorize(reader, Permission.of(Right.READ, logName)).thenAccept(
              denial -> denial.ifPresentOrElse(_ -> onRevoked.run(), () -> scheduleRecheck(logName, onRevoked)));
        }
      });
    }
  }
}
