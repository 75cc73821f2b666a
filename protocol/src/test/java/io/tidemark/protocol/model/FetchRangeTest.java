package io.tidemark.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FetchRangeTest {
  private static final FetchRange FIRST = new FetchRange(100, 120, 150);

  @Test
  void followsAReaderAcrossConnections() {
    assertThat(isReached(150, FIRST)).isTrue();
    assertThat(isReached(151, FIRST)).isFalse();
    assertThat(isReached(200, new FetchRange(150, 150, 200), FIRST)).isTrue();
    assertThat(isReached(200, new FetchRange(120, 120, 200), FIRST)).as("after a lost response").isTrue();
    assertThat(isReached(200, new FetchRange(151, 151, 200), FIRST)).isFalse();
  }

  @Test
  void rejectsAnOffsetIfAnotherReaderHasStartedBelowIt() {
    assertThat(isReached(150, FIRST, new FetchRange(130, 130, 150))).isFalse();
    assertThat(isReached(129, FIRST, new FetchRange(130, 130, 150))).isTrue();
    assertThat(isReached(150, FIRST, new FetchRange(150, 150, FetchRange.BEYOND_END))).isFalse();
  }

  @Test
  void followsAReaderThatReturnsToAnEarlierConnection() {
    assertThat(isReached(110, FIRST, new FetchRange(110, 110, 110))).isTrue();
    assertThat(isReached(150, FIRST, new FetchRange(110, 110, 115))).as("after a discarded response").isTrue();
    assertThat(isReached(150, FIRST, new FetchRange(110, 110, 115), new FetchRange(115, 115, 150))).isFalse();
    assertThat(isReached(160, FIRST, new FetchRange(160, 160, 160))).isFalse();
  }

  private static boolean isReached(long offset, FetchRange... ranges) {
    return FetchRange.isReachedFrom(List.of(ranges), 100, offset);
  }
}
