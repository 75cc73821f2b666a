package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.createCheckpoint;
import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.CapturedRaftSnapshot;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.LogTail;
import io.tidemark.storage.fs.FileHandle;
import io.tidemark.storage.fs.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entries that a later leader has replaced return to the disk, as when a backup is copied over the data directory. */
class TruncatedFramesTest {
  private static final int COMMITTED_COUNT = 6;

  private StorageFixture fixture = new StorageFixture(1);
  private final List<Entry> entries = new ArrayList<>();

  TruncatedFramesTest() throws IOException {}

  /** Committed segments have ten entries. A truncated one starts after {@code truncatedSegmentStart}, if positive. */
  @ParameterizedTest
  @CsvSource({"100, 0", "30000, 0", "100, 8", "30000, 8", "100, 10"})
  void servesNoTruncatedEntryAndRepairsItsSegment(int payloadBytes, int truncatedSegmentStart) throws IOException {
    appendEntries(COMMITTED_COUNT, 1, payloadBytes, 0);
    appendEntries(truncatedSegmentStart == 0 ? 3 : 6, 1, payloadBytes, truncatedSegmentStart);
    assertRepairAfterStaleFilesReturn(".segment", payloadBytes + 50);
  }

  /** An outdated {@code shared-epochs} file makes the truncated records of the shared segments valid again. */
  @ParameterizedTest
  @CsvSource({"3, 1000, 1000", "3, 1000, 100", "12, 100, 1000", "12, 5000, 100"})
  void servesNoTruncatedSharedEntryAndRepairsIt(int truncatedCount, int truncatedBytes, int payloadBytes)
      throws IOException {
    fixture = StorageFixture.createWithSharedFlush(1);
    appendEntries(COMMITTED_COUNT, 1, truncatedBytes, 0);
    appendEntries(truncatedCount, 1, truncatedBytes, 1000);
    assertRepairAfterStaleFilesReturn("shared-epochs", payloadBytes);

    fixture.store.markIdle();
    fixture.runAllTasks();
    assertThat(fixture.failures).isEmpty();
    repairAllEntries();
  }

  private void assertRepairAfterStaleFilesReturn(String suffix, int payloadBytes) throws IOException {
    Map<Path, ByteBuffer> backup = copyFiles(suffix);
    entries.subList(COMMITTED_COUNT, entries.size()).clear();
    fixture.store.truncateAfter(getTail());
    appendEntries(35 - COMMITTED_COUNT, 2, payloadBytes, 0);
    entries.stream().filter(entry -> entry.header().startsSegment()).forEach(entry -> fixture.store
        .saveCheckpoint(CapturedRaftSnapshot.of(createCheckpoint(entry.header().getTailBefore()))));
    fixture.runAllTasks();

    overwriteFiles(backup);
    LogTail tail = fixture.restartProcess().tail();
    // A leader sends the entries that recovery has cut.
    entries.subList((int) tail.getIndex(), entries.size()).forEach(fixture.store::appendEntry);
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.readRange(1, entries.size())).as("the readable entries").isNotEqualTo(describeEntries(entries));
    repairAllEntries();
    fixture.restartHost();
    if (fixture.sharesFlushes()) {
      repairAllEntries();
    }
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  private void repairAllEntries() {
    List<String> expected = describeEntries(entries);
    for (int repairCount = 0; !fixture.readRange(1, entries.size()).equals(expected); repairCount++) {
      assertThat(repairCount).isLessThan(entries.size());
      for (int index = 1; index <= entries.size(); index++) {
        assertThat(expected).containsAll(fixture.readRange(index, entries.size()));
      }
      Entry damaged = entries.get(fixture.damagedEntries.getFirst().intValue() - 1);
      fixture.damagedEntries.clear();
      fixture.awaitCompletion(onDone -> fixture.store.repairEntries(List.of(damaged), onDone));
    }
  }

  @Test
  void deletesTruncatedSegmentThatStartsWithinTheLastOne() throws IOException {
    appendEntries(COMMITTED_COUNT, 1, 100, 0);
    List<Path> committedFiles = fixture.listFiles(".segment");
    appendEntries(3, 1, 100, COMMITTED_COUNT + 1);
    Map<Path, ByteBuffer> backup = copyFiles(".segment");
    committedFiles.forEach(backup::remove);
    entries.subList(COMMITTED_COUNT, entries.size()).clear();
    fixture.store.truncateAfter(getTail());
    appendEntries(8, 2, 150, 0);

    overwriteFiles(backup);

    assertThat(fixture.restartProcess().tail()).isEqualTo(getTail());
    assertThat(fixture.readRange(1, entries.size())).isEqualTo(describeEntries(entries));
  }

  private void appendEntries(int count, long term, int payloadBytes, int extraSegmentStart) {
    for (int index = 0; index < count; index++) {
      boolean startsSegment = entries.size() == extraSegmentStart || extraSegmentStart == 0 && entries.size() % 10 == 0;
      entries.add(StorageFixture.createEntry(getTail(), term, startsSegment, payloadBytes));
      fixture.store.appendEntry(entries.getLast());
      if (fixture.sharesFlushes()) {
        fixture.awaitCompletion(fixture.store::flush);
      }
    }
    fixture.awaitCompletion(fixture.store::flush);
  }

  private LogTail getTail() {
    return entries.isEmpty() ? LogTail.START : entries.getLast().header().getTailAfter();
  }

  private Map<Path, ByteBuffer> copyFiles(String suffix) {
    Map<Path, ByteBuffer> contents = new TreeMap<>();
    for (Path file : fixture.listFiles(suffix)) {
      ByteBuffer stored = fixture.disk.readDurable(file).orElseThrow();
      contents.put(file, ByteBuffer.allocate(stored.remaining()).put(stored).flip());
    }
    return contents;
  }

  private void overwriteFiles(Map<Path, ByteBuffer> contents) throws IOException {
    for (Map.Entry<Path, ByteBuffer> content : contents.entrySet()) {
      try (FileHandle file = fixture.disk.openFile(content.getKey(), FileSystem.OpenOption.CREATE)) {
        file.truncate(0);
        file.write(content.getValue(), 0);
        file.flush();
      }
    }
  }
}
