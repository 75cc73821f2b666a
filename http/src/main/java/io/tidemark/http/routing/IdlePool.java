package io.tidemark.http.routing;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps one value per key between requests, and disposes of it once it has been unused for one to two idle timeouts. A
 * value for which the pool has no room lasts only while it is in use. An empty pool has no timer. Thread-safe.
 */
public final class IdlePool<K, V> {
  private final Map<K, Lease> leases = new ConcurrentHashMap<>();
  private final Function<K, V> factory;
  private final Consumer<V> disposer;
  private final Duration idleTimeout;
  private final Semaphore retentionPermits;

  /** {@code factory} must not block. */
  public IdlePool(Function<K, V> factory, Consumer<V> disposer, Duration idleTimeout, int maxRetainedCount) {
    this.factory = factory;
    this.disposer = disposer;
    this.idleTimeout = idleTimeout;
    retentionPermits = new Semaphore(maxRetainedCount);
  }

  /** Returns the key's value, which stays open until the caller has closed the lease once. */
  public Lease acquireLease(K key) {
    return leases.compute(key, (_, existing) -> {
      Lease lease = existing == null ? new Lease(key, factory.apply(key)) : existing;
      if (!lease.isRetained && retentionPermits.tryAcquire()) {
        lease.isRetained = true;
        scheduleExpiry(lease);
      }
      lease.userCount++;
      return lease;
    });
  }

  private void scheduleExpiry(Lease lease) {
    CompletableFuture.delayedExecutor(idleTimeout.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread)
        .execute(() -> {
          if (leases.computeIfPresent(lease.key, (_, _) -> lease.takeUsage() ? lease : null) == null) {
            retentionPermits.release();
            disposer.accept(lease.value);
          } else {
            scheduleExpiry(lease);
          }
        });
  }

  /** The use of one value. Its counters are guarded by the map's lock of its key. */
  public final class Lease implements AutoCloseable {
    private final K key;
    private final V value;
    private int userCount;
    private boolean recentlyUsed;
    private boolean isRetained;

    private Lease(K key, V value) {
      this.key = key;
      this.value = value;
    }

    public V getValue() {
      return value;
    }

    @Override
    public void close() {
      Lease remaining = leases.computeIfPresent(key, (_, _) -> {
        userCount--;
        recentlyUsed = true;
        return isRetained || userCount > 0 ? this : null;
      });
      if (remaining == null) {
        disposer.accept(value);
      }
    }

    private boolean takeUsage() {
      boolean used = userCount > 0 || recentlyUsed;
      recentlyUsed = false;
      return used;
    }
  }
}
