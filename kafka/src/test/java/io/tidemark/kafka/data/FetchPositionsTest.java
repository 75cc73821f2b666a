package io.tidemark.kafka.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.Failure;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchPositionsTest {
  private static final String TOPIC = "orders";
  private static final Response NEW_LOG = new Response.LogLocation(2, TOPIC, List.of(), 0, List.of(), 0);

  private long nowNanos;
  private final FetchPositions positions = new FetchPositions(() -> nowNanos);

  @Test
  void reportsAStalePositionAfterTheGracePeriodUntilTheReaderSeeks() {
    positions.recordPosition(TOPIC, 1, 100);
    assertThat(positions.checkOffset(TOPIC, 90, NEW_LOG)).isNotNull();
    assertThat(positions.isInGracePeriod(TOPIC)).isTrue();

    nowNanos += FetchPositions.GRACE_PERIOD.toNanos();
    assertThat(positions.checkOffset(TOPIC, 90, NEW_LOG)).isNotNull();
    assertThat(positions.isInGracePeriod(TOPIC)).isFalse();
    assertThat(positions.checkOffset(TOPIC, 10, NEW_LOG)).isNull();
  }

  /** A known issue: the reader may have reached 60 in the new log, on a node that has stopped since. */
  @Test
  void expectedToFailAcceptsAReaderThatReturnsAfterReadingTheNewLogElsewhere() {
    positions.recordPosition(TOPIC, 1, 100);
    nowNanos += Duration.ofHours(1).toNanos();
    Failure failure = positions.checkOffset(TOPIC, 60, NEW_LOG);

    assertThatThrownBy(() -> assertThat(failure).isNull()).isInstanceOf(AssertionError.class);
  }

  @Test
  void acceptsOffsetsThatAreNoPositionInTheDeletedLog() {
    for (long offset : List.of(0L, 101L)) {
      positions.recordPosition(TOPIC, 1, 100);
      assertThat(positions.checkOffset(TOPIC, offset, NEW_LOG)).isNull();
    }
  }
}
