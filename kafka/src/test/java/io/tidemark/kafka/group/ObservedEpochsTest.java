package io.tidemark.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.message.Response;
import io.tidemark.protocol.model.EpochUse;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ObservedEpochsTest {
  @Test
  void distrustsOffsetsBeyondARestoredEndUntilTheConnectionReadsTheCheckpoint() {
    var log = new Response.LogLocation(1, "orders", List.of(), 0, List.of(), 0);
    var start =
        new Response.StartPoint(Optional.empty(), 0, Optional.empty(), EpochUse.EXCLUSIVE, true, 1, Optional.of(100L));
    var epochs = new ObservedEpochs();
    assertThat(epochs.mayBeDiscarded(log, "indexer", start, 100)).isFalse();
    assertThat(epochs.mayBeDiscarded(log, "indexer", start, 101)).isTrue();

    epochs.recordOffsetBeyondEnd(log, "indexer", 200);
    assertThat(epochs.mayBeDiscarded(log, "indexer", start, 101)).isTrue();

    epochs.recordEpoch(log, "indexer", 7);
    assertThat(epochs.mayBeDiscarded(log, "indexer", start, 200)).isFalse();
  }

  /** A known issue: a power loss of most replicas at offset 100 gives the same start point as a restore. */
  @Test
  void expectedToFailAcceptsANewerOffsetAfterAPowerLoss() {
    var log = new Response.LogLocation(1, "orders", List.of(), 0, List.of(), 0);
    var start =
        new Response.StartPoint(Optional.empty(), 0, Optional.empty(), EpochUse.EXCLUSIVE, true, 1, Optional.of(100L));
    boolean isRefused = new ObservedEpochs().mayBeDiscarded(log, "indexer", start, 101);

    assertThatThrownBy(() -> assertThat(isRefused).isFalse()).isInstanceOf(AssertionError.class);
  }
}
