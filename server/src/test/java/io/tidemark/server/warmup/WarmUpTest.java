package io.tidemark.server.warmup;

import static io.tidemark.server.warmup.WarmUpTrigger.MIN_PROCESSOR_COUNT;
import static io.tidemark.server.warmup.WarmUpTrigger.MIN_RECORDS_PER_WINDOW;
import static io.tidemark.server.warmup.WarmUpTrigger.WINDOW_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WarmUpTest {
  private final AtomicLong clock = new AtomicLong();
  private final AtomicInteger runCount = new AtomicInteger();
  private final CompletableFuture<Boolean> workloadResult = new CompletableFuture<>();

  @Test
  void workloadReadsEveryRecordThatItAppends() {
    assertThat(WarmUpWorkload.run()).isEqualTo(WarmUpWorkload.RECORD_COUNT);
  }

  @Test
  void doesNotStartUnderLightLoad() {
    WarmUpTrigger trigger = createTrigger(MIN_PROCESSOR_COUNT);

    for (int window = 0; window < 10; window++) {
      trigger.countRecords(MIN_RECORDS_PER_WINDOW - 1);
      clock.addAndGet(WINDOW_NANOS);
    }

    assertThat(trigger.isRunning()).isFalse();
  }

  @Test
  void doesNotStartWithFewProcessors() {
    WarmUpTrigger trigger = createTrigger(MIN_PROCESSOR_COUNT - 1);

    trigger.countRecords(MIN_RECORDS_PER_WINDOW);

    assertThat(trigger.isRunning()).isFalse();
  }

  @Test
  void runsOnceEvenIfWorkloadFails() throws InterruptedException {
    WarmUpTrigger trigger = createTrigger(MIN_PROCESSOR_COUNT);
    trigger.countRecords(MIN_RECORDS_PER_WINDOW - 1);
    trigger.countRecords(1);
    assertThat(trigger.isRunning()).isTrue();

    workloadResult.completeExceptionally(new IllegalStateException("injected failure"));
    while (trigger.isRunning()) {
      Thread.sleep(1);
    }
    trigger.countRecords(MIN_RECORDS_PER_WINDOW);

    assertThat(trigger.isRunning()).isFalse();
    assertThat(runCount).hasValue(1);
  }

  private WarmUpTrigger createTrigger(int processorCount) {
    return new WarmUpTrigger(processorCount, clock::get, () -> {
      runCount.incrementAndGet();
      workloadResult.join();
    });
  }
}
