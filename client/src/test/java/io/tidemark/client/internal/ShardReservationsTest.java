package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.ConsumerResponse;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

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

  private List<Integer> reserveShard(long term, long nowSeconds) {
    return reservations.selectReadableShards(new ConsumerResponse.ShardAssignment(List.of(), List.of(0), 6000, term),
        TimeUnit.SECONDS.toNanos(nowSeconds));
  }
}
