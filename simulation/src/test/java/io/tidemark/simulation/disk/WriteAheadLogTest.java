package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.protocol.model.Membership;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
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
    assertThat(fixture.disk.getFileSize(fixture.listFiles(".segment").getFirst())).isEqualTo(FileSystem.BLOCK_BYTES);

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
}
