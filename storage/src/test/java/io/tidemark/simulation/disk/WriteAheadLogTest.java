package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Entries that only the write-ahead log holds are as durable and as readable as those in a segment. */
class WriteAheadLogTest {
  private static final int ENTRY_COUNT = 5;
  private static final int PAYLOAD_BYTES = 1000;

  private final StorageFixture fixture = StorageFixture.createWithSharedFlush(0);

  WriteAheadLogTest() throws IOException {}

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
    fixture.disk.delete(fixture.listFiles("wal-epoch").getFirst());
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
      assertThat(other.listFiles(".wal").stream().mapToLong(other.disk::getFileSize).sum())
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

  @Test
  void recoversEntriesThatWereLoggedAgainAfterReopeningCutDamage() throws IOException {
    List<Entry> entries = appendEntries(LogTail.START, 1, true);
    fixture.store.startWriteBack();
    fixture.runAllTasks();
    fixture.disk.flipBit(fixture.listFiles(".segment").getFirst(), 2 * PAYLOAD_BYTES);
    LogTail cut = fixture.reopenReplica().tail();
    assertThat(cut).isEqualTo(entries.getFirst().header().getTailAfter());

    entries = appendEntries(cut, 1, false);

    assertThat(fixture.restartHost().tail()).isEqualTo(entries.getLast().header().getTailAfter());
  }

  /** Flushes each entry by itself, so that all but the first go to the write-ahead log. */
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
