package io.tidemark.server.quota;

import io.tidemark.protocol.ErrorCode;
import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.model.Quota;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What one user takes from one process, through all its listeners. Thread-safe. */
public final class UserUsage {
  private final Supplier<Quota> getQuota;
  private final TokenBucket appends;
  private final TokenBucket reads;
  /** In the order of their opening. */
  private final Set<MeteredSubscription> subscriptions = new LinkedHashSet<>();
  final AtomicLong delayedBytes = new AtomicLong();
  final ReadRounds readRounds = new ReadRounds();
  private long connectionCount;
  private long refusedConnectionCount;

  UserUsage(Supplier<Quota> getQuota, LongSupplier getNanoTime) {
    this.getQuota = getQuota;
    appends = new TokenBucket(() -> getQuota.get().appendBytesPerSecond(), getNanoTime);
    reads = new TokenBucket(() -> getQuota.get().readBytesPerSecond(), getNanoTime);
  }

  public Quota getQuota() {
    return getQuota.get();
  }

  public TokenBucket getAppends() {
    return appends;
  }

  public TokenBucket getReads() {
    return reads;
  }

  public synchronized long getConnectionCount() {
    return connectionCount;
  }

  public synchronized long getRefusedConnectionCount() {
    return refusedConnectionCount;
  }

  /** Counts a connection until {@link #releaseConnection}, or returns why it must be closed. */
  public synchronized Optional<Failure> admitConnection() {
    Quota quota = getQuota();
    if (quota.connections() != Quota.UNLIMITED && connectionCount >= quota.connections()) {
      refusedConnectionCount++;
      return Optional.of(Failure.of(ErrorCode.LIMIT_EXCEEDED, "user " + quota.user() + " has reached its quota of "
          + "connections=" + quota.connections() + " here; close some, or raise it with 'tidemark quota set'"));
    }
    connectionCount++;
    return Optional.empty();
  }

  public synchronized void releaseConnection() {
    connectionCount--;
  }

  synchronized void addSubscription(MeteredSubscription subscription) {
    subscriptions.add(subscription);
  }

  synchronized void removeSubscription(MeteredSubscription subscription) {
    subscriptions.remove(subscription);
  }

  synchronized int getSubscriptionCount() {
    return subscriptions.size();
  }

  synchronized List<MeteredSubscription> listSubscriptions() {
    return List.copyOf(subscriptions);
  }
}
