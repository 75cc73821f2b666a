package io.tidemark.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WriteBackSchedulerTest {
  private static final int LOG_COUNT = 100;

  private final WriteBackScheduler scheduler = new WriteBackScheduler();
  private final List<Long> startedLogIds = new ArrayList<>();

  WriteBackSchedulerTest() {
    LongStream.range(0, LOG_COUNT).forEach(logId -> scheduler.addReplica(logId, () -> startedLogIds.add(logId)));
  }

  @Test
  void startsTwoAtOnceAndTheOthersInRequestOrder() {
    requestWriteBacks(7, 5, 9, 3);
    assertThat(startedLogIds).containsExactly(7L, 5L);

    scheduler.finishWriteBack(5);

    assertThat(startedLogIds).containsExactly(7L, 5L, 9L);
  }

  @Test
  void ignoresRepeatedRequestsUntilTheWriteBackFinishes() {
    requestWriteBacks(1, 2, 3, 1, 3);
    LongStream.of(1, 2, 3).forEach(scheduler::finishWriteBack);
    assertThat(startedLogIds).containsExactly(1L, 2L, 3L);

    requestWriteBacks(1);

    assertThat(startedLogIds).containsExactly(1L, 2L, 3L, 1L);
  }

  @Test
  void startsMoreAtOnceWhileManyWait() {
    requestWriteBacks(LongStream.range(0, LOG_COUNT).toArray());

    assertThat(startedLogIds).hasSize(7);
  }

  @Test
  void forgetsRemovedReplicas() {
    requestWriteBacks(1, 2, 3, 4);

    scheduler.removeReplica(3);
    scheduler.removeReplica(1);
    scheduler.finishWriteBack(2);
    requestWriteBacks(1);

    assertThat(startedLogIds).containsExactly(1L, 2L, 4L);
  }

  private void requestWriteBacks(long... logIds) {
    LongStream.of(logIds).forEach(scheduler::requestWriteBack);
  }
}
