package io.tidemark.protocol.stripe;

/**
 * Every record batch belongs to one of 64 slots. A <em>stripe</em> is a set of slots, written as a bit mask. The slot
 * is a hash of the base offset, so sources agree on it without a parameter, whatever the size of the records.
 *
 * <p>
 * A source must then read every batch to find its own. A reader that is far behind therefore assigns the slots in turn
 * to <em>blocks</em> of 2<sup>blockBits</sup> consecutive offsets, and a source reads only its blocks from its disk.
 */
public final class Slots {
  public static final int COUNT = Long.SIZE;
  public static final long ALL = -1L;
  /** Slots are assigned in aligned groups of this size where possible, since each further stripe costs messages. */
  public static final int GROUP_SIZE = 8;
  public static final int GROUP_COUNT = COUNT / GROUP_SIZE;

  /** The value of {@code blockBits} that selects the hash. */
  public static final int NO_BLOCKS = 0;
  public static final int MAX_BLOCK_BITS = 30;

  private Slots() {}

  /** Returns the slot of the batch that begins at {@code baseOffset}. This function is part of the wire protocol. */
  public static int computeSlot(long baseOffset, int blockBits) {
    // With reversed bits, a group of slots has every eighth block.
    return blockBits == NO_BLOCKS
        ? (int) (mixBits(baseOffset) & (COUNT - 1))
        : Integer.reverse((int) (baseOffset >>> blockBits)) >>> Integer.SIZE - Integer.numberOfTrailingZeros(COUNT);
  }

  /** Returns the first offset from {@code offset} on in a block of {@code slotMask}, or {@link Long#MAX_VALUE}. */
  public static long findBlock(long slotMask, long offset, int blockBits) {
    long candidate = offset;
    for (int count = 0; count < COUNT; count++) {
      if (containsSlot(slotMask, computeSlot(candidate, blockBits))) {
        return candidate;
      }
      candidate = (candidate >>> blockBits) + 1 << blockBits;
    }
    return Long.MAX_VALUE;
  }

  public static boolean containsSlot(long slotMask, int slot) {
    return (slotMask >>> slot & 1) != 0;
  }

  public static long getGroupMask(int groupIndex) {
    return ((1L << GROUP_SIZE) - 1) << groupIndex * GROUP_SIZE;
  }

  /** The finalizer of SplitMix64. */
  static long mixBits(long value) {
    long hash = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
    return hash ^ hash >>> 31;
  }
}
