package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ClientOptions;
import io.tidemark.protocol.Limits;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  private final SendWindow window = new SendWindow(ClientOptions.DEFAULTS, Limits.SESSION_WINDOW_BATCHES);

  @Test
  void sendsTheFirstBatchAtAnySizeAndSmallOnesInSteps() {
    assertThat(window.getMinSendBytes(true)).isZero();
    addBatches(3, 100);

    assertThat(window.getMinSendBytes(true)).isEqualTo(24 << 10);
    assertThat(window.getMinSendBytes(false)).isLessThan(100);
  }

  @Test
  void keepsBatchesEqualOnceHalfTheSlotsAreUsed() {
    addBatches(16, 40_000);
    assertThat(window.getMinSendBytes(false)).isEqualTo(40_000);

    addBatches(8, 40_000);
    assertThat(window.getMinSendBytes(false)).isEqualTo(120_000);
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
      window.addBatch(batchBytes, 0);
    }
  }
}
