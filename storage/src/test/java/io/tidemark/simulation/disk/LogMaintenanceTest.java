package io.tidemark.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.Checksums;
import io.tidemark.storage.blob.BlobStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a backlog of maintenance may delay, and how many spare files a log keeps. */
class LogMaintenanceTest {
  private static final int ENTRY_BYTES = 8_000;

  private final StorageFixture fixture = new StorageFixture(1);
  private LogTail tail = LogTail.START;

  LogMaintenanceTest() throws IOException {
    fixture.store.setSegmentBytes(ENTRY_BYTES);
  }

  @Test
  void snapshotIsPublishedBeforeTheBacklogOfCheckpoints() {
    fixture.maintenancePaused = true;
    for (int index = 0; index < 200; index++) {
      appendSegments(1);
      fixture.store.getBlobStore().putBlob("page-" + index, new byte[1], () -> {});
    }
    List<Integer> checkpointCounts = new ArrayList<>();
    BlobStore.Writer writer = fixture.store.getBlobStore().createWriter("snapshot");
    writer.commit(Checksums.createSha256().digest(), _ -> checkpointCounts.add(countFiles(".checkpoint")));
    fixture.maintenancePaused = false;
    fixture.runAllTasks();

    assertThat(countFiles(".checkpoint")).isEqualTo(199);
    assertThat(checkpointCounts).singleElement().matches(count -> count < 100);
  }

  @Test
  void backlogOfCheckpointsAndDeletionsIsOneTask() {
    fixture.maintenancePaused = true;
    LogTail start = tail;
    for (int index = 0; index < 20; index++) {
      start = appendSegments(1);
      fixture.store.deleteSegmentsBefore(start);
    }
    fixture.maintenancePaused = false;
    fixture.runTask();

    assertThat(fixture.listFiles(".checkpoint")).singleElement().asString().contains(start.getIndex() + ".");
  }

  @Test
  void checkpointDoesNotOvertakeEarlierPage() {
    fixture.maintenancePaused = true;
    appendSegments(2);
    fixture.store.getBlobStore().putBlob("page", new byte[1], () -> {});
    appendSegments(1);
    fixture.maintenancePaused = false;
    while (countFiles(".checkpoint") < 2) {
      assertThat(fixture.runTask()).isTrue();
    }

    assertThat(countFiles("page.blob")).isOne();
  }

  @Test
  void spareLimitGrowsUntilRegularCutsFreeNoFile() {
    fixture.store.deleteSegmentsBefore(appendSegments(5));
    fixture.runAllTasks();
    assertThat(countFiles(".spare")).isEqualTo(2);

    cutRepeatedly(5);
    assertThat(countFiles(".spare")).isBetween(5, 6);

    cutRepeatedly(20);
    assertThat(countFiles(".spare")).isEqualTo(8);
  }

  @Test
  void keepsSparesThatRegularCutsUse() {
    cutRepeatedly(5);
    int spareCount = countFiles(".spare");
    for (int round = 0; round < 3; round++) {
      deleteUnusedSpares();
      assertThat(countFiles(".spare")).isEqualTo(spareCount);
      cutRepeatedly(5);
    }
  }

  @Test
  void idleLogKeepsOneSpareAndReturnsToTheInitialLimit() {
    cutRepeatedly(20);
    deleteUnusedSpares();
    deleteUnusedSpares();
    assertThat(countFiles(".spare")).isOne();

    fixture.store.deleteSegmentsBefore(appendSegments(10));
    fixture.runAllTasks();
    assertThat(countFiles(".spare")).isEqualTo(2);
  }

  @Test
  void logThatUsedUpItsSparesReturnsToTheInitialLimitAfterItsNextCut() {
    cutRepeatedly(20);
    LogTail start = appendSegments(10);
    deleteUnusedSpares();
    fixture.store.deleteSegmentsBefore(start);
    fixture.runAllTasks();
    deleteUnusedSpares();
    deleteUnusedSpares();
    assertThat(countFiles(".spare")).isOne();

    fixture.store.deleteSegmentsBefore(appendSegments(10));
    fixture.runAllTasks();
    assertThat(countFiles(".spare")).isEqualTo(2);
  }

  private void cutRepeatedly(int segmentsPerCut) {
    for (int round = 0; round < 5; round++) {
      fixture.store.deleteSegmentsBefore(appendSegments(segmentsPerCut));
      fixture.runAllTasks();
    }
  }

  private void deleteUnusedSpares() {
    fixture.store.deleteUnusedSpares();
    fixture.runAllTasks();
  }

  /** Returns the start of the last segment. */
  private LogTail appendSegments(int segmentCount) {
    Entry last = fixture.appendSegments(tail, segmentCount, 1, ENTRY_BYTES).getLast();
    tail = last.header().getTailAfter();
    return last.header().getTailBefore();
  }

  private int countFiles(String suffix) {
    return fixture.listFiles(suffix).size();
  }
}
