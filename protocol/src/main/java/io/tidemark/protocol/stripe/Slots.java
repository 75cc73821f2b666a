package io.tidemark.protocol.stripe;

/**
 * Every record batch belongs to one of 64 slots. A <em>stripe</em> is a set of slots, written as a bit mask. The slot
 * is a hash of the base offset, so sources agree on it without a parameter, whatever the size of the records.
 */
public final class Slots {
  public static final int COUNT = Long.SIZE;
  public static final long ALL = -1L;
  /** Slots are assigned in aligned groups of this size where possible, since each further stripe costs messages. */
  public static final int GROUP_SIZE = 8;
  public static final int GROUP_COUNT = COUNT / GROUP_SIZE;

  private Slots() {}

  /** Returns the slot of the batch that begins at {@code baseOffset}. This function is part of the wire protocol. */
  public static int computeSlot(long baseOffset) {
    return (int) (mixBits(baseOffset) & (COUNT - 1));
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
