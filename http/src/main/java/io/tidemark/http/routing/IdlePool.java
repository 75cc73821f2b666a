package io.tidemark.http.routing;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Keeps one value per key between requests, and disposes of it once it has been unused for one to two idle timeouts. An
 * empty pool has no timer. Thread-safe.
 */
public final class IdlePool<K, V> {
  private final Map<K, Lease> leases = new ConcurrentHashMap<>();
  private final Function<K, V> factory;
  private final Consumer<V> disposer;
  private final Duration idleTimeout;

  /** {@code factory} must not block. */
  public IdlePool(Function<K, V> factory, Consumer<V> disposer, Duration idleTimeout) {
    this.factory = factory;
    this.disposer = disposer;
    this.idleTimeout = idleTimeout;
  }

  /** Returns the key's value, which stays open until the caller has closed the lease once. */
  public Lease acquireLease(K key) {
    return leases.compute(key, (_, existing) -> {
      Lease lease = existing == null ? new Lease(key, factory.apply(key)) : existing;
      if (existing == null) {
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

    private Lease(K key, V value) {
      this.key = key;
      this.value = value;
    }

    public V getValue() {
      return value;
    }

    @Override
    public void close() {
      leases.computeIfPresent(key, (_, _) -> {
        userCount--;
        recentlyUsed = true;
        return this;
      });
    }

    private boolean takeUsage() {
      boolean used = userCount > 0 || recentlyUsed;
      recentlyUsed = false;
      return used;
    }
  }
}
