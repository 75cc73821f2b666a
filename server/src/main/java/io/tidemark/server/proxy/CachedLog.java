package io.tidemark.server.proxy;

import io.tidemark.protocol.block.BlockPart;
import io.tidemark.server.proxy.Segment.Entry;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the cached parts of one history of a log. Whether they may be read is not its concern. */
final class CachedLog {
  /** The parts with records, for readers. They can overlap, but none contains another. */
  private final NavigableMap<Long, Entry> entriesByEndOffset = new TreeMap<>();
  /** The parts in memory, for peers. */
  private final NavigableMap<Long, Entry> entriesByPosition = new TreeMap<>();
  private final Consumer<BlockPart> onLeftMemory;
  private long minReaderOffset = Long.MAX_VALUE;

  CachedLog(Consumer<BlockPart> onLeftMemory) {
    this.onLeftMemory = onLeftMemory;
  }

  /** Returns the next offset of the slowest local reader, or {@link Long#MAX_VALUE}. */
  long getMinReaderOffset() {
    return minReaderOffset;
  }

  void setMinReaderOffset(long offset) {
    minReaderOffset = offset;
  }

  @Nullable
  Entry findByOffset(long offset) {
    Map.Entry<Long, Entry> found = entriesByEndOffset.higherEntry(offset);
    return found != null && found.getValue().part().firstOffset() <= offset ? found.getValue() : null;
  }

  @Nullable
  Entry findByPosition(long position) {
    Map.Entry<Long, Entry> found = entriesByPosition.floorEntry(position);
    return found != null && position < found.getValue().part().endPosition() ? found.getValue() : null;
  }

  /** Returns a view of the parts that end after {@code offset}, in order. */
  Collection<Entry> getEntriesFrom(long offset) {
    return entriesByEndOffset.tailMap(offset, false).values();
  }

  void addEntry(Entry entry) {
    BlockPart part = entry.part();
    if (!part.isTrimmed()) {
      entriesByPosition.put(part.fromPosition(), entry);
    }
    Entry last = entry.sizeBytes() == 0 ? null : findByOffset(part.endOffset() - 1);
    if (entry.sizeBytes() > 0 && (last == null || last.part().firstOffset() > part.firstOffset())) {
      entriesByEndOffset.subMap(part.firstOffset(), false, part.endOffset(), true).values()
          .removeIf(other -> other.part().firstOffset() >= part.firstOffset());
      entriesByEndOffset.put(part.endOffset(), entry);
    }
  }

  /** Stops serving {@code entry} to peers. */
  void removeFromMemory(Entry entry) {
    if (entriesByPosition.remove(entry.part().fromPosition(), entry)) {
      onLeftMemory.accept(entry.part());
    }
  }

  void removeEntry(Entry entry) {
    entriesByEndOffset.remove(entry.part().endOffset(), entry);
  }

  /** Forgets all parts. Their segments are evicted in their turn. */
  void clear() {
    entriesByEndOffset.clear();
    entriesByPosition.clear();
    minReaderOffset = Long.MAX_VALUE;
  }
}
