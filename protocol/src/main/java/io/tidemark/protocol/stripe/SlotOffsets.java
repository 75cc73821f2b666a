package io.tidemark.protocol.stripe;

import java.util.Arrays;

/** For each {@linkplain Slots slot}, the offset below which all its batches have been transferred. */
public final class SlotOffsets {
  private final long[] offsets = new long[Slots.COUNT];

  public SlotOffsets(long initialOffset) {
    Arrays.fill(offsets, initialOffset);
  }

  public void copyFrom(SlotOffsets other) {
    System.arraycopy(other.offsets, 0, offsets, 0, Slots.COUNT);
  }

  public long getOffset(int slot) {
    return offsets[slot];
  }

  public void setOffsets(long slotMask, long offset) {
    for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
      offsets[Long.numberOfTrailingZeros(remaining)] = offset;
    }
  }

  /** Raises the slots of {@code slotMask} that are below {@code offset}. */
  public void advanceOffsets(long slotMask, long offset) {
    setOffsets(selectSlots(slotMask, Long.MIN_VALUE, offset), offset);
  }

  /** Returns the lowest offset among {@code slotMask}, or {@link Long#MAX_VALUE} if that is empty. */
  public long findMinOffset(long slotMask) {
    long minOffset = Long.MAX_VALUE;
    for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
      minOffset = Math.min(minOffset, offsets[Long.numberOfTrailingZeros(remaining)]);
    }
    return minOffset;
  }

  /** Returns the slots of {@code slotMask} whose offset is in [{@code fromOffset}, {@code toOffset}). */
  public long selectSlots(long slotMask, long fromOffset, long toOffset) {
    long selectedMask = 0;
    for (long remaining = slotMask; remaining != 0; remaining &= remaining - 1) {
      long offset = offsets[Long.numberOfTrailingZeros(remaining)];
      if (offset >= fromOffset && offset < toOffset) {
        selectedMask |= Long.lowestOneBit(remaining);
      }
    }
    return selectedMask;
  }
}
