package io.tidemark.core.condition;

/**
 * The last offset of each key among the records from {@code startOffset}: a hash table of fixed size with linear
 * probing. A slot holds the high 40 bits of a key's hash and a 24-bit relative offset; the low bits select the slot.
 * Two keys with equal bits count as one, which can only make a condition fail.
 */
final class KeyGeneration {
  static final int MIN_CAPACITY = 48;
  /** Takes 2 MiB, so that the generation which receives every key stays in the processor's cache. */
  static final int MAX_CAPACITY = 3 << 16;

  private static final long OFFSET_MASK = (1 << 24) - 1;

  private final long startOffset;
  private final long[] slots;
  private int keyCount;

  /** Creates a generation for at least {@code capacity} keys. */
  KeyGeneration(long startOffset, int capacity) {
    this.startOffset = startOffset;
    slots = new long[Integer.highestOneBit(Math.ceilDiv(capacity * 4, 3) * 2 - 1)];
  }

  long getStartOffset() {
    return startOffset;
  }

  int getCapacity() {
    return slots.length * 3 / 4;
  }

  long getSizeBytes() {
    return (long) slots.length * Long.BYTES;
  }

  boolean canAddKey(long offset) {
    return keyCount < getCapacity() && offset - startOffset < OFFSET_MASK;
  }

  /** Offsets must ascend. */
  void addKey(long hash, long offset) {
    int index = findSlot(hash);
    keyCount += slots[index] == 0 ? 1 : 0;
    slots[index] = (hash & ~OFFSET_MASK) | (offset - startOffset + 1);
  }

  /** Returns the last offset of the key, or -1. */
  long findLastOffset(long hash) {
    long slot = slots[findSlot(hash)];
    return slot == 0 ? -1 : startOffset + (slot & OFFSET_MASK) - 1;
  }

  private int findSlot(long hash) {
    int index = (int) hash & (slots.length - 1);
    while (slots[index] != 0 && ((slots[index] ^ hash) & ~OFFSET_MASK) != 0) {
      index = (index + 1) & (slots.length - 1);
    }
    return index;
  }
}
