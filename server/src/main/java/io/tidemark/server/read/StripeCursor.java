package io.tidemark.server.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.tidemark.protocol.record.RecordBatches;
import io.tidemark.protocol.stripe.SlotOffsets;
import io.tidemark.protocol.stripe.Slots;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The position of a subscription that takes only some slots. Each slot has its own offset. */
final class StripeCursor {
  private final SlotOffsets sentOffsets;
  /** The offsets that sending the current selection would result in. */
  private final SlotOffsets selectedOffsets = new SlotOffsets(0);
  private final int blockBits;
  private long slotMask = Slots.ALL;
  /** The sizes of the chunks that were last offered, from which that of a block is estimated. */
  private double bytesPerRecord;
  private long bytesPerChunk;

  StripeCursor(long nextOffset, int blockBits) {
    sentOffsets = new SlotOffsets(nextOffset);
    this.blockBits = blockBits;
  }

  int getBlockBits() {
    return blockBits;
  }

  /** Replaces the mask. The slots that are new in it start at {@code fromOffset}. */
  void assignSlots(long newMask, long fromOffset) {
    sentOffsets.setOffsets(newMask & ~slotMask, fromOffset);
    slotMask = newMask;
  }

  /** Returns the lowest offset that a slot needs, or {@link Long#MAX_VALUE} without slots. */
  long getNextOffset() {
    return sentOffsets.findMinOffset(slotMask);
  }

  /**
   * Moves to the next block of these slots, and returns {@link #getNextOffset}. It skips nothing unless that block is
   * below {@code visibleOffset}, since only a message tells the reader of the progress.
   */
  long skipOtherBlocks(long visibleOffset) {
    if (blockBits != Slots.NO_BLOCKS) {
      long blockOffset = Long.MAX_VALUE;
      for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
        blockOffset = Math.min(blockOffset, Slots.findBlock(Long.lowestOneBit(remaining),
            Math.min(visibleOffset, sentOffsets.getOffset(Long.numberOfTrailingZeros(remaining))), blockBits));
      }
      if (blockOffset < visibleOffset) {
        sentOffsets.advanceOffsets(slotMask, blockOffset);
      }
    }
    return getNextOffset();
  }

  /** Returns how many bytes of the whole stream to read for {@code stripeBytes} of these slots, or for their block. */
  long estimateReadBytes(long stripeBytes) {
    long streamBytes = stripeBytes * Slots.COUNT / Math.max(1, Long.bitCount(slotMask));
    if (blockBits == Slots.NO_BLOCKS || slotMask == Slots.ALL) {
      return streamBytes;
    }
    long recordCount = Slots.findBlock(~slotMask, getNextOffset(), blockBits) - getNextOffset();
    // The first and the last chunk each reach beyond the block by half their size.
    return Math.min(streamBytes, (long) (recordCount * bytesPerRecord) + 3 * bytesPerChunk / 2);
  }

  /** Returns whether {@code chunk} covers offsets that have yet to be sent. */
  boolean needsChunk(RecordChunk chunk) {
    return sentOffsets.findMinOffset(selectPresentSlots(chunk)) < chunk.endOffset();
  }

  /** Returns whether {@code chunk} continues a slot at {@link #getNextOffset}. */
  boolean continuesLowestSlot(RecordChunk chunk) {
    long offset = getNextOffset();
    return chunk.firstOffset() <= offset && offset < chunk.endOffset()
        && sentOffsets.selectSlots(selectPresentSlots(chunk), offset, offset + 1) != 0;
  }

  void recordSent(RecordChunk part) {
    sentOffsets.advanceOffsets(part.slotMask(), part.endOffset());
  }

  /** Returns unretained views of the parts of {@code chunks} that continue a slot. A part has one batch or none. */
  List<RecordChunk> selectParts(Collection<RecordChunk> chunks, long creditBytes) {
    List<RecordChunk> parts = new ArrayList<>();
    selectedOffsets.copyFrom(sentOffsets);
    if (blockBits != Slots.NO_BLOCKS) {
      measureChunks(chunks);
    }
    long remainingBytes = creditBytes;
    for (RecordChunk chunk : chunks) {
      long mask = selectedOffsets.selectSlots(selectPresentSlots(chunk), chunk.firstOffset(), chunk.endOffset());
      if (mask != 0 && remainingBytes > 0) {
        remainingBytes -= addParts(chunk, mask, remainingBytes, parts);
        selectedOffsets.advanceOffsets(mask, parts.getLast().endOffset());
      }
    }
    return parts;
  }

  /** Joins the batches of {@code parts}. Views would keep the batches of all other slots allocated, uncharged. */
  static ByteBuf copyBatches(List<RecordChunk> parts) {
    int sizeBytes = 0;
    ByteBufAllocator allocator = null;
    for (RecordChunk part : parts) {
      sizeBytes += part.batches().readableBytes();
      allocator = part.batches().isReadable() ? part.batches().alloc() : allocator;
    }
    ByteBuf copy = allocator == null ? Unpooled.EMPTY_BUFFER : allocator.ioBuffer(sizeBytes);
    parts.forEach(part -> copy.writeBytes(part.batches(), 0, part.batches().readableBytes()));
    return copy;
  }

  static long sumBaseOffsets(List<RecordChunk> parts) {
    long sum = 0;
    for (RecordChunk part : parts) {
      sum += part.batches().isReadable() ? RecordBatches.getBaseOffset(part.batches(), 0) : 0;
    }
    return sum;
  }

  /** The slots of a forwarded stripe are hashes, so it has no complete block. */
  private long selectPresentSlots(RecordChunk chunk) {
    return blockBits == Slots.NO_BLOCKS || chunk.slotMask() == Slots.ALL ? slotMask & chunk.slotMask() : 0;
  }

  private void measureChunks(Collection<RecordChunk> chunks) {
    long sizeBytes = chunks.stream().mapToLong(chunk -> chunk.batches().readableBytes()).sum();
    long recordCount = chunks.stream().mapToLong(chunk -> chunk.endOffset() - chunk.firstOffset()).sum();
    if (recordCount > 0) {
      bytesPerRecord = (double) sizeBytes / recordCount;
      bytesPerChunk = sizeBytes / chunks.size();
    }
  }

  /** Adds at least one part, and returns the size of the added ones. Only the last batch exceeds {@code maxBytes}. */
  private long addParts(RecordChunk chunk, long mask, long maxBytes, List<RecordChunk> parts) {
    ByteBuf batches = chunk.batches();
    long addedBytes = 0;
    int index = batches.readerIndex();
    while (index < batches.writerIndex() && addedBytes < maxBytes) {
      int sizeBytes = RecordBatches.getSize(batches, index);
      int slot = Slots.computeSlot(RecordBatches.getBaseOffset(batches, index), blockBits);
      long endOffset = RecordBatches.getEndOffset(batches, index);
      if (Slots.containsSlot(mask, slot) && endOffset > selectedOffsets.getOffset(slot)) {
        parts.add(new RecordChunk(chunk.firstOffset(), endOffset, chunk.leaderEpochId(),
            batches.slice(index, sizeBytes), mask));
        addedBytes += sizeBytes;
      }
      index += sizeBytes;
    }
    if (index == batches.writerIndex()) {
      ByteBuf lastBatch = addedBytes == 0 ? Unpooled.EMPTY_BUFFER : parts.removeLast().batches();
      parts.add(new RecordChunk(chunk.firstOffset(), chunk.endOffset(), chunk.leaderEpochId(), lastBatch, mask));
    }
    return addedBytes;
  }
}
