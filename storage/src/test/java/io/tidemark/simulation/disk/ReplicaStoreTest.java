package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.createEntry;
import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.ReadTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lookups, the independence of the queues, and the use of space. */
class ReplicaStoreTest {
  private final StorageFixture fixture = new StorageFixture(1);

  ReplicaStoreTest() throws IOException {}

  @Test
  void findsLowestSelectedEntryByIndexAndOffset() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 3, 12, 40_000);
    fixture.restartProcess();

    for (ReadTarget.Key key : List.of(ReadTarget.Key.INDEX, ReadTarget.Key.OFFSET)) {
      long firstValue = key == ReadTarget.Key.INDEX ? 1 : 0;
      for (long value = firstValue; value < 380; value++) {
        ReadTarget target = new ReadTarget(key, value);
        List<Entry> expected =
            entries.stream().limit(34).filter(entry -> target.selects(entry.header())).limit(1).toList();
        assertThat(fixture.readEntries(key, value, 34, 1)).as("%s", target).isEqualTo(describeEntries(expected));
      }
    }
    assertThat(fixture.damagedEntries).isEmpty();
  }

  @Test
  void readsEveryEntryThatCoversARangeOfPositions() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 34, 40_000);
    fixture.restartProcess();

    for (long position = 0; position < entries.getLast().header().bytePosition(); position += 20_011) {
      long fromPosition = position;
      List<Entry> expected = entries.stream()
          .filter(entry -> entry.header().getTailAfter().bytePosition() > fromPosition
              && entry.header().bytePosition() < fromPosition + 150_000)
          .toList();
      assertThat(fixture.readEntries(ReadTarget.Key.POSITION, position, 34, 150_000)).as("position %s", position)
          .isEqualTo(describeEntries(expected));
    }
  }

  @Test
  void limitsReadToMaxBytes() {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 10, 1000);

    assertThat(fixture.readEntries(ReadTarget.Key.INDEX, 2, 10, 4 * entries.getFirst().getSize() - 1))
        .isEqualTo(describeEntries(entries.subList(1, 4)));
  }

  @Test
  void reportsNoDamageForDeletedSegments() {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 3, 2, 100);
    fixture.store.deleteSegmentsBefore(entries.get(4).header().getTailBefore());
    fixture.runAllTasks();

    assertThat(fixture.readEntries(ReadTarget.Key.INDEX, 4, 6, 1000)).isEmpty();
    assertThat(fixture.readEntries(ReadTarget.Key.OFFSET, 7, 6, 1000)).isEmpty();
    assertThat(fixture.readEntries(ReadTarget.Key.INDEX, 5, 6, 1)).isEqualTo(describeEntries(entries.subList(4, 5)));
    assertThat(fixture.readCheckpoint(2)).isEmpty();
    assertThat(fixture.damagedEntries).isEmpty();
    assertThat(fixture.damagedCheckpoints).isEmpty();
  }

  @Test
  void sharesOneWriteAndOneFlushAmongQueuedAppends() {
    LogTail tail = fixture.appendSegments(LogTail.START, 1, 1, 100).getLast().header().getTailAfter();
    long operationCount = fixture.disk.getOperationCount();
    List<Long> durableIndexes = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Entry entry = createEntry(tail, 1, false, 5000);
      fixture.store.appendEntry(entry);
      fixture.store.flush(() -> durableIndexes.add(entry.getIndex()));
      tail = entry.header().getTailAfter();
    }
    fixture.runAllTasks();

    assertThat(durableIndexes).containsExactly(2L, 3L, 4L);
    assertThat(fixture.disk.getOperationCount() - operationCount).isEqualTo(2);
  }

  @Test
  void flushesAndReadsWhileMaintenanceIsStalled() {
    fixture.store.setSegmentBytes(4096);
    fixture.maintenancePaused = true;

    List<Entry> entries = fixture.appendSegments(LogTail.START, 4, 4, 1000);

    assertThat(fixture.readRange(1, 16)).isEqualTo(describeEntries(entries));
    assertThat(fixture.readCheckpoint(8)).isPresent();
    assertThat(fixture.listFiles(".checkpoint")).isEmpty();
  }

  @Test
  void reusesDeletedSegmentsWithoutRecoveringTheirFrames() throws IOException {
    fixture.store.setSegmentBytes(10_000);
    List<Entry> entries = fixture.appendSegments(LogTail.START, 6, 10, 932);
    fixture.store.deleteSegmentsBefore(entries.get(50).header().getTailBefore());
    fixture.runAllTasks();
    assertThat(fixture.listFiles(".spare")).hasSize(2);

    fixture.appendSegments(entries.getLast().header().getTailAfter(), 2, 3, 932);

    assertThat(fixture.listFiles(".spare")).isEmpty();
    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(66);
  }

  @Test
  void usesLittleSpaceForQuietLog() {
    fixture.store.setSegmentBytes(256 << 20);
    fixture.appendSegments(LogTail.START, 1, 10, 100);

    assertThat(fixture.disk.getUsedBytes()).isLessThan(32 << 10);
  }

  @Test
  void freesUnusedSpaceOfSealedSegment() {
    fixture.store.setSegmentBytes(100_000);
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, 10, 10_000);
    assertThat(fixture.listFiles(".spare")).hasSize(1);

    fixture.appendSegments(entries.getLast().header().getTailAfter(), 2, 1, 100);

    assertThat(fixture.disk.getFileSize(fixture.listFiles(".segment").get(1))).isEqualTo(4096);
  }

  @Test
  void refusesEntryThatDoesNotFollowTheLog() {
    Entry first = fixture.appendSegments(LogTail.START, 1, 1, 100).getFirst();

    assertThatIllegalStateException().isThrownBy(() -> fixture.store.appendEntry(first))
        .withMessageContaining("does not follow");
  }
}
