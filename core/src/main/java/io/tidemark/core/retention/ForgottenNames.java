package io.tidemark.core.retention;

import io.tidemark.protocol.Checksums;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A Bloom filter of the names that have left {@link RetentionData#unregisteredNames}, in format 4. It takes up to 16
 * KiB, and with 10,000 names also matches one in a hundred others.
 */
final class ForgottenNames {
  private static final int BIT_COUNT = 1 << 17;
  private static final int HASH_COUNT = 3;

  private final BitSet bits;

  ForgottenNames(List<Long> words) {
    bits = BitSet.valueOf(words.stream().mapToLong(Long::longValue).toArray());
  }

  List<Long> listWords() {
    return Arrays.stream(bits.toLongArray()).boxed().toList();
  }

  void addName(String name) {
    computeIndexes(name).forEach(bits::set);
  }

  void addAllNames() {
    bits.set(0, BIT_COUNT);
  }

  boolean mayContain(String name) {
    return !bits.isEmpty() && computeIndexes(name).allMatch(bits::get);
  }

  private static IntStream computeIndexes(String name) {
    ByteBuffer hash = ByteBuffer.wrap(Checksums.createSha256().digest(name.getBytes(StandardCharsets.UTF_8)));
    return IntStream.range(0, HASH_COUNT).map(index -> Math.floorMod(hash.getInt(index * Integer.BYTES), BIT_COUNT));
  }
}
