package io.tidemark.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CreditAllocatorTest {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int BATCH_BYTES = 1000;
  private static final int TOTAL_BYTES = 2 * (WINDOW_BYTES + BATCH_BYTES);

  private final CreditAllocator allocator = new CreditAllocator();

  @Test
  void offersTheWholeTotalWhileLittleIsUnanswered() {
    IntStream.range(0, 100).forEach(sessionId -> addBatches(sessionId, BATCH_BYTES));
    assertThat(allocator.grantCredit(WINDOW_BYTES, 0)).isEqualTo(TOTAL_BYTES);
  }

  @Test
  void countsASessionThatIgnoresItsCreditOnlyWithItsShare() {
    addBatches(1, 50 * TOTAL_BYTES);
    addBatches(2, TOTAL_BYTES);
    assertThat(allocator.grantCredit(WINDOW_BYTES, 0)).isEqualTo(TOTAL_BYTES / 2);
  }

  /** In each round trip, every session sends what it has, up to the latest credit. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void convergesToACreditThatUsesTheTotal(int seed) {
    Random random = new Random(seed);
    int[] demands = IntStream.range(0, 2 + random.nextInt(2000))
        .map(index -> index < 2 ? 2 * TOTAL_BYTES : (int) Math.pow(TOTAL_BYTES, random.nextDouble())).toArray();
    int creditBytes = 1 + random.nextInt(TOTAL_BYTES);
    long usedBytes = 0;
    for (int step = 0; step < 20; step++) {
      int limitBytes = creditBytes;
      int[] sizes = Arrays.stream(demands).map(demand -> Math.min(demand, limitBytes)).toArray();
      IntStream.range(0, sizes.length).forEach(index -> addBatches(index, sizes[index]));
      creditBytes = allocator.grantCredit(WINDOW_BYTES, TimeUnit.SECONDS.toNanos(step));
      IntStream.range(0, sizes.length).forEach(index -> allocator.removeBatch(index, sizes[index]));
      usedBytes = Arrays.stream(sizes).asLongStream().sum();
    }
    assertThat(usedBytes).isCloseTo(TOTAL_BYTES, withinPercentage(10));
  }

  private void addBatches(long sessionId, int totalBytes) {
    for (int remainingBytes = totalBytes; remainingBytes > 0; remainingBytes -= BATCH_BYTES) {
      allocator.addBatch(sessionId, Math.min(remainingBytes, BATCH_BYTES));
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 50);
  }
}
