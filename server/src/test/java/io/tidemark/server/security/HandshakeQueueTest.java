package io.tidemark.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HandshakeQueueTest {
  private static final int MAX_STARTED_COUNT = ConnectionLimiter.MAX_STARTED_HANDSHAKES;
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();

  private final HandshakeQueue<Integer> queue = new HandshakeQueue<>(MAX_STARTED_COUNT);
  private final Map<Integer, Long> startTimesNanos = new LinkedHashMap<>();
  private final List<Integer> closedIds = new ArrayList<>();
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 900})
  void finishesEveryHandshakeOfAStormWhateverItsDuration(int durationMillis) {
    IntStream.range(0, 4000).forEach(this::addRequest);
    while (queue.hasWaitingRequests()) {
      runStep();
      startTimesNanos.forEach((id, startNanos) -> {
        if (nowNanos - startNanos == durationMillis * STEP_NANOS) {
          queue.removeConnection(id);
        }
      });
    }

    assertThat(startTimesNanos).hasSize(4000);
    assertThat(closedIds).isEmpty();
  }

  @Test
  void startsFewAtATimeAndTheNewestFirst() {
    IntStream.range(0, 100).forEach(this::addRequest);
    runStep();
    assertThat(startTimesNanos.keySet()).hasSize(HandshakeQueue.MAX_STARTS_PER_INTERVAL).startsWith(99, 98);
  }

  @Test
  void replacesAnUnfinishedHandshakeOnlyAfterItsGracePeriod() {
    IntStream.rangeClosed(0, MAX_STARTED_COUNT).forEach(this::addRequest);
    while (queue.hasWaitingRequests()) {
      runStep();
    }

    assertThat(closedIds).containsExactly(MAX_STARTED_COUNT);
    assertThat(startTimesNanos).containsEntry(0, HandshakeQueue.GRACE_NANOS);
  }

  @Test
  void keepsUpWithHandshakesThatNeverFinish() {
    for (int id = 0; id < 10_000; id++) {
      addRequest(id);
      long requestNanos = nowNanos;
      runStep();
      assertThat(startTimesNanos).containsEntry(id, requestNanos);
    }
  }

  private void addRequest(int id) {
    queue.addRequest(id, () -> startTimesNanos.put(id, nowNanos), () -> closedIds.add(id));
  }

  private void runStep() {
    queue.takeDueActions(nowNanos).forEach(Runnable::run);
    nowNanos += STEP_NANOS;
  }
}
