package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.session.ProducerTable;
import java.time.Instant;
import java.time.InstantSource;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProducerIdsTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void usesADifferentBlockOnEachNodeAndAHigherOneAfterARestart() {
    long firstBlock = allocateBlock(1, START);

    assertThat(firstBlock).as("above the blocks of format 1, which are entry indexes").isGreaterThan(1L << 36);
    assertThat(allocateBlock(2, START)).isNotEqualTo(firstBlock);
    assertThat(allocateBlock(1, START.plusSeconds(1))).isGreaterThan(allocateBlock(4095, START));
  }

  @Test
  void allocatesIncreasingIdsBeyondABlockWhileTheClockStands() {
    ProducerIds ids = new ProducerIds(1, InstantSource.fixed(START));

    long[] allocated = LongStream.generate(ids::allocateId).limit(2L << ProducerTable.BLOCK_BITS).toArray();

    assertThat(IntStream.range(1, allocated.length).filter(index -> allocated[index] <= allocated[index - 1]))
        .isEmpty();
  }

  private static long allocateBlock(int nodeId, Instant time) {
    return new ProducerIds(nodeId, InstantSource.fixed(time)).allocateId() >> ProducerTable.BLOCK_BITS;
  }
}
