package io.tidemark.core.condition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.consensus.KeyMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private static final int LIMIT_BYTES = 1 << 20;

  private final KeyMemory memory = new KeyMemory(LIMIT_BYTES);

  @Test
  void findsTheLastOffsetOfEachKeyAcrossGenerationsAndOffsetGaps() {
    KeyTable table = new KeyTable(0, new KeyMemory(Long.MAX_VALUE).openAccount(() -> {}));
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
    KeyTable table = new KeyTable(0, memory.openAccount(() -> {}));
    long[] hashes = new Random(2).longs(1_000_000).toArray();
    for (int offset = 0; offset < hashes.length; offset++) {
      table.addKey(hashes[offset], offset);
    }

    assertThat(table.getStartOffset()).isBetween(700_000L, 950_000L);
    assertThat(IntStream.range((int) table.getStartOffset(), hashes.length)
        .filter(offset -> table.findLastOffset(hashes[offset], 0) != offset)).isEmpty();
    table.close();
    assertThat(memory.openAccount(() -> {}).hasRoom(LIMIT_BYTES)).isTrue();
  }

  @Test
  void takesItsShareFromIdleTables() {
    KeyMemory largeMemory = new KeyMemory(32 << 20);
    AtomicInteger requestCount = new AtomicInteger();
    KeyTable idle = new KeyTable(0, largeMemory.openAccount(requestCount::incrementAndGet));
    addKeys(idle, 4_000_000);
    long idleStartOffset = idle.getStartOffset();
    KeyTable late = new KeyTable(0, largeMemory.openAccount(() -> {}));

    addKeys(late, 500_000);

    assertThat(late.getStartOffset()).isZero();
    assertThat(requestCount).hasValue(1);
    assertThat(idle.yieldMemory()).isTrue();
    assertThat(idle.getStartOffset()).isGreaterThan(idleStartOffset);
    assertThat(idle.hasRoom(0)).isTrue();
  }

  private static void addKeys(KeyTable table, int keyCount) {
    Random random = new Random(3);
    for (int offset = 0; offset < keyCount; offset++) {
      table.addKey(random.nextLong(), offset);
    }
  }
}
