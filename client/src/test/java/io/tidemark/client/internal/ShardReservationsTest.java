package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsumerResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardReservationsTest {
  private final ShardReservations reservations = new ShardReservations();

  @Test
  void keepsTheDeadlineAcrossConsecutiveTerms() {
    assertThat(reserveShard(2, 0)).isEmpty();
    assertThat(reserveShard(3, 4)).isEmpty();
    assertThat(reserveShard(4, 7)).containsExactly(0);
  }

  @Test
  void waitsAgainAfterAMissedTerm() {
    assertThat(reserveShard(2, 0)).isEmpty();
    assertThat(reserveShard(4, 7)).isEmpty();
    assertThat(reserveShard(4, 13)).containsExactly(0);
  }

  @Test
  void continuesTheDelayOfARecentImage() {
    restoreImage(500);

    assertThat(reserveShard(3, 101)).isEmpty();
    assertThat(reserveShard(4, 103)).containsExactly(0);
  }

  @ParameterizedTest
  @CsvSource({"4000, 100", "500, 104"})
  void waitsAgainIfTheLeaderMayHaveForgottenTheInstance(long ageMillis, long answerSeconds) {
    restoreImage(ageMillis);

    assertThat(reserveShard(3, answerSeconds)).isEmpty();
    assertThat(reserveShard(3, answerSeconds + 5)).isEmpty();
    assertThat(reserveShard(3, answerSeconds + 6)).containsExactly(0);
  }

  /** At second 100, restores a reservation of term 2 of which 2 s remain. */
  private void restoreImage(long ageMillis) {
    reserveShard(2, 0);
    ShardReservations.Image image = reservations.createImage(TimeUnit.SECONDS.toNanos(4)).orElseThrow();
    reservations.clear();
    reservations.restoreImage(image, 1, ageMillis, TimeUnit.SECONDS.toNanos(100));
  }

  private List<Integer> reserveShard(long term, long nowSeconds) {
    return reservations.selectReadableShards(new ConsumerResponse.ShardAssignment(List.of(), List.of(0), 6000, term),
        TimeUnit.SECONDS.toNanos(nowSeconds));
  }
}
