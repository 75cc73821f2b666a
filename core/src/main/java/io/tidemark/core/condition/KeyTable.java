package io.tidemark.core.condition;

import io.tidemark.core.consensus.KeyMemory;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The last offset of each key among all records from {@link #getStartOffset} to the end of the leader's log. It
 * consists of generations for adjacent ranges of offsets, so it grows and forgets without ever rehashing.
 */
final class KeyTable {
  /** Holds 6 million keys. */
  static final long MAX_BYTES = 64 << 20;

  /** The newest generation may be empty, so its predecessor stays whatever the node's other logs use. */
  private static final int MIN_GENERATION_COUNT = 2;

  private final KeyMemory.Account memory;
  /** Newest first. */
  private final Deque<KeyGeneration> generations = new ArrayDeque<>();
  private long sizeBytes;

  KeyTable(long endOffset, KeyMemory.Account memory) {
    this.memory = memory;
    addGeneration(endOffset, KeyGeneration.MIN_CAPACITY);
  }

  long getStartOffset() {
    return generations.getLast().getStartOffset();
  }

  void addKey(long hash, long offset) {
    if (!generations.getFirst().canAddKey(offset)) {
      int capacity = generations.getFirst().getCapacity();
      addGeneration(offset, hasRoom(2 * generations.getFirst().getSizeBytes())
          ? Math.min(2 * capacity, KeyGeneration.MAX_CAPACITY) : capacity);
    }
    generations.getFirst().addKey(hash, offset);
  }

  /** Returns the last offset of the key if that is at least {@code fromOffset}, or else -1. */
  long findLastOffset(long hash, long fromOffset) {
    for (KeyGeneration generation : generations) {
      long offset = generation.findLastOffset(hash);
      if (offset >= 0 || generation.getStartOffset() <= fromOffset) {
        return offset >= fromOffset ? offset : -1;
      }
    }
    return -1;
  }

  /** Adds the keys of the records that directly precede {@link #getStartOffset}. */
  void addOldestGeneration(KeyGeneration generation) {
    generations.addLast(generation);
    addBytes(generation.getSizeBytes());
  }

  boolean hasRoom(long addedBytes) {
    return sizeBytes + addedBytes <= MAX_BYTES && memory.hasRoom(addedBytes);
  }

  /** Drops the oldest keys if another log needs their memory. Returns false if the whole table must go. */
  boolean yieldMemory() {
    if (!memory.takeShrinkRequest()) {
      return true;
    }
    dropExcessGenerations();
    return !memory.exceedsTwiceTheShare();
  }

  void close() {
    memory.close();
  }

  private void addGeneration(long startOffset, int capacity) {
    generations.addFirst(new KeyGeneration(startOffset, capacity));
    addBytes(generations.getFirst().getSizeBytes());
    dropExcessGenerations();
  }

  private void dropExcessGenerations() {
    while (generations.size() > MIN_GENERATION_COUNT && !hasRoom(0)) {
      addBytes(-generations.removeLast().getSizeBytes());
    }
  }

  private void addBytes(long deltaBytes) {
    sizeBytes += deltaBytes;
    memory.addBytes(deltaBytes);
  }
}
