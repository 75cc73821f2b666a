package io.tidemark.server.security;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.transport.EventLoop;
import io.tidemark.transport.tls.TlsContext;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Admits the clients of every listener of a process, which is a node or a read proxy. Thread-safe. */
public interface ConnectionGate {
  /** Returns the context that every listener must use; empty without TLS. */
  Optional<TlsContext> getTls();

  ConnectionLimiter getConnectionLimiter();

  UserQuotas getQuotas();

  /** Returns the event loop for authentication timeouts. */
  EventLoop getTimerLoop();

  /** Completes with the denial, if any. */
  CompletableFuture<Optional<Failure>> authorize(Identity identity, Permission permission);

  /** Identifies a client by its token, or by its certificate if {@code token} is empty. */
  CompletableFuture<Identity> authenticate(Optional<X509Certificate> certificate, String token);

  /** Counts a refused connection or request, and logs at most one per second. */
  void recordRefusal(String source, Failure failure);
}
