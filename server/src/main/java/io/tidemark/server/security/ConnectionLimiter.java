package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.SecurityConfig;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.quota.UserUsage;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bounds the connections of all listeners of a node. Nodes are exempt, so clients cannot starve replication. */
public final class ConnectionLimiter {
  static final int MAX_UNAUTHENTICATED_CONNECTIONS = 1024;

  private final SecurityConfig config;
  private final NodeResources resources;
  private final UserQuotas quotas;
  private final Set<Slot> unauthenticatedSlots = new LinkedHashSet<>();
  private int clientCount;

  ConnectionLimiter(SecurityConfig config, NodeResources resources, UserQuotas quotas) {
    this.quotas = quotas;
    this.resources = resources;
    this.config = config;
  }

  /**
   * Tracks an accepted connection, and closes it unless it is admitted within the authentication timeout. Beyond the
   * limit the oldest unauthenticated connection is closed, so idle sockets cannot lock out a client or a node.
   *
   * @param timerLoop any event loop of the node
   * @param closeAction closes the connection; called from any thread
   */
  public Slot openSlot(EventLoop timerLoop, Runnable closeAction) {
    Slot slot = new Slot(closeAction);
    Slot oldest;
    synchronized (this) {
      unauthenticatedSlots.add(slot);
      oldest = unauthenticatedSlots.size() > Math.min(MAX_UNAUTHENTICATED_CONNECTIONS,
          resources.getMaxUnauthenticatedCount())
              ? unauthenticatedSlots.iterator().next()
              : null;
    }
    if (oldest != null) {
      oldest.closeIfUnauthenticated();
    }
    timerLoop.schedule(config.authenticationTimeout().toNanos(), slot::closeIfUnauthenticated);
    return slot;
  }

  /** Returns the number of admitted connections of clients. */
  public synchronized int getClientCount() {
    return clientCount;
  }

  /** One connection's share of the limits. Thread-safe. */
  public final class Slot {
    /** Cleared early, so that the timer does not keep a closed connection in memory. */
    private @Nullable Runnable closeAction;
    private boolean counted;
    private Optional<UserUsage> usage = Optional.empty();

    private Slot(Runnable closeAction) {
      this.closeAction = closeAction;
    }

    /** Admits the connection once it is authenticated, or returns why it must be closed. Later calls do nothing. */
    public Optional<Failure> admitIdentity(Identity identity) {
      return admitIdentity(identity, false);
    }

    /** A node's connection on behalf of a user is not counted as that user's, who already has one to that node. */
    Optional<Failure> admitIdentity(Identity identity, boolean isOnBehalf) {
      synchronized (ConnectionLimiter.this) {
        if (closeAction != null && identity.kind() != Identity.Kind.NODE) {
          if (clientCount >= config.maxConnections()) {
            return Optional.of(Failure.of(ErrorCode.LIMIT_EXCEEDED, "the node has max-connections="
                + config.maxConnections() + " connections of clients; close some, or raise the setting"));
          }
          if (clientCount >= resources.getMaxClientCount()) {
            return Optional.of(Failure.of(ErrorCode.LIMIT_EXCEEDED, "the node has " + clientCount
                + " connections of clients, all that its limit of open files allows; close some, or raise"
                + " 'ulimit -n'"));
          }
          Optional<UserUsage> userUsage = isOnBehalf ? Optional.empty() : quotas.findUsage(identity);
          Optional<Failure> refusal = userUsage.flatMap(UserUsage::admitConnection);
          if (refusal.isPresent()) {
            return refusal;
          }
          usage = userUsage;
          clientCount++;
          counted = true;
        }
        stopTracking();
        return Optional.empty();
      }
    }

    /** Call this when the connection has closed. */
    public void release() {
      synchronized (ConnectionLimiter.this) {
        stopTracking();
        if (counted) {
          counted = false;
          clientCount--;
          usage.ifPresent(UserUsage::releaseConnection);
        }
      }
    }

    private void closeIfUnauthenticated() {
      Runnable action;
      synchronized (ConnectionLimiter.this) {
        action = closeAction;
        stopTracking();
      }
      if (action != null) {
        action.run();
      }
    }

    private void stopTracking() {
      unauthenticatedSlots.remove(this);
      closeAction = null;
    }
  }
}
