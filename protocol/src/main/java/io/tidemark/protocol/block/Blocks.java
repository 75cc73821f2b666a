package io.tidemark.protocol.block;

/**
 * The division of a log into blocks. An entry's <em>position</em> is the total size of all earlier entries, which is
 * the same on every replica. Block {@code n} holds the record batches of the entries whose positions are from
 * {@code n * SIZE_BYTES} up to the next block. It may therefore be empty, or larger than {@link #SIZE_BYTES} by one
 * entry. The last block is open: it grows at its end, and what it has never changes.
 *
 * <p>
 * A block is identified by its cluster, log and number, and by the leader epoch ids of its {@link BlockPart parts}.
 */
public final class Blocks {
  /** Nothing stores this size, and requests name positions, so it limits only the range of one part. */
  public static final int SIZE_BYTES = 256 << 10;

  private Blocks() {}

  /** Returns the number of the block that covers {@code position}. */
  public static long getNumber(long position) {
    return position / SIZE_BYTES;
  }

  /** Returns the first position of block {@code number}. */
  public static long getStartPosition(long number) {
    return number * SIZE_BYTES;
  }

  /** Returns the position after the block that covers {@code position}. */
  public static long findEndPosition(long position) {
    return getStartPosition(getNumber(position) + 1);
  }
}
