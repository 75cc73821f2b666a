package io.tidemark.server.quota;

import io.tidemark.protocol.model.Identity;
import io.tidemark.protocol.model.Quota;
import io.tidemark.transport.ConnectionListener;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures and limits the users of a node or a read proxy. Nodes and proxies have no quota. Thread-safe. */
public final class UserQuotas {
  private final Function<String, @Nullable Quota> findQuota;
  private final boolean isLoadedOnDemand;
  private final LongSupplier getNanoTime;
  private final Map<String, UserUsage> usageByUser = new ConcurrentHashMap<>();
  private long freeBytes;

  /**
   * Creates the state of one process.
   *
   * @param isLoadedOnDemand whether {@code findQuota} is current only once a subscription of the user has opened
   * @param maxDelayedBytes the memory for the delayed batches of all users
   */
  public UserQuotas(Function<String, @Nullable Quota> findQuota, boolean isLoadedOnDemand, long maxDelayedBytes,
      LongSupplier getNanoTime) {
    this.findQuota = findQuota;
    this.isLoadedOnDemand = isLoadedOnDemand;
    this.getNanoTime = getNanoTime;
    freeBytes = maxDelayedBytes;
  }

  /** Returns the usage of {@code identity} if it is a user. */
  public Optional<UserUsage> findUsage(Identity identity) {
    return identity.kind() == Identity.Kind.USER
        ? Optional.of(usageByUser.computeIfAbsent(identity.name(), this::createUsage))
        : Optional.empty();
  }

  public boolean hasReadQuota(Identity identity) {
    return findUsage(identity).filter(usage -> usage.getReads().isLimited()).isPresent();
  }

  /** Returns the users that have connected since the process started. */
  public List<UserUsage> listUsages() {
    return List.copyOf(usageByUser.values());
  }

  /** Returns a listener for one connection of {@code identity}, whose appends and reads keep to its quota. */
  public ConnectionListener limitRequests(Identity identity, ConnectionListener target) {
    return findUsage(identity).<ConnectionListener>map(usage -> new QuotaListener(this, usage, target)).orElse(target);
  }

  boolean isLoadedOnDemand() {
    return isLoadedOnDemand;
  }

  /** A user gets no more memory once it holds as much as is free, so every further user still gets some. */
  synchronized boolean tryReserveMemory(UserUsage usage, long sizeBytes) {
    if (usage.delayedBytes.get() >= freeBytes) {
      return false;
    }
    usage.delayedBytes.addAndGet(sizeBytes);
    freeBytes -= sizeBytes;
    return true;
  }

  synchronized void releaseMemory(UserUsage usage, long sizeBytes) {
    usage.delayedBytes.addAndGet(-sizeBytes);
    freeBytes += sizeBytes;
  }

  private UserUsage createUsage(String user) {
    Quota unlimited = Quota.createUnlimited(user);
    return new UserUsage(() -> {
      Quota quota = findQuota.apply(user);
      return quota == null ? unlimited : quota;
    }, getNanoTime);
  }
}
