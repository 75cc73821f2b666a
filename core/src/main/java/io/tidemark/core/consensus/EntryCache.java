package io.tidemark.core.consensus;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.ReadTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A suffix of the log in memory. It holds one reference to each entry. */
final class EntryCache {
  private static final int INITIAL_CAPACITY = 16;

  /** A ring whose length is a power of two; the entry with index i is at i modulo the length. */
  private @Nullable Entry[] ring = new Entry[INITIAL_CAPACITY];
  /** When each entry of the ring was added, by the monotonic clock. */
  private long[] arrivalNanos = new long[INITIAL_CAPACITY];
  private long firstIndex;
  private long endIndex;
  private long sizeBytes;

  /** Returns the lowest cached index; in an empty cache, the index of the next entry. */
  long getFirstIndex() {
    return firstIndex;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean contains(long index) {
    return index >= firstIndex && index < endIndex;
  }

  Entry getEntry(long index) {
    return Objects.requireNonNull(ring[computeSlot(index, ring.length)]);
  }

  /** Like the other {@code getEntries}, for a read by index. */
  List<Entry> getEntries(long fromIndex, long maxIndex, int maxBytes) {
    return getEntries(new ReadTarget(ReadTarget.Key.INDEX, fromIndex), fromIndex, maxIndex, maxBytes);
  }

  /** Returns the entries from a cached {@code fromIndex} to {@code maxIndex}: the first, and more within the size. */
  List<Entry> getEntries(ReadTarget target, long fromIndex, long maxIndex, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = fromIndex; index <= maxIndex; index++) {
      Entry entry = getEntry(index);
      if (!entries.isEmpty() && target.exceedsLimit(entry.header(), bytes, maxBytes)) {
        break;
      }
      bytes += entry.getSize();
      entries.add(entry);
    }
    return entries;
  }

  /** Returns the index of the first entry of {@code target} if that is certain to be cached, or else -1. */
  long findIndex(ReadTarget target) {
    if (firstIndex == endIndex || !target.selects(getEntry(endIndex - 1).header())) {
      return -1;
    }
    EntryHeader first = getEntry(firstIndex).header();
    boolean mayStartEarlier = switch (target.key()) {
      case INDEX -> target.value() < first.index();
      case OFFSET -> target.value() < first.firstOffset();
      case POSITION -> target.value() < first.bytePosition();
    };
    if (mayStartEarlier) {
      return -1;
    }
    long low = firstIndex;
    long high = endIndex - 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (target.selects(getEntry(middle).header())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  long getFirstArrivalNanos() {
    return arrivalNanos[computeSlot(firstIndex, ring.length)];
  }

  void addEntry(Entry entry, long nowNanos) {
    if (endIndex - firstIndex == ring.length) {
      @Nullable
      Entry[] larger = new Entry[ring.length * 2];
      long[] largerArrivalNanos = new long[larger.length];
      for (long index = firstIndex; index < endIndex; index++) {
        larger[computeSlot(index, larger.length)] = getEntry(index);
        largerArrivalNanos[computeSlot(index, larger.length)] = arrivalNanos[computeSlot(index, ring.length)];
      }
      ring = larger;
      arrivalNanos = largerArrivalNanos;
    }
    arrivalNanos[computeSlot(endIndex, ring.length)] = nowNanos;
    ring[computeSlot(endIndex++, ring.length)] = entry.retain();
    sizeBytes += entry.getSize();
  }

  void removeFirst() {
    removeEntry(firstIndex++);
  }

  void truncateAfter(long index) {
    while (endIndex > Math.max(firstIndex, index + 1)) {
      removeEntry(--endIndex);
    }
    if (firstIndex > index) {
      firstIndex = index + 1;
      endIndex = firstIndex;
    }
  }

  /** Empties the cache; the next entry will have {@code nextIndex}. */
  void resetTo(long nextIndex) {
    truncateAfter(firstIndex - 1);
    firstIndex = nextIndex;
    endIndex = nextIndex;
  }

  private void removeEntry(long index) {
    Entry entry = getEntry(index);
    ring[computeSlot(index, ring.length)] = null;
    sizeBytes -= entry.getSize();
    entry.release();
  }

  private static int computeSlot(long index, int capacity) {
    return (int) index & (capacity - 1);
  }
}
