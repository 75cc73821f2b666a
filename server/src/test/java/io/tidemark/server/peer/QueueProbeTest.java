package io.tidemark.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueueProbeTest {
  private final QueueProbe probe = new QueueProbe();

  QueueProbeTest() {
    probe.resetSamples(0);
  }

  @Test
  void reportsPromptLinkOnlyWhileItHasARecentSample() {
    long requestId = probe.chooseRequestId(0);
    assertThat(probe.chooseRequestId(1)).isZero();
    assertThat(probe.isPrompt(1)).isFalse();

    probe.onReceipt(requestId, 2);

    assertThat(probe.isPrompt(2)).isTrue();
    assertThat(probe.isPrompt(QueueProbe.INTERVAL_NANOS + QueueProbe.MAX_DELAY_NANOS + 1)).isFalse();
  }

  @Test
  void reportsQueueFromAnOverdueReceiptUntilTheRecoveryEnds() {
    probe.onReceipt(probe.chooseRequestId(0), 1);
    long requestId = probe.chooseRequestId(QueueProbe.INTERVAL_NANOS);
    long lateNanos = QueueProbe.INTERVAL_NANOS + QueueProbe.MAX_DELAY_NANOS + 1;
    assertThat(probe.isPrompt(lateNanos)).isFalse();

    probe.onReceipt(requestId, lateNanos);
    long recoveredNanos = lateNanos + QueueProbe.RECOVERY_NANOS;
    probe.onReceipt(probe.chooseRequestId(recoveredNanos - 2), recoveredNanos - 1);

    assertThat(probe.isPrompt(recoveredNanos - 1)).isFalse();
    assertThat(probe.isPrompt(recoveredNanos)).isTrue();
  }
}
