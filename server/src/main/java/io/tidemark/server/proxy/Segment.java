package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.tidemark.protocol.block.BlockPart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parts of any logs, one after the other in the order of their delivery. The cache evicts and spills them together. */
final class Segment {
  /** A part, whose batches are at {@code index} of its segment. */
  record Entry(CachedLog log, BlockPart part, Segment segment, int index, int sizeBytes) {
    int getEndIndex() {
      return index + sizeBytes;
    }
  }

  final List<Entry> entries = new ArrayList<>();
  private final Map<CachedLog, Long> endOffsets = new LinkedHashMap<>();
  /** Absent once the bytes are only on the disk, or gone. */
  @Nullable
  ByteBuf memory;
  /** The index of its place in the spill file, or -1. */
  int slot = -1;
  /** The tick at which it last got a part or, on the disk, was last needed. */
  long lastUseTick;

  Segment(ByteBuf memory) {
    this.memory = memory;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
    endOffsets.merge(entry.log(), entry.part().endOffset(), Math::max);
  }

  /** Returns whether a local reader has yet to read any of the parts. */
  boolean isNeeded() {
    return endOffsets.entrySet().stream().anyMatch(end -> end.getKey().getMinReaderOffset() < end.getValue());
  }
}
