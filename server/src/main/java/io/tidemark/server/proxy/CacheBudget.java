package io.tidemark.server.proxy;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/** The memory that the caches of all logs share. The oldest entry of any log is evicted first. */
final class CacheBudget {
  /** The heap objects of an entry, so that tiny entries are bounded in number. */
  private static final int ENTRY_OVERHEAD_BYTES = 2 << 10;

  private record Entry(Object owner, int sizeBytes, Runnable evict) {}

  private final long capacityBytes;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final BooleanSupplier isMemoryLow;
  private long usedBytes;

  /** While {@code isMemoryLow}, the caches shrink to a quarter of their capacity, since only they can be dropped. */
  CacheBudget(long capacityBytes, BooleanSupplier isMemoryLow) {
    this.capacityBytes = capacityBytes;
    this.isMemoryLow = isMemoryLow;
  }

  /** Charges an entry, and evicts the oldest ones while the capacity is exceeded. */
  void addEntry(Object owner, int payloadBytes, Runnable evict) {
    entries.add(new Entry(owner, payloadBytes + ENTRY_OVERHEAD_BYTES, evict));
    usedBytes += payloadBytes + ENTRY_OVERHEAD_BYTES;
    evictExcess();
  }

  /** Also call it periodically, since no entry can arrive while the memory is exhausted. */
  void evictExcess() {
    while (usedBytes > capacityBytes || usedBytes > capacityBytes / 4 && isMemoryLow.getAsBoolean()) {
      Entry oldest = entries.remove();
      usedBytes -= oldest.sizeBytes();
      oldest.evict().run();
    }
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Forgets the entries of an owner that releases them itself. */
  void removeEntries(Object owner) {
    entries.removeIf(entry -> entry.owner().equals(owner));
    usedBytes = entries.stream().mapToLong(Entry::sizeBytes).sum();
  }
}
