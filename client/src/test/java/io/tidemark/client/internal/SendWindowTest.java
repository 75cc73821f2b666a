package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private static final long ROUND_TRIP_NANOS = Duration.ofMillis(100).toNanos();

  private final SendWindow window = new SendWindow(ClientOptions.DEFAULTS, Limits.SESSION_WINDOW_BATCHES);

  @Test
  void sendsTheFirstBatchAtAnySizeAndSmallOnesInSteps() {
    assertThat(window.getMinSendBytes()).isZero();
    addBatches(3, 100);
    assertThat(window.getMinSendBytes()).isEqualTo(3 << 10);
  }

  @Test
  void keepsBatchesEqualOnceHalfTheSlotsAreUsed() {
    addBatches(16, 40_000);
    assertThat(window.getMinSendBytes()).isEqualTo(40_000);
    addBatches(8, 40_000);
    assertThat(window.getMinSendBytes()).isEqualTo(120_000);
  }

  @Test
  void isFullOnceTheCreditIsUsed() {
    window.setCredit(400_000);
    addBatches(3, 100_000);
    assertThat(window.isFull()).isFalse();
    addBatches(1, 100_000);
    assertThat(window.isFull()).isTrue();
  }

  @Test
  void makesBatchesSmallerAsTheSessionsRateFalls() {
    window.setCredit(2_000_000);
    window.onAcknowledged(0, 0, ROUND_TRIP_NANOS / 100);
    assertThat(window.getFullBatchBytes()).isEqualTo(500_000);
    for (int count = 0; count < 100; count++) {
      window.onAcknowledged(0, 0, ROUND_TRIP_NANOS);
    }
    assertThat(window.getFullBatchBytes()).isBetween(100_000, 110_000);
  }

  @Test
  void allowsOneBatchAfterARefusal() {
    window.setCredit(400_000);
    window.onRefused();
    assertThat(window.isFull()).isFalse();
    addBatches(1, 100);
    assertThat(window.isFull()).isTrue();
  }

  @Test
  void addsTheBytesOfTheLastRoundTripToTheCredit() {
    window.setCredit(100_000);
    for (int index = 0; index < 100; index++) {
      long sendNanos = index * ROUND_TRIP_NANOS / 10;
      window.onAcknowledged(20_000, sendNanos, sendNanos + ROUND_TRIP_NANOS);
    }
    assertThat(window.hasCredit(299_999)).isTrue();
    assertThat(window.hasCredit(300_000)).isFalse();
    assertThat(window.estimateCommittedBytes(10 * ROUND_TRIP_NANOS)).isEqualTo(3_000_000);
  }

  @Test
  void takesNoCreditToAnotherLeader() {
    window.setCredit(4_000_000);
    window.onLeaderChanged();
    assertThat(window.hasCredit(SendWindow.INITIAL_CREDIT_BYTES)).isFalse();
  }

  private void addBatches(int count, int batchBytes) {
    for (int index = 0; index < count; index++) {
      window.addBatch(batchBytes);
    }
  }
}
