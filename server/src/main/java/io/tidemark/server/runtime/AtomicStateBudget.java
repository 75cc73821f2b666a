package io.tidemark.server.runtime;

import io.tidemark.core.consensus.StateBudget;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Thread-safe, because the replicas of a node run on several event loops. */
final class AtomicStateBudget implements StateBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong copyBytes = new AtomicLong();
  private final AtomicInteger replicaCount = new AtomicInteger();
  /** The largest first. */
  private final NavigableSet<Subscriber> subscribers = new ConcurrentSkipListSet<>(
      Comparator.comparingLong(Subscriber::usedBytes).reversed().thenComparingLong(Subscriber::logId));

  AtomicStateBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  @Override
  public long getLimitBytes() {
    return limitBytes;
  }

  @Override
  public long getUsedBytes() {
    return usedBytes.get();
  }

  @Override
  public long getShareBytes() {
    return limitBytes / Math.max(1, replicaCount.get());
  }

  @Override
  public boolean hasTooManyCopies() {
    return copyBytes.get() > limitBytes / 2;
  }

  @Override
  public void addCopyBytes(long deltaBytes) {
    copyBytes.addAndGet(deltaBytes);
  }

  @Override
  public void addUsage(long deltaBytes, int deltaReplicaCount) {
    usedBytes.addAndGet(deltaBytes);
    replicaCount.addAndGet(deltaReplicaCount);
    subscribers.stream().takeWhile(subscriber -> isShortage(subscriber.usedBytes())).toList().stream()
        .filter(subscribers::remove).forEach(subscriber -> subscriber.onShortage().run());
  }

  @Override
  public void addSubscriber(Subscriber subscriber) {
    subscribers.add(subscriber);
  }

  @Override
  public void removeSubscriber(Subscriber subscriber) {
    subscribers.remove(subscriber);
  }
}
