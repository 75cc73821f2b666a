package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogDescriptor;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.LogSettings;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.ReplicaStore;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries in a shared segment are as durable and as readable as those in their log's own. */
class SharedSegmentsTest {
  private static final int ENTRY_COUNT = 5;
  private static final int PAYLOAD_BYTES = 1000;

  private final StorageFixture fixture = StorageFixture.createWithSharedFlush(0);

  SharedSegmentsTest() throws IOException {}

  @Test
  void recoversEntriesThatWereNotWrittenBack() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    Path segmentFile = fixture.listFiles(".segment").getFirst();
    ByteBuffer segment = ByteBuffer.allocate(Math.toIntExact(fixture.disk.getFileSize(segmentFile)));
    try (FileHandle handle = fixture.disk.openFile(segmentFile)) {
      handle.read(segment, 0);
    }
    assertThat(segment.position(FileSystem.BLOCK_BYTES)).as("the segment after its first block")
        .isEqualTo(ByteBuffer.allocate(segment.remaining()));

    fixture.restartHost();

    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void readsEntriesThatWereNotWrittenBack() {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);

    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void doesNotRecoverTruncatedEntries() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    fixture.store.truncateAfter(entries.get(1).header().getTailAfter());
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(2);
  }

  @Test
  void recoversEntriesAfterCheckpointReplacedLongerLog() throws IOException {
    fixture.appendSegments(LogTail.START, 1, 2 * ENTRY_COUNT, PAYLOAD_BYTES);
    LogTail base = new LogTail(new LogPosition(2, 2, 7), 5000, 0);
    fixture.store.installCheckpoint(StorageFixture.createCheckpoint(base));
    fixture.awaitCompletion(fixture.store::flush);
    List<Entry> entries = appendEntries(base, 2, true);

    assertThat(fixture.restartHost().tail()).isEqualTo(entries.getLast().header().getTailAfter());
    assertThat(fixture.readRange(3, 2 + ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void doesNotRecoverEntriesThatACheckpointReplaced() throws IOException {
    LogTail base =
        fixture.appendSegments(LogTail.START, 1, 2 * ENTRY_COUNT, PAYLOAD_BYTES).get(1).header().getTailAfter();
    fixture.store.installCheckpoint(StorageFixture.createCheckpoint(base));
    // The replaced entries from index 4 would continue this one.
    Entry entry = StorageFixture.createEntry(base, 1, true, PAYLOAD_BYTES);
    fixture.store.appendEntry(entry);
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(3);
  }

  @Test
  void recoversEntriesAfterEpochFileWasLost() throws IOException {
    LogTail base = fixture.appendSegments(LogTail.START, 1, 1, PAYLOAD_BYTES).getFirst().header().getTailAfter();
    for (int term = 2; term <= 3; term++) {
      appendEntries(base, term, false);
      fixture.store.truncateAfter(base);
      fixture.awaitCompletion(fixture.store::flush);
    }
    fixture.disk.killProcess();
    fixture.disk.delete(fixture.listFiles("shared-epochs").getFirst());
    fixture.restartProcess();
    fixture.store.truncateAfter(base);
    List<Entry> entries = appendEntries(base, 4, false);

    assertThat(fixture.restartHost().tail()).isEqualTo(entries.getLast().header().getTailAfter());
  }

  @Test
  void keepsEveryEntryWhileTheFilesAreReused() throws IOException {
    for (int entryCount = 60; entryCount < 200; entryCount += 7) {
      StorageFixture other = StorageFixture.createWithSharedFlush(0);
      List<Entry> entries = other.appendSegments(LogTail.START, 1, entryCount, PAYLOAD_BYTES);

      other.restartHost();

      assertThat(other.readRange(1, entryCount)).isEqualTo(describeEntries(entries));
      assertThat(other.listFiles(".shared").stream().mapToLong(other.disk::getFileSize).sum())
          .isLessThanOrEqualTo(64 << 10);
    }
  }

  @Test
  void recoversEveryEntryOfReplicaThatWasRetiredAndAddedAgain() throws IOException {
    fixture.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    fixture.disk.killProcess();
    fixture.openDirectory().retireReplica(StorageFixture.DESCRIPTOR.logId(),
        new Membership(9, 1, 1, List.of(2, 3, 4), List.of(2, 3, 4), false, List.of()));
    assertThat(fixture.restartProcess().hardState().lost()).isTrue();
    fixture.appendSegments(LogTail.START, 1, 2 * ENTRY_COUNT, PAYLOAD_BYTES);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(2 * ENTRY_COUNT);
  }

  /** The records that the damage has cut off stay in their file, at the positions of the new ones. */
  @Test
  void recoversEntriesThatWereLoggedAgainAfterReopeningCutDamage() throws IOException {
    List<Entry> entries = appendEntries(LogTail.START, 1, true);
    LogTail end = appendEntries(entries.getLast().header().getTailAfter(), 1, false).getLast().header().getTailAfter();
    appendEntries(end, 1, false);
    fixture.disk.flipBit(fixture.listFiles(".shared").getFirst(), PAYLOAD_BYTES / 2);
    LogTail cut = fixture.reopenReplica().tail();
    assertThat(cut).isEqualTo(entries.getFirst().header().getTailAfter());

    entries = appendEntries(cut, 2, false);

    assertThat(fixture.restartHost().tail()).isEqualTo(entries.getLast().header().getTailAfter());
    assertThat(fixture.readRange(2, 1 + ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void keepsSharedEntriesBeforeATruncation() throws IOException {
    List<Entry> entries = new ArrayList<>(appendEntries(LogTail.START, 1, true).subList(0, 3));
    fixture.store.truncateAfter(entries.getLast().header().getTailAfter());
    entries.addAll(appendEntries(entries.getLast().header().getTailAfter(), 2, false));

    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
    fixture.restartHost();
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void appliesBothOfTwoTruncationsToAnUnfinishedSharedFlush() throws IOException {
    List<Entry> entries = new ArrayList<>(appendEntries(LogTail.START, 1, true).subList(0, ENTRY_COUNT));
    for (int count = 0; count < 3; count++) {
      entries.add(StorageFixture.createEntry(entries.getLast().header().getTailAfter(), 1, false, PAYLOAD_BYTES));
      fixture.store.appendEntry(entries.getLast());
    }
    fixture.store.flush(() -> {});

    fixture.store.truncateAfter(entries.get(ENTRY_COUNT + 1).header().getTailAfter());
    fixture.store.truncateAfter(entries.get(ENTRY_COUNT).header().getTailAfter());
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(ENTRY_COUNT + 1);
  }

  @Test
  void storesVoteOnlyAfterEarlierSharedEntries() throws IOException {
    var voted = new HardState(2, true, false);
    for (int run = 0; run < 200; run++) {
      StorageFixture other = StorageFixture.createWithSharedFlush(run);
      LogTail tail = other.appendSegments(LogTail.START, 1, 2, PAYLOAD_BYTES).getLast().header().getTailAfter();
      other.disk.crashAfterOperations(run % 10);
      other.store.appendEntry(StorageFixture.createEntry(tail, 1, false, PAYLOAD_BYTES));
      other.store.flush(() -> {});
      other.store.saveHardState(voted);
      other.store.flush(() -> {});
      other.runAllTasks();

      RecoveredLog log = other.restartHost();

      assertThat(log.tail().getIndex()).isBetween(log.hardState().equals(voted) ? 3L : 2L, 3L);
    }
  }

  @Test
  void writesToOwnSegmentWhileTheDiskIsFull() throws IOException {
    List<Entry> entries = new ArrayList<>(appendEntries(LogTail.START, 1, true));
    fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes());

    for (int round = 0; round < 3; round++) {
      entries.addAll(appendEntries(entries.getLast().header().getTailAfter(), 1, false));
    }

    fixture.restartHost();
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void rebuildsMissingAndDamagedIndexFiles() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 2, 12, PAYLOAD_BYTES);
    fixture.disk.killProcess();
    List<Path> indexFiles = fixture.listFiles(".locations");
    fixture.disk.delete(indexFiles.get(0));
    fixture.disk.flipBit(indexFiles.get(1), 50);

    fixture.restartProcess();

    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void keepsEntriesAfterDamagedRecordOfAnotherLog() throws IOException {
    for (int damagedPosition : List.of(130, 150, PAYLOAD_BYTES / 2)) {
      StorageFixture other = StorageFixture.createWithSharedFlush(1);
      ReplicaStore ownStore = other.store;
      other.store = other.openOtherReplica(new LogDescriptor(8, "payments", List.of(1), LogSettings.DEFAULTS, 1 << 30));
      other.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
      other.store = ownStore;
      List<Entry> entries = other.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
      other.disk.flipBit(other.listFiles(".shared").getFirst(), damagedPosition);

      assertThat(other.restartProcess().tail().getIndex()).isEqualTo(ENTRY_COUNT);
      assertThat(other.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
    }
  }

  @Test
  void keepsEntriesAfterLargeDamagedRangeOfAnotherLog() throws IOException {
    StorageFixture other = StorageFixture.createWithSharedFlush(1);
    ReplicaStore ownStore = other.store;
    other.store = other.openOtherReplica(new LogDescriptor(8, "payments", List.of(1), LogSettings.DEFAULTS, 1 << 30));
    other.appendSegments(LogTail.START, 1, 2, 300 << 10);
    other.store = ownStore;
    List<Entry> entries = other.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    assertThat(other.listFiles(".shared")).hasSize(1);
    other.disk.flipBit(other.listFiles(".shared").getFirst(), 130);

    assertThat(other.restartProcess().tail().getIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(other.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void restoresDamagedHeaderOfTheOpenSegment() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 1, ENTRY_COUNT, PAYLOAD_BYTES);
    fixture.disk.killProcess();
    fixture.disk.flipBit(fixture.listFiles(".shared").getFirst(), 20);

    assertThat(fixture.restartProcess().tail().getIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void restoresDamagedHeaderFromTheIndexFile() throws IOException {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 2, 12, PAYLOAD_BYTES);
    fixture.disk.killProcess();
    fixture.disk.flipBit(fixture.listFiles(".shared").getFirst(), 20);
    fixture.restartProcess();
    fixture.disk.killProcess();
    fixture.disk.delete(fixture.listFiles(".locations").getFirst());

    fixture.restartProcess();

    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  @Test
  void reportsAndRepairsDamagedSharedEntry() {
    List<Entry> entries = fixture.appendSegments(LogTail.START, 2, ENTRY_COUNT, PAYLOAD_BYTES);
    fixture.disk.flipBit(fixture.listFiles(".shared").getFirst(), PAYLOAD_BYTES / 2);
    assertThat(fixture.readRange(1, entries.size())).hasSize(1);
    assertThat(fixture.damagedEntries).containsOnly(2L);

    fixture.awaitCompletion(onDone -> fixture.store.repairEntries(entries.subList(1, 2), onDone));

    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  /** Flushes each entry by itself, so that all but the first go to a shared segment. */
  private List<Entry> appendEntries(LogTail start, long term, boolean startsSegment) {
    List<Entry> entries = new ArrayList<>();
    for (LogTail tail = start; entries.size() < ENTRY_COUNT; tail = entries.getLast().header().getTailAfter()) {
      entries.add(StorageFixture.createEntry(tail, term, startsSegment && entries.isEmpty(), PAYLOAD_BYTES));
      fixture.store.appendEntry(entries.getLast());
      fixture.awaitCompletion(fixture.store::flush);
    }
    return entries;
  }
}
