package io.tidemark.client.internal;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether one subscription reads from a read proxy or from the replicas. Unless the caller has named the proxy,
 * no failure of a proxy ends the subscription: it continues on the replicas, whose answer counts, and returns later.
 */
final class SourceChoice {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceChoice.class);
  private static final long MIN_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(32);

  /** The time after a failure for which a proxy is not used. */
  private record Avoidance(long startNanos, long durationNanos) {}

  private final ClientContext context;
  private final SubscriptionSpec spec;
  private final boolean isAutomatic;
  private final Runnable resubscribe;
  private final Runnable watcher = this::checkSource;
  private final Map<Address, Avoidance> avoidances = new HashMap<>();
  /** The source of the latest attempt, or null for the replicas. */
  private @Nullable Address currentProxy;
  private boolean waiting;

  /** {@code resubscribe} must end the subscription's current attempt, if any, and start another. */
  SourceChoice(ClientContext context, SubscriptionSpec spec, Runnable resubscribe) {
    this.context = context;
    this.spec = spec;
    this.resubscribe = resubscribe;
    // A proxy needs a majority to open a log, which a local reader must not depend on.
    isAutomatic = context.options.usesProxies() && spec.proxy().isEmpty() && spec.nodeId() == 0 && !spec.local();
  }

  /** Chooses the source of the next attempt. If it returns false, the attempt waits for {@code resubscribe}. */
  boolean selectSource() {
    if (isAutomatic) {
      context.proxies.addWatcher(watcher);
      waiting = context.proxies.isSelectionPending();
    }
    currentProxy = isAutomatic ? findUsableProxy() : spec.proxy().orElse(null);
    return !waiting;
  }

  /** Returns the proxy that {@link #selectSource} chose, or null for the replicas. */
  @Nullable
  Address getProxy() {
    return currentProxy;
  }

  /** Returns whether the source is a proxy on another host, which the caller has not named. */
  boolean usesRemoteProxy() {
    return isAutomatic && currentProxy != null && !context.proxies.isOnSameHost(currentProxy);
  }

  /** Records a failed attempt, and returns whether the subscription should ignore it and make another at once. */
  boolean absorbFailure(Failure failure) {
    if (!isAutomatic || currentProxy == null) {
      return false;
    }
    LOGGER.info("Leaving the read proxy at {}: {}", currentProxy, failure.message());
    boolean isConnectionLoss = Failures.isConnectionLoss(failure);
    long nowNanos = context.loop.getNanoTime();
    avoidances.values().removeIf(avoidance -> nowNanos - avoidance.startNanos() >= 2 * MAX_AVOIDANCE_NANOS);
    Avoidance previous = avoidances.get(currentProxy);
    // After a first connection loss, the locator's ping decides when to return.
    long durationNanos = previous != null
        ? Math.min(Math.max(2 * previous.durationNanos(), MIN_AVOIDANCE_NANOS), MAX_AVOIDANCE_NANOS)
        : isConnectionLoss ? 0 : MIN_AVOIDANCE_NANOS;
    avoidances.put(currentProxy, new Avoidance(nowNanos, durationNanos));
    context.proxies.reportFailure(currentProxy, isConnectionLoss);
    return true;
  }

  /** Prevents calls of {@code resubscribe} until the next {@link #selectSource}. */
  void stopWatching() {
    context.proxies.removeWatcher(watcher);
  }

  private @Nullable Address findUsableProxy() {
    Address proxy = context.proxies.getSelectedProxy();
    Avoidance avoidance = avoidances.get(proxy);
    return avoidance != null && context.loop.getNanoTime() - avoidance.startNanos() < avoidance.durationNanos()
        ? null
        : proxy;
  }

  private void checkSource() {
    Address proxy = findUsableProxy();
    if (waiting || proxy != null && !proxy.equals(currentProxy)) {
      resubscribe.run();
    }
  }
}
