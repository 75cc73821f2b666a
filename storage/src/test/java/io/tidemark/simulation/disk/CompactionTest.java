package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.segment.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shared entries are copied to their log's own segments only if their shared segment must become free first. */
class CompactionTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final int ENTRIES_PER_SEGMENT = 20;
  private static final int RESERVED_BYTES = 64 << 10;
  private static final LogDescriptor OTHER_LOG =
      new LogDescriptor(8, "payments", List.of(1, 2, 3), LogSettings.DEFAULTS, 1 << 30);

  private final StorageFixture fixture = StorageFixture.createWithSharedFlush(0);

  CompactionTest() throws IOException {}

  @Test
  void copiesNoEntryThatIsDeletedWithinTheUnusedSpace() {
    fixture.getDirectory().setUnusedSpace(() -> 1 << 20);
    LogTail tail = LogTail.START;

    for (int round = 0; round < 12; round++) {
      List<Entry> entries = fixture.appendSegments(tail, 4, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES);
      assertThat(entries).filteredOn(this::isInOwnSegment).allMatch(entry -> entry.header().startsSegment());
      fixture.store.deleteSegmentsBefore(entries.get(3 * ENTRIES_PER_SEGMENT).header().getTailBefore());
      tail = entries.getLast().header().getTailAfter();
    }

    assertThat(measureSharedBytes()).isBetween((long) RESERVED_BYTES, 3L * RESERVED_BYTES);
  }

  @Test
  void returnsToTheReservedSpaceWhenTheLogsNeedTheRest() throws IOException {
    fixture.getDirectory().setUnusedSpace(() -> 1 << 20);
    List<Entry> entries =
        new ArrayList<>(fixture.appendSegments(LogTail.START, 10, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES));
    assertThat(measureSharedBytes()).isGreaterThan(3L * RESERVED_BYTES);

    fixture.getDirectory().setUnusedSpace(() -> 0);
    entries.addAll(
        fixture.appendSegments(entries.getLast().header().getTailAfter(), 1, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES));

    assertThat(measureSharedBytes()).isLessThanOrEqualTo(RESERVED_BYTES);
    fixture.restartHost();
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void movesTheEntriesOfAnIdleLogWithoutFreeSpace() {
    fixture.getDirectory().setUnusedSpace(() -> 1 << 20);
    List<Entry> entries = fixture.appendSegments(LogTail.START, 5, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES);
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());

    fixture.store.markIdle();
    fixture.runAllTasks();

    assertThat(entries.subList(0, 4 * ENTRIES_PER_SEGMENT)).allMatch(this::isInOwnSegment);
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void closedReplicaKeepsItsEntriesButNoLaterSegment() throws IOException {
    fixture.getDirectory().createReplica(OTHER_LOG, HardState.FOUNDING);
    ReplicaStore ownStore = fixture.store;
    fixture.store = fixture.openOtherReplica(OTHER_LOG);
    List<Entry> otherEntries = fixture.appendSegments(LogTail.START, 1, 4, PAYLOAD_BYTES / 2);
    fixture.awaitCompletion(fixture.store::close);
    fixture.store = ownStore;

    List<Entry> entries = fixture.appendSegments(LogTail.START, 10, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES);

    assertThat(isInOwnSegment(entries.getLast())).as("whether the last flush was not shared").isFalse();
    assertThat(measureSharedBytes()).isLessThanOrEqualTo(RESERVED_BYTES);
    fixture.restartHost();
    fixture.store = fixture.openOtherReplica(OTHER_LOG);
    assertThat(fixture.readRange(1, otherEntries.size())).isEqualTo(describeEntries(otherEntries));
  }

  @Test
  void readsEveryEntryWhileItsSegmentIsCompacted() throws IOException {
    for (int seed = 0; seed < 200; seed += 2) {
      StorageFixture other = StorageFixture.createWithSharedFlush(seed);
      List<Entry> entries = other.appendSegments(LogTail.START, 1, ENTRIES_PER_SEGMENT, PAYLOAD_BYTES);
      other.store.markIdle();

      assertThat(other.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
      assertThat(other.damagedEntries).isEmpty();
    }
  }

  private boolean isInOwnSegment(Entry entry) {
    return fixture.listFiles(".segment").stream().anyMatch(file -> {
      Segment segment = new Segment(Segment.parseFileName(file.getFileName().toString()).orElseThrow());
      return segment.getStartIndex() < entry.getIndex() && fixture.disk.containsDurably(file,
          segment.getFilePosition(entry.header().getTailBefore()) + EntryHeader.BYTES,
          entry.slicePayload().nioBuffer());
    });
  }

  private long measureSharedBytes() {
    return fixture.listFiles(".shared").stream().mapToLong(fixture.disk::getFileSize).sum();
  }
}
