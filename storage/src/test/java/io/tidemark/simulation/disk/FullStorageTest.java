package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica opens, and deletes segments, on a disk without a free byte. */
class FullStorageTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final int STATE_BYTES = 200_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversSharedEntries(boolean losesPower) throws IOException {
    StorageFixture fixture = StorageFixture.createWithSharedFlush(1);
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 100, PAYLOAD_BYTES);
    if (losesPower) {
      fixture.disk.losePower();
    }
    fixture.disk.setCapacityBytes(0);

    fixture.restartProcess();

    assertThat(fixture.readRange(1, 100)).isEqualTo(describeEntries(entries));
  }

  @Test
  void recoversAllEntriesOnAFileSystemWithoutFallocate() throws IOException {
    StorageFixture fixture = StorageFixture.createWithSharedFlush(1);
    fixture.disk.disableAllocation();
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 100, PAYLOAD_BYTES);
    fixture.disk.setCapacityBytes(0);

    fixture.restartProcess();

    assertThat(fixture.readRange(1, 100)).isEqualTo(describeEntries(entries));
  }

  @Test
  void omitsCheckpointsWhenTheQuotaIsUsedUp() throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    appendSegments(fixture, 9);
    long usedBytes = fixture.disk.getUsedBytes();
    fixture.disk.setQuotaBytes(usedBytes);

    fixture.restartHost();

    assertThat(fixture.disk.getUsedBytes()).isLessThan(usedBytes - 4 * STATE_BYTES);
  }

  @Test
  void deletesSegmentsAlthoughCheckpointOfNewStartDoesNotFit() throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    LogTail start = appendSegments(fixture, 3);
    fixture.store.appendEntry(StorageFixture.createEntry(start, 1, true, PAYLOAD_BYTES));
    fixture.awaitCompletion(fixture.store::flush);
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    saveCheckpoint(fixture, start);

    fixture.store.deleteSegmentsBefore(start);
    fixture.runAllTasks();

    assertThat(fixture.failures).isEmpty();
    assertThat(fixture.restartHost().segmentStarts()).containsExactly(start);
  }

  @Test
  void omitsEverySecondCheckpointOnceAndReportsNoDamage() throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    appendSegments(fixture, 9);
    long usedBytes = fixture.disk.getUsedBytes();

    for (int round = 0; round < 2; round++) {
      fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
      assertThat(fixture.restartHost().segmentStarts()).extracting(LogTail::getIndex).containsExactly(0L, 2L, 4L, 6L,
          8L);
    }

    assertThat(fixture.disk.getUsedBytes()).isLessThan(usedBytes - 4 * STATE_BYTES);
    assertThat(fixture.readRange(1, 9)).hasSize(9);
    assertThat(fixture.readCheckpoint(3)).isEmpty();
    assertThat(fixture.damagedCheckpoints).isEmpty();
    fixture.store.deleteSegmentsBefore(fixture.store.getRecoveredLog().segmentStarts().getLast());
    fixture.runAllTasks();
    assertThat(fixture.listFiles(".omitted")).isEmpty();
  }

  /** The first release left up to an eighth of each sealed segment allocated. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void freesUnusedEndsOfSealedSegments(boolean isDiskFull) throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    List<Entry> entries = fixture.appendSegments(LogTail.START, 3, 1, 100_000);
    long usedBytes = fixture.disk.getUsedBytes();
    for (Path segment : fixture.listFiles(".segment")) {
      try (FileHandle file = fixture.disk.openFile(segment, FileSystem.OpenOption.WRITE)) {
        file.allocate(112_000);
      }
    }
    if (isDiskFull) {
      fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());
    }

    fixture.restartProcess();
    if (!isDiskFull) {
      fixture.runAllTasks();
    }

    assertThat(fixture.disk.getUsedBytes()).isLessThanOrEqualTo(usedBytes);
    assertThat(fixture.readRange(1, 3)).isEqualTo(describeEntries(entries));
  }

  @Test
  void countsReplacedGenerationUntilItsFilesAreDeleted() throws IOException {
    StorageFixture fixture = new StorageFixture(1);
    long storedBytes = appendSegments(fixture, 3).bytePosition();
    LogTail base = new LogTail(new LogPosition(50, 1, 100), 1_000_000, 0);
    fixture.maintenancePaused = true;

    fixture.store.installCheckpoint(StorageFixture.createCheckpoint(base));
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.store.getUndeletedBytePosition()).isEqualTo(base.bytePosition() - storedBytes);
    fixture.maintenancePaused = false;
    fixture.runAllTasks();
    assertThat(fixture.store.getUndeletedBytePosition()).isEqualTo(base.bytePosition());
  }

  /** Appends segments of one entry, each after a large checkpoint, and returns the end of the log. */
  private static LogTail appendSegments(StorageFixture fixture, int segmentCount) {
    LogTail tail = LogTail.START;
    for (int index = 0; index < segmentCount; index++) {
      Entry entry = StorageFixture.createEntry(tail, 1, true, PAYLOAD_BYTES);
      fixture.store.appendEntry(entry);
      fixture.awaitCompletion(fixture.store::flush);
      saveCheckpoint(fixture, tail);
      tail = entry.header().getTailAfter();
    }
    return tail;
  }

  private static void saveCheckpoint(StorageFixture fixture, LogTail tail) {
    fixture.store.saveCheckpoint(CapturedRaftSnapshot.of(new RaftSnapshot(tail, new byte[STATE_BYTES])));
    fixture.runAllTasks();
  }
}
