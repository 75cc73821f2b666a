package io.tidemark.http.routing;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AttributeKey;
import io.tidemark.client.AppendException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.http.exchange.Exchange;
import io.tidemark.http.exchange.HttpFailure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.security.ConnectionGate;
import io.tidemark.server.security.ConnectionLimiter;
import io.tidemark.server.security.Permission;
import io.tidemark.transport.tls.HandshakeGate;
import io.tidemark.transport.tls.TlsContext;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies the caller of each request. Operations use a client that acts for that identity, so the nodes that execute
 * them check its rights and record it as the actor, as they do on the native protocol.
 */
public final class Authenticator {
  private static final Pattern BEARER_TOKEN = Pattern.compile("(?i)Bearer +(\\S+) *");
  private static final Duration CLIENT_IDLE_TIMEOUT = Duration.ofMinutes(5);
  private static final int MAX_POOLED_CLIENTS = 512;

  private static final AttributeKey<ConnectionLimiter.Slot> SLOT = AttributeKey.valueOf(Authenticator.class, "slot");

  private final ConnectionGate security;
  private final IdlePool<Identity, TidemarkClient> clients;

  public Authenticator(ConnectionGate security, Function<Identity, TidemarkClient> connectClient) {
    this.security = security;
    clients = new IdlePool<>(connectClient, Authenticator::closeClient, CLIENT_IDLE_TIMEOUT, MAX_POOLED_CLIENTS);
  }

  /** Adds TLS to an accepted channel, and subjects it to the node's connection limit and authentication timeout. */
  public static void prepareChannel(ConnectionGate security, Channel channel) {
    ConnectionLimiter.Slot slot = security.getConnectionLimiter().openSlot(ConnectionLimiter.ListenerKind.HTTP,
        security.getTimerLoop(), channel::close);
    security.getTls().ifPresent(tls -> channel.pipeline().addLast(new HandshakeGate(slot::requestHandshake),
        tls.createServerHandler(channel.alloc())));
    channel.attr(SLOT).set(slot);
    channel.closeFuture().addListener(_ -> slot.release());
  }

  /** Returns the identity of the bearer token, or else of the client certificate. */
  Identity identifyCaller(Exchange exchange) {
    Matcher bearer = BEARER_TOKEN.matcher(exchange.getRequest().headers().get(HttpHeaderNames.AUTHORIZATION, ""));
    try {
      Identity identity = security
          .authenticate(TlsContext.findPeerCertificate(exchange.getChannel()), bearer.matches() ? bearer.group(1) : "")
          .join();
      exchange.getChannel().attr(SLOT).get().admitIdentity(identity).ifPresent(refusal -> {
        throw new HttpFailure(HttpResponseStatus.SERVICE_UNAVAILABLE, refusal.code().name(), refusal.message());
      });
      // Any other connection ends at the authentication timeout, which could be in the middle of a later request.
      exchange.allowKeepAlive();
      return identity;
    } catch (CompletionException e) {
      if (e.getCause() instanceof TidemarkException refusal) {
        security.recordRefusal("HTTP request from " + exchange.getChannel().remoteAddress(), refusal.getFailure());
        exchange.getResponseHeaders().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer realm=\"tidemark\"");
      }
      throw e;
    }
  }

  void requirePermission(Identity identity, Permission permission) {
    security.authorize(identity, permission).join().ifPresent(denial -> {
      throw TidemarkException.of(denial);
    });
  }

  IdlePool<Identity, TidemarkClient>.Lease acquireClient(Identity identity) {
    return clients.acquireLease(identity);
  }

  private static void closeClient(TidemarkClient client) {
    try {
      client.close();
    } catch (AppendException _) {
      // The request of each record has reported its failure.
    }
  }
}
