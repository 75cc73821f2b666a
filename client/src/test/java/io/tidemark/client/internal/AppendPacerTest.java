package io.tidemark.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AppendPacerTest {
  private final VirtualLoop loop = new VirtualLoop();
  private final AppendPacer pacer = new AppendPacer(loop);
  private final List<Integer> sentLogIds = new ArrayList<>();

  @Test
  void sendsBatchesOfManyLogsTogetherInTheNextRound() {
    submitLoad(AppendPacer.MIN_LOG_COUNT);

    List.of(1, 2, 3).forEach(this::submitSend);
    loop.advanceMillis(0);
    assertThat(sentLogIds).isEmpty();
    loop.advanceMillis(1);

    assertThat(sentLogIds).containsExactly(1, 2, 3);
  }

  @Test
  void delaysNoBatchOfFewLogs() {
    submitLoad(AppendPacer.MIN_LOG_COUNT - 1);

    submitSend(1);
    loop.advanceMillis(0);

    assertThat(sentLogIds).containsExactly(1);
  }

  @Test
  void delaysNoBatchAfterTheLoadHasEnded() {
    submitLoad(AppendPacer.MIN_LOG_COUNT);
    loop.advanceMillis(200);

    for (int logId = 1; logId <= 2; logId++) {
      submitSend(logId);
      loop.advanceMillis(0);
    }

    assertThat(sentLogIds).containsExactly(1, 2);
  }

  /** Ends at the instant of the last send. */
  private void submitLoad(int logCount) {
    for (int millis = 0; millis < 250; millis++) {
      loop.advanceMillis(1);
      IntStream.range(0, logCount).forEach(this::submitSend);
      loop.advanceMillis(0);
    }
    sentLogIds.clear();
  }

  private void submitSend(int logId) {
    pacer.submitSend(logId, () -> sentLogIds.add(logId));
  }
}
