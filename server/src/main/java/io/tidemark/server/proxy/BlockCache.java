package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.block.BlockPart;
import io.tidemark.server.proxy.Segment.Entry;
import io.tidemark.server.read.RecordChunk;
import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The parts that a proxy has received, of all logs. They fill one {@link Segment} after the other, and the oldest
 * leaves the memory first. It goes to the disk only if a local reader still needs it. Confined to one event loop.
 */
final class BlockCache {
  private static final int MAX_SEGMENT_BYTES = 4 << 20;
  private static final int PAGE_BYTES = 4 << 10;
  private static final int MIN_SEGMENT_COUNT = 16;
  /** A peer that is further behind reads from the replicas. A smaller load thus takes less memory. */
  private static final long MAX_AGE_TICK_COUNT = ReadProxy.countTicks(60);
  /** A view keeps its whole segment allocated while a reader is paused, so a smaller share is copied instead. */
  private static final int MIN_VIEW_DIVISOR = 16;
  /** Everything is copied while views keep this share of the memory allocated. */
  private static final int MAX_PINNED_DIVISOR = 4;
  private static final int MAX_CHUNK_BYTES = 512 << 10;
  private static final int MAX_READ_ENTRY_COUNT = 4_096;
  /** A segment with a smaller share of needed bytes is cheaper to fetch again than to write. */
  private static final int SPILL_SHARE_DIVISOR = 16;

  /** The limits of the memory, the disk and the number of parts, each of which takes heap. */
  record Capacity(long memoryBytes, long diskBytes, long entryCount) {}

  private final Capacity capacity;
  private final ByteBufAllocator allocator;
  private final EventLoop loop;
  private final Executor allocationExecutor;
  private final int segmentBytes;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private final SpilledSegments spilledSegments;
  /** The buffers of evicted segments that connections still refer to. They count as used memory. */
  private final List<ByteBuf> pinnedBuffers = new ArrayList<>();
  /** Reusing the buffer of an evicted segment saves its page faults. */
  private @Nullable ByteBuf spareBuffer;
  private long usedBytes;
  private long limitBytes;
  private long entryCount;
  private long tick;
  private boolean isAllocating;
  private boolean closed;

  /** While the cache grows, {@code allocationExecutor} takes the page faults of each next segment. */
  BlockCache(Capacity capacity, ByteBufAllocator allocator, SpillFile spillFile, EventLoop loop,
      Executor allocationExecutor) {
    this.loop = loop;
    this.allocationExecutor = allocationExecutor;
    this.capacity = capacity;
    this.allocator = allocator;
    limitBytes = capacity.memoryBytes();
    segmentBytes = (int) Math.min(MAX_SEGMENT_BYTES, capacity.memoryBytes() / MIN_SEGMENT_COUNT);
    spilledSegments =
        new SpilledSegments(spillFile, loop, segmentBytes, capacity.diskBytes(), this::releaseMemory,
            this::dropEntries);
  }

  /** Returns the present limit of the memory. */
  long getLimitBytes() {
    return limitBytes;
  }

  long getMemoryBytes() {
    return usedBytes;
  }

  long getDiskBytes() {
    return spilledSegments.getUsedBytes();
  }

  /** Copies a part into the memory, where it stays at least until the next call. */
  Entry addPart(CachedLog log, BlockPart part, ByteBuf batches) {
    while (entryCount >= capacity.entryCount() && !segments.isEmpty()) {
      if (!spilledSegments.dropNewestSegment()) {
        evictOldestSegment(false);
      }
    }
    int sizeBytes = batches.readableBytes();
    if (segments.isEmpty() || getMemory(segments.getLast()).writableBytes() < sizeBytes) {
      segments.add(new Segment(allocateBuffer(Math.max(segmentBytes, sizeBytes))));
      allocateSpareBuffer();
    }
    Segment segment = segments.getLast();
    ByteBuf memory = getMemory(segment);
    var entry = new Entry(log, part, segment, memory.writerIndex(), sizeBytes);
    memory.writeBytes(batches, batches.readerIndex(), sizeBytes);
    segment.addEntry(entry);
    segment.lastUseTick = tick;
    log.addEntry(entry);
    entryCount++;
    return entry;
  }

  /** Returns a new reference to the batches of {@code entry}, which is in memory. */
  ByteBuf retainBatches(Entry entry) {
    return retainBytes(entry, entry);
  }

  /** Returns whether all readers of {@code entry} get views of the same memory. */
  boolean isShared(Entry entry) {
    return entry.segment().memory != null && allowsView(entry.sizeBytes());
  }

  /**
   * Reads consecutive records from {@code offset} on. Only the first part may exceed {@code maxBytes}.
   *
   * @param onRead takes over the chunks, of which there are none if the offset is not cached or the disk has failed
   */
  void readChunks(CachedLog log, long offset, int maxBytes, Consumer<List<RecordChunk>> onRead) {
    List<List<Entry>> runs = findRuns(log, offset, maxBytes);
    if (runs.isEmpty() || runs.getFirst().getFirst().segment().memory != null) {
      onRead.accept(runs.stream().takeWhile(run -> run.getFirst().segment().memory != null)
          .map(run -> createChunk(run, retainBytes(run.getFirst(), run.getLast()))).toList());
    } else {
      List<Entry> run = runs.getFirst();
      spilledSegments.readEntries(run, allocator,
          batches -> onRead.accept(batches == null ? List.of() : List.of(createChunk(run, batches))));
    }
  }

  /** Evicts by age. While {@code isHostMemoryLow}, each call lowers the limit by a sixteenth. */
  void onTick(boolean isHostMemoryLow) {
    tick++;
    pinnedBuffers.removeIf(this::tryFreeBuffer);
    limitBytes = isHostMemoryLow
        ? Math.max((long) MIN_SEGMENT_COUNT * segmentBytes, Math.min(limitBytes, usedBytes) / 16 * 15)
        : Math.min(capacity.memoryBytes(), limitBytes + segmentBytes);
    while (!segments.isEmpty() && (usedBytes > limitBytes + segmentBytes && segments.size() > 1
        || tick - segments.getFirst().lastUseTick > MAX_AGE_TICK_COUNT && !segments.getFirst().isNeeded())) {
      evictOldestSegment(true);
    }
    spilledSegments.onTick(tick);
  }

  void close() {
    closed = true;
    while (!segments.isEmpty()) {
      evictOldestSegment(false);
    }
    pinnedBuffers.forEach(ByteBuf::release);
    pinnedBuffers.clear();
    freeSpareBuffer();
  }

  /** Returns consecutive entries, in runs that each have one leadership and adjoin in one segment. */
  private static List<List<Entry>> findRuns(CachedLog log, long offset, int maxBytes) {
    List<List<Entry>> runs = new ArrayList<>();
    long nextOffset = offset;
    long sizeBytes = 0;
    int count = 0;
    for (Entry entry : log.getEntriesFrom(offset)) {
      sizeBytes += entry.sizeBytes();
      if (entry.part().firstOffset() > nextOffset
          || !runs.isEmpty() && (sizeBytes > maxBytes || ++count > MAX_READ_ENTRY_COUNT)) {
        break;
      }
      if (runs.isEmpty() || !canExtendRun(runs.getLast(), entry)) {
        runs.add(new ArrayList<>());
      }
      runs.getLast().add(entry);
      nextOffset = entry.part().endOffset();
    }
    return runs;
  }

  private static boolean canExtendRun(List<Entry> run, Entry next) {
    Entry last = run.getLast();
    return next.segment().equals(last.segment()) && next.index() == last.getEndIndex()
        && next.part().follows(last.part().endOffset(), next.part().leaderEpochId())
        && next.part().leaderEpochId() == last.part().leaderEpochId()
        && (next.segment().memory == null || next.getEndIndex() - run.getFirst().index() <= MAX_CHUNK_BYTES);
  }

  private static RecordChunk createChunk(List<Entry> run, ByteBuf batches) {
    BlockPart last = run.getLast().part();
    return new RecordChunk(run.getFirst().part().firstOffset(), last.endOffset(), last.leaderEpochId(), batches);
  }

  private static ByteBuf getMemory(Segment segment) {
    return Objects.requireNonNull(segment.memory);
  }

  private boolean allowsView(int sizeBytes) {
    // A part that fills a segment keeps nothing else allocated.
    return sizeBytes >= segmentBytes || sizeBytes >= segmentBytes / MIN_VIEW_DIVISOR
        && (long) pinnedBuffers.size() * segmentBytes < limitBytes / MAX_PINNED_DIVISOR;
  }

  private ByteBuf retainBytes(Entry first, Entry last) {
    ByteBuf memory = getMemory(first.segment());
    int sizeBytes = last.getEndIndex() - first.index();
    if (sizeBytes == 0) {
      return Unpooled.EMPTY_BUFFER;
    }
    return allowsView(sizeBytes)
        ? memory.slice(first.index(), sizeBytes).retain()
        : allocator.directBuffer(sizeBytes, sizeBytes).writeBytes(memory, first.index(), sizeBytes);
  }

  private ByteBuf allocateBuffer(int sizeBytes) {
    pinnedBuffers.removeIf(this::tryFreeBuffer);
    while (!segments.isEmpty() && usedBytes + (canReuseSpare(sizeBytes) ? 0 : sizeBytes) > limitBytes) {
      evictOldestSegment(true);
    }
    if (canReuseSpare(sizeBytes)) {
      ByteBuf buffer = Objects.requireNonNull(spareBuffer).clear();
      spareBuffer = null;
      return buffer;
    }
    usedBytes += sizeBytes;
    return allocator.directBuffer(sizeBytes, sizeBytes);
  }

  private void allocateSpareBuffer() {
    // The first segment may last a quiet proxy for ever.
    if (isAllocating || spareBuffer != null || segments.size() < 2 || usedBytes + segmentBytes > limitBytes) {
      return;
    }
    isAllocating = true;
    usedBytes += segmentBytes;
    allocationExecutor.execute(() -> {
      ByteBuf buffer = allocator.directBuffer(segmentBytes, segmentBytes);
      for (int index = 0; index < segmentBytes; index += PAGE_BYTES) {
        buffer.setByte(index, 0);
      }
      loop.execute(() -> {
        isAllocating = false;
        recycleBuffer(buffer);
      });
    });
  }

  private boolean canReuseSpare(int sizeBytes) {
    return spareBuffer != null && spareBuffer.capacity() == sizeBytes;
  }

  private void evictOldestSegment(boolean maySpill) {
    Segment segment = segments.remove();
    long neededBytes = 0;
    for (Entry entry : segment.entries) {
      entry.log().removeFromMemory(entry);
      neededBytes += entry.log().getMinReaderOffset() < entry.part().endOffset() ? entry.sizeBytes() : 0;
    }
    ByteBuf memory = getMemory(segment);
    // A write's memory is counted as free at once. Otherwise the whole cache would be evicted while it waits.
    usedBytes -= memory.capacity();
    if (!maySpill || neededBytes * SPILL_SHARE_DIVISOR < segmentBytes || !spilledSegments.trySpill(segment, memory)) {
      dropEntries(segment);
      releaseMemory(segment);
    }
  }

  private void dropEntries(Segment segment) {
    segment.entries.forEach(entry -> entry.log().removeEntry(entry));
    entryCount -= segment.entries.size();
  }

  private void releaseMemory(Segment segment) {
    ByteBuf memory = getMemory(segment);
    segment.memory = null;
    usedBytes += memory.capacity();
    recycleBuffer(memory);
  }

  private void recycleBuffer(ByteBuf buffer) {
    if (closed) {
      buffer.release();
    } else if (!tryFreeBuffer(buffer)) {
      pinnedBuffers.add(buffer);
    }
  }

  /** Only this loop creates views, so a buffer without any stays so. */
  private boolean tryFreeBuffer(ByteBuf buffer) {
    if (buffer.refCnt() > 1) {
      return false;
    }
    freeSpareBuffer();
    if (buffer.capacity() == segmentBytes) {
      spareBuffer = buffer;
    } else {
      usedBytes -= buffer.capacity();
      buffer.release();
    }
    return true;
  }

  private void freeSpareBuffer() {
    if (spareBuffer != null) {
      usedBytes -= spareBuffer.capacity();
      spareBuffer.release();
      spareBuffer = null;
    }
  }
}
