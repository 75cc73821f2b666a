package io.tidemark.simulation.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A file's visible bytes, and the durable content of each sector that differs from them. */
final class FileInode implements Inode {
  private static final int SECTOR_BYTES = 512;

  /** The visible bytes. Those beyond the array, such as allocated space, and those beyond {@link #size} are zeros. */
  private byte[] bytes = new byte[0];
  private int size;
  private int durableSize;
  /** The durable content of the sectors that were changed since the last flush. */
  private final TreeMap<Integer, byte[]> dirtySectors = new TreeMap<>();
  /** The durable content of the sectors that a failed flush marked clean without writing them. */
  private final TreeMap<Integer, byte[]> lostSectors = new TreeMap<>();

  private final TreeMap<Long, Integer> unreadableBlocks = new TreeMap<>();

  /** Returns how many more reads fail, by the number of the block, as a modifiable map. */
  NavigableMap<Long, Integer> getUnreadableBlocks() {
    return unreadableBlocks;
  }

  int getSize() {
    return size;
  }

  int read(ByteBuffer target, long position) {
    int count = Math.clamp(size - position, 0, target.remaining());
    int storedCount = Math.clamp(bytes.length - position, 0, count);
    if (storedCount > 0) {
      target.put(bytes, (int) position, storedCount);
    }
    target.put(new byte[count - storedCount]);
    return count;
  }

  /** Returns the flushed content. It is copied only if some sectors differ from it. */
  ByteBuffer readDurable() {
    ensureCapacity(durableSize);
    byte[] content = dirtySectors.isEmpty() && lostSectors.isEmpty() ? bytes : bytes.clone();
    Stream.of(lostSectors, dirtySectors).forEach(sectors -> sectors.forEach((sector, durableContent) -> {
      int start = sector * SECTOR_BYTES;
      System.arraycopy(durableContent, 0, content, start, Math.min(SECTOR_BYTES, content.length - start));
    }));
    return ByteBuffer.wrap(content, 0, durableSize).slice();
  }

  @Override
  public boolean containsDurably(long position, ByteBuffer content) {
    if (position + content.remaining() > durableSize) {
      return false;
    }
    ensureCapacity(durableSize);
    int firstSector = (int) position / SECTOR_BYTES;
    int endSector = Math.ceilDiv((int) position + content.remaining(), SECTOR_BYTES);
    boolean isFlushed =
        dirtySectors.subMap(firstSector, endSector).isEmpty() && lostSectors.subMap(firstSector, endSector).isEmpty();
    return (isFlushed ? ByteBuffer.wrap(bytes) : readDurable()).slice((int) position, content.remaining())
        .equals(content);
  }

  void write(ByteBuffer source, int position) {
    int end = position + source.remaining();
    markDirty(position, end);
    source.get(bytes, position, source.remaining());
    size = Math.max(size, end);
  }

  void setSize(int newSize) {
    int storedEnd = Math.min(size, bytes.length);
    if (newSize < storedEnd) {
      markDirty(newSize, storedEnd);
      Arrays.fill(bytes, newSize, storedEnd, (byte) 0);
    }
    size = newSize;
  }

  void flush() {
    dirtySectors.clear();
    durableSize = size;
  }

  /** Marks every sector clean, as Linux does, although only those that {@code survives} chooses were written. */
  void failFlush(BooleanSupplier survives) {
    dirtySectors.forEach((sector, durableContent) -> {
      if (!survives.getAsBoolean()) {
        lostSectors.put(sector, durableContent);
      }
    });
    dirtySectors.clear();
  }

  /** Makes reads show what the disk holds for the sectors that a failed flush lost. */
  void evictCleanSectors() {
    lostSectors.forEach(this::restoreSector);
    lostSectors.clear();
    clearBytesBeyondSize();
  }

  /** Inverts one bit on the disk only. */
  void flipBitOnDevice(int position) {
    int sector = position / SECTOR_BYTES;
    byte[] content = Arrays.copyOfRange(bytes, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES);
    content[position % SECTOR_BYTES] ^= 1;
    lostSectors.put(sector, content);
  }

  /** Inverts one bit on the disk and in the cache. */
  void flipBit(int position, int bit) {
    ensureCapacity(position + 1);
    bytes[position] ^= (byte) (1 << bit);
  }

  @Override
  public void losePower(BooleanSupplier survives) {
    failFlush(survives);
    if (size != durableSize && !survives.getAsBoolean()) {
      size = durableSize;
    }
    evictCleanSectors();
    flush();
  }

  @Override
  public FileInode copyInode() {
    FileInode copy = new FileInode();
    copy.bytes = Arrays.copyOf(bytes, Math.min(size, bytes.length));
    copy.size = size;
    copy.durableSize = size;
    return copy;
  }

  @Override
  public long getUsedBytes() {
    return size;
  }

  private void markDirty(int start, int end) {
    ensureCapacity(end);
    for (int sector = start / SECTOR_BYTES; sector * SECTOR_BYTES < end; sector++) {
      if (!dirtySectors.containsKey(sector)) {
        byte[] lostContent = lostSectors.remove(sector);
        dirtySectors.put(sector, lostContent != null
            ? lostContent
            : Arrays.copyOfRange(bytes, sector * SECTOR_BYTES, (sector + 1) * SECTOR_BYTES));
      }
    }
  }

  private void restoreSector(int sector, byte[] content) {
    ensureCapacity((sector + 1) * SECTOR_BYTES);
    System.arraycopy(content, 0, bytes, sector * SECTOR_BYTES, SECTOR_BYTES);
  }

  private void clearBytesBeyondSize() {
    if (size < bytes.length) {
      Arrays.fill(bytes, size, bytes.length, (byte) 0);
    }
  }

  private void ensureCapacity(int capacity) {
    if (capacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(capacity, 2 * bytes.length));
    }
  }
}
