package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class ReadOptionsTest {
  /** A read with a moving start must not open a partition later than the others. */
  @Test
  void checkpointMovesLikeTheEndAndTheFloor() {
    assertThat(ReadOptions.fromCheckpoint("billing").hasMovingStart()).isTrue();
    assertThat(ReadOptions.fromCheckpoint("billing").follow(true).hasMovingStart()).isTrue();
    assertThat(ReadOptions.fromEnd().hasMovingStart()).isTrue();
    assertThat(ReadOptions.fromFloor().follow(true).hasMovingStart()).isTrue();
    assertThat(ReadOptions.fromOffset(0).follow(true).hasMovingStart()).isFalse();
    assertThat(ReadOptions.fromTime(Instant.EPOCH).follow(true).hasMovingStart()).isFalse();
  }
}
