package io.tidemark.server.proxy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.protocol.MalformedDataException;
import io.tidemark.server.proxy.Segment.Entry;
import io.tidemark.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments that have left the memory while a local reader needed them. Nothing waits for the disk but the readers
 * of these segments, and only for a second. After a failure, all of them are fetched again.
 */
final class SpilledSegments {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpilledSegments.class);
  /** Bounds the memory that a slow disk holds. */
  private static final int MAX_PENDING_WRITE_COUNT = 8;
  private static final long READ_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SUSPENSION_TICK_COUNT = ReadProxy.countTicks(30);
  /** Covers a reader that reconnects. */
  private static final long UNNEEDED_TICK_COUNT = ReadProxy.countTicks(2);

  private final SpillFile file;
  private final EventLoop loop;
  private final int segmentBytes;
  private final int slotCount;
  private final Consumer<Segment> releaseMemory;
  private final Consumer<Segment> dropEntries;
  private final Deque<Segment> segments = new ArrayDeque<>();
  private final BitSet usedSlots = new BitSet();
  private int pendingWriteCount;
  private long tick;
  private long suspensionEndTick;
  private boolean hasWritten;

  SpilledSegments(SpillFile file, EventLoop loop, int segmentBytes, long capacityBytes, Consumer<Segment> releaseMemory,
      Consumer<Segment> dropEntries) {
    this.file = file;
    this.loop = loop;
    this.segmentBytes = segmentBytes;
    this.releaseMemory = releaseMemory;
    this.dropEntries = dropEntries;
    slotCount = Math.clamp(capacityBytes / segmentBytes, 0, Integer.MAX_VALUE);
  }

  long getUsedBytes() {
    return (long) segments.size() * segmentBytes;
  }

  /** Takes over {@code segment} with its {@code memory}, or returns false if the disk has no room or time for it. */
  boolean trySpill(Segment segment, ByteBuf memory) {
    int slot = usedSlots.nextClearBit(0);
    if (slot >= slotCount || pendingWriteCount >= MAX_PENDING_WRITE_COUNT || tick < suspensionEndTick
        || memory.writerIndex() > segmentBytes) {
      return false;
    }
    usedSlots.set(slot);
    segment.slot = slot;
    segment.lastUseTick = tick;
    segments.add(segment);
    pendingWriteCount++;
    hasWritten = true;
    file.writeBytes((long) slot * segmentBytes, memory.slice()).whenCompleteAsync((_, error) -> {
      pendingWriteCount--;
      releaseMemory.accept(segment);
      if (error != null) {
        suspendSpilling("cannot write: " + error.getMessage(), List.of(segment));
      }
    }, loop);
    return true;
  }

  /**
   * Reads and verifies adjoining {@code entries}. {@code onRead} takes over their batches, or gets null once the
   * entries have been dropped.
   */
  void readEntries(List<Entry> entries, ByteBufAllocator allocator, Consumer<@Nullable ByteBuf> onRead) {
    Entry first = entries.getFirst();
    int sizeBytes = entries.getLast().getEndIndex() - first.index();
    ByteBuf target = allocator.directBuffer(sizeBytes, sizeBytes).writerIndex(sizeBytes);
    var answered = new CompletableFuture<Void>();
    EventLoop.Timer timeout = loop.schedule(READ_TIMEOUT_NANOS, () -> {
      answered.complete(null);
      suspendSpilling("a read takes over a second", List.copyOf(segments));
      onRead.accept(null);
    });
    file.readBytes((long) first.segment().slot * segmentBytes + first.index(), target).whenCompleteAsync((_, error) -> {
      timeout.cancel();
      if (answered.isDone()) {
        target.release();
      } else if (error == null && isIntact(entries, target)) {
        onRead.accept(target);
      } else {
        target.release();
        suspendSpilling(error == null ? "a read returned other bytes" : "cannot read: " + error.getMessage(),
            List.copyOf(segments));
        onRead.accept(null);
      }
    }, loop);
  }

  /** Frees the segments that no reader needs any more. */
  void onTick(long newTick) {
    tick = newTick;
    for (Segment segment : List.copyOf(segments)) {
      if (segment.isNeeded()) {
        segment.lastUseTick = tick;
      } else if (tick - segment.lastUseTick > UNNEEDED_TICK_COUNT) {
        dropSegment(segment);
      }
    }
    if (hasWritten && segments.isEmpty()) {
      hasWritten = false;
      file.clear();
    }
  }

  /** Drops the segment that is needed last, and returns false if there is none. */
  boolean dropNewestSegment() {
    Segment newest = segments.peekLast();
    if (newest != null) {
      dropSegment(newest);
    }
    return newest != null;
  }

  private static boolean isIntact(List<Entry> entries, ByteBuf bytes) {
    int startIndex = entries.getFirst().index();
    try {
      entries.forEach(entry -> entry.part().verifyBatches(bytes.slice(entry.index() - startIndex, entry.sizeBytes())));
      return true;
    } catch (MalformedDataException e) {
      return false;
    }
  }

  private void suspendSpilling(String problem, List<Segment> lostSegments) {
    if (tick >= suspensionEndTick) {
      LOGGER.warn("late readers get their records from the network, because the cache's disk fails: {}", problem);
    }
    suspensionEndTick = tick + SUSPENSION_TICK_COUNT;
    lostSegments.forEach(this::dropSegment);
  }

  private void dropSegment(Segment segment) {
    if (segments.remove(segment)) {
      usedSlots.clear(segment.slot);
      dropEntries.accept(segment);
    }
  }
}
