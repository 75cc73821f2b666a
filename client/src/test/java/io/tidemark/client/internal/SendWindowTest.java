package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;
import org.junit.jupiter.api.Test;

class SendWindowTest {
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
  void holdsEightFullBatchesAndHalvesThatAfterARefusal() {
    addBatches(7, ClientOptions.DEFAULTS.getBatchBytes());
    assertThat(window.isFull()).isFalse();
    addBatches(1, ClientOptions.DEFAULTS.getBatchBytes());
    assertThat(window.isFull()).isTrue();

    window.onOverloaded();

    assertThat(window.getMaxBatchCount()).isEqualTo(4);
  }

  private void addBatches(int count, int batchBytes) {
    for (int index = 0; index < count; index++) {
      window.addBatch(batchBytes);
    }
  }
}
