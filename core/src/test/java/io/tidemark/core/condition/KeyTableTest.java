package io.tidemark.core.condition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private long freeBytes = Long.MAX_VALUE;
  private final KeyTable table = new KeyTable(0, deltaBytes -> freeBytes -= deltaBytes);

  @Test
  void findsTheLastOffsetOfEachKeyAcrossGenerationsAndOffsetGaps() {
    Random random = new Random(1);
    long[] hashes = random.longs(5000).toArray();
    Map<Long, Long> expectedOffsets = new HashMap<>();
    long offset = 0;
    for (int count = 0; count < 50_000; count++) {
      long hash = hashes[random.nextInt(hashes.length)];
      long expectedOffset = expectedOffsets.getOrDefault(hash, -1L);
      assertThat(table.findLastOffset(hash, Math.max(0, expectedOffset))).isEqualTo(expectedOffset);
      assertThat(table.findLastOffset(hash, expectedOffset + 1)).isEqualTo(-1);
      offset += count % 10_000 == 0 ? (1 << 24) - 2 : 1;
      table.addKey(hash, offset);
      expectedOffsets.put(hash, offset);
    }
  }

  @Test
  void keepsEveryKeyFromItsStartWithinTheMemoryOfTheNode() {
    freeBytes = 1 << 20;
    long[] hashes = new Random(2).longs(1_000_000).toArray();
    for (int offset = 0; offset < hashes.length; offset++) {
      table.addKey(hashes[offset], offset);
    }

    assertThat(table.getStartOffset()).isBetween(700_000L, 950_000L);
    assertThat(IntStream.range((int) table.getStartOffset(), hashes.length)
        .filter(offset -> table.findLastOffset(hashes[offset], 0) != offset)).isEmpty();
    table.close();
    assertThat(freeBytes).isGreaterThanOrEqualTo(1 << 20);
  }
}
