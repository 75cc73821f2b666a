package io.tidemark.server.security;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Identity;
import io.tidemark.server.config.SecurityConfig;
import io.tidemark.server.quota.UserQuotas;
import io.tidemark.server.quota.UserUsage;
import io.tidemark.server.runtime.NodeResources;
import io.tidemark.transport.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Bounds the connections of all listeners of a node. Nodes are exempt, so clients cannot starve replication. */
public final class ConnectionLimiter {
  /** A connection whose TLS handshake has started holds buffers, and may send frames. */
  static final int MAX_STARTED_HANDSHAKES = 1024;

  /** Each kind of listener has its own limit on the connections that are silent, or wait for their handshake. */
  public enum ListenerKind {
    BINARY(4096), HTTP(768);

    private final int maxWaitingCount;

    ListenerKind(int maxWaitingCount) {
      this.maxWaitingCount = maxWaitingCount;
    }
  }

  private final SecurityConfig config;
  private final NodeResources resources;
  private final UserQuotas quotas;
  private final Map<ListenerKind, SequencedSet<Slot>> waitingSlotsByKind = new EnumMap<>(ListenerKind.class);
  private final HandshakeQueue<Slot> handshakes;
  private boolean timerScheduled;
  private int unauthenticatedCount;
  private int clientCount;

  ConnectionLimiter(SecurityConfig config, NodeResources resources, UserQuotas quotas) {
    this.quotas = quotas;
    this.resources = resources;
    this.config = config;
    handshakes =
        new HandshakeQueue<>(Math.clamp(resources.getMaxUnauthenticatedCount() / 2, 1, MAX_STARTED_HANDSHAKES));
  }

  /**
   * Tracks an accepted connection, and closes it unless it is admitted within the authentication timeout. Beyond the
   * limits the oldest connection without a started handshake is closed, so idle sockets cannot lock out a client or a
   * node, and no work is lost.
   *
   * @param timerLoop any event loop of the node
   * @param closeAction closes the connection; called from any thread
   */
  public Slot openSlot(ListenerKind kind, EventLoop timerLoop, Runnable closeAction) {
    Slot slot;
    Slot oldest = null;
    synchronized (this) {
      SequencedSet<Slot> waitingSlots = waitingSlotsByKind.computeIfAbsent(kind, _ -> new LinkedHashSet<>());
      slot = new Slot(waitingSlots, timerLoop, closeAction);
      waitingSlots.add(slot);
      unauthenticatedCount++;
      if (waitingSlots.size() > kind.maxWaitingCount) {
        oldest = waitingSlots.removeFirst();
      } else if (unauthenticatedCount > resources.getMaxUnauthenticatedCount()) {
        oldest = Collections.max(waitingSlotsByKind.values(), Comparator.comparingInt(Set::size)).removeFirst();
      }
    }
    if (oldest != null) {
      oldest.closeIfUnauthenticated();
    }
    timerLoop.schedule(config.authenticationTimeout().toNanos(), slot::closeIfUnauthenticated);
    return slot;
  }

  private void startDueHandshakes(EventLoop timerLoop) {
    List<Runnable> actions;
    synchronized (this) {
      actions = handshakes.takeDueActions(timerLoop.getNanoTime());
      if (handshakes.hasWaitingRequests() && !timerScheduled) {
        timerScheduled = true;
        timerLoop.schedule(HandshakeQueue.INTERVAL_NANOS, () -> {
          synchronized (this) {
            timerScheduled = false;
          }
          startDueHandshakes(timerLoop);
        });
      }
    }
    actions.forEach(Runnable::run);
  }

  /** Returns the number of admitted connections of clients. */
  public synchronized int getClientCount() {
    return clientCount;
  }

  /** One connection's share of the limits. Thread-safe. */
  public final class Slot {
    private final Set<Slot> waitingSlots;
    private final EventLoop timerLoop;
    /** Cleared early, so that the timer does not keep a closed connection in memory. */
    private @Nullable Runnable closeAction;
    private boolean counted;
    private Optional<UserUsage> usage = Optional.empty();

    private Slot(Set<Slot> waitingSlots, EventLoop timerLoop, Runnable closeAction) {
      this.waitingSlots = waitingSlots;
      this.timerLoop = timerLoop;
      this.closeAction = closeAction;
    }

    /** Runs {@code startAction}, on any thread, once it is the turn of the connection's TLS handshake. */
    public void requestHandshake(Runnable startAction) {
      synchronized (ConnectionLimiter.this) {
        if (closeAction != null) {
          handshakes.addRequest(this, () -> {
            synchronized (ConnectionLimiter.this) {
              waitingSlots.remove(this);
            }
            startAction.run();
          }, this::closeIfUnauthenticated);
        }
      }
      startDueHandshakes(timerLoop);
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
      }
      startDueHandshakes(timerLoop);
      return Optional.empty();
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
      if (closeAction != null) {
        closeAction = null;
        unauthenticatedCount--;
        waitingSlots.remove(this);
        handshakes.removeConnection(this);
      }
    }
  }
}
