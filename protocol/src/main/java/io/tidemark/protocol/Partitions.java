package io.tidemark.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/** Names the partitions of a partitioned log, and assigns keys to them. Partition 3 of "orders" is "orders:3". */
public final class Partitions {
  /** The highest number of partitions of one log. */
  public static final int MAX_COUNT = 4096;

  private static final char SEPARATOR = ':';
  private static final Pattern INDEX = Pattern.compile("0|[1-9][0-9]{0,8}");
  private static final int MURMUR_SEED = 0x9747b28c;
  private static final int MURMUR_MULTIPLIER = 0x5bd1e995;

  private Partitions() {}

  /**
   * Returns {@code partitionCount} if a log can have that many partitions.
   *
   * @throws IllegalArgumentException otherwise
   */
  public static int requireValidCount(long partitionCount) {
    if (partitionCount < 1 || partitionCount > MAX_COUNT) {
      throw new IllegalArgumentException("partitions=" + partitionCount + " is outside [1, " + MAX_COUNT + "]");
    }
    return (int) partitionCount;
  }

  /** Returns the name under which every operation on a log accepts one partition. An unpartitioned log has only 0. */
  public static String formatName(String logName, long partition) {
    if (partition < 0 || partition >= MAX_COUNT) {
      throw new IllegalArgumentException("partition=" + partition + " is outside [0, " + (MAX_COUNT - 1) + "]");
    }
    return logName + SEPARATOR + partition;
  }

  /** Returns {@code name} without its partition index, if it has one. */
  public static String getLogName(String name) {
    return findIndex(name).isPresent() ? name.substring(0, name.indexOf(SEPARATOR)) : name;
  }

  /** Returns the partition index with which {@code name} ends. */
  public static OptionalInt findIndex(String name) {
    int start = name.indexOf(SEPARATOR) + 1;
    return start > 0 && INDEX.matcher(name).region(start, name.length()).matches()
        ? OptionalInt.of(Integer.parseInt(name.substring(start)))
        : OptionalInt.empty();
  }

  /** Like {@link Names#requireValidLogName}, but also accepts the name of a partition. */
  public static String requireValidName(String role, String name) {
    Names.requireValidLogName(role, getLogName(name));
    return name;
  }

  /** Returns the partition of {@code key} by MurmurHash2, as Kafka's default partitioner does. */
  public static int computePartition(byte[] key, int partitionCount) {
    ByteBuffer bytes = ByteBuffer.wrap(key).order(ByteOrder.LITTLE_ENDIAN);
    int hash = MURMUR_SEED ^ key.length;
    while (bytes.remaining() >= Integer.BYTES) {
      int word = bytes.getInt() * MURMUR_MULTIPLIER;
      hash = (hash * MURMUR_MULTIPLIER) ^ ((word ^ (word >>> 24)) * MURMUR_MULTIPLIER);
    }
    if (bytes.hasRemaining()) {
      for (int shift = 0; bytes.hasRemaining(); shift += Byte.SIZE) {
        hash ^= Byte.toUnsignedInt(bytes.get()) << shift;
      }
      hash *= MURMUR_MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MURMUR_MULTIPLIER;
    return ((hash ^ (hash >>> 15)) & Integer.MAX_VALUE) % partitionCount;
  }
}
