package io.tidemark.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.message.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObservedEpochsTest {
  @Test
  void distrustsOffsetsBeyondARestoredEndUntilTheConnectionReadsTheCheckpoint() {
    var log = new Response.LogLocation(1, "orders", List.of(), 0, List.of(), 0);
    var epochs = new ObservedEpochs();
    assertThat(epochs.hasConfirmedHistory(log, "indexer")).isFalse();

    epochs.recordOffsetBeyondEnd(log, "indexer", 200);
    assertThat(epochs.hasConfirmedHistory(log, "indexer")).isFalse();

    epochs.recordEpoch(log, "indexer", 7);
    assertThat(epochs.hasConfirmedHistory(log, "indexer")).isTrue();
    assertThat(epochs.mayBeDiscarded(log, "indexer", 200)).isFalse();
  }
}
