package io.tidemark.simulation.disk;

import static io.tidemark.simulation.disk.StorageFixture.createCheckpoint;
import static io.tidemark.simulation.disk.StorageFixture.describeEntries;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tidemark.core.log.Entry;
import io.tidemark.core.log.EntryHeader;
import io.tidemark.core.log.HardState;
import io.tidemark.core.log.LogTail;
import io.tidemark.core.log.RaftSnapshot;
import io.tidemark.core.log.RecoveredLog;
import io.tidemark.storage.blob.BlobStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage is reported and repaired, and never served. The log has four segments of ten entries. */
class StorageDamageTest {
  private static final int ENTRY_COUNT = 40;
  private static final int PAYLOAD_BYTES = 30_000;
  private static final int FRAME_BYTES = EntryHeader.BYTES + PAYLOAD_BYTES;

  private final StorageFixture fixture = new StorageFixture(1);
  private final List<Entry> entries = fixture.appendSegments(LogTail.START, 4, 10, PAYLOAD_BYTES);

  StorageDamageTest() throws IOException {}

  @Property(tries = 100, shrinking = ShrinkingMode.OFF, seed = "1")
  void scrubAndRepairRestoreLogAfterRandomDamage(@ForAll long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    List<Path> sealedFiles = Stream.of(fixture.listFiles(".segment").subList(0, 3), fixture.listFiles(".index"),
        fixture.listFiles(".checkpoint").subList(0, 2)).flatMap(List::stream).toList();
    for (Path file : sealedFiles) {
      switch (random.nextInt(8)) {
        case 0 -> fixture.disk.delete(file);
        case 1 -> fixture.disk.flipBit(file, random.nextLong(64));
        case 2 -> fixture.disk.flipBit(file, random.nextLong(fixture.disk.getFileSize(file)));
        default -> assertThat(fixture.disk.getFileSize(file)).isPositive();
      }
    }
    if (random.nextBoolean()) {
      assertThat(fixture.restartProcess().tail().getIndex()).isEqualTo(ENTRY_COUNT);
    }
    List<String> readable = fixture.readRange(1, ENTRY_COUNT);
    assertThat(readable).isEqualTo(describeEntries(entries.subList(0, readable.size())));
    assertThat(fixture.damagedEntries.isEmpty()).isEqualTo(readable.size() == ENTRY_COUNT);

    // The checkpoint of a segment that was restored in the first pass is found in the second.
    scrubAndRepairLog();
    scrubAndRepairLog();

    assertThat(fixture.restartHost().segmentStarts()).extracting(LogTail::getIndex).containsExactly(0L, 10L, 20L, 30L);
    assertThat(scrubAndRepairLog()).as("repairs after the restart").isZero();
    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
    assertThat(fixture.listFiles(".index")).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({".segment, 1, 0", ".segment, 1, 100000", ".segment, 1, 300700", ".index, 1, 0", ".checkpoint, 0, 0",
      ".checkpoint, 2, 0", "identity, 0, 0", "hard-state, 0, 4096", "descriptor, 0, 0", "highest-log-id, 0, 0"})
  void repairsUnreadableBlock(String suffix, int fileIndex, long position) throws IOException {
    fixture.disk.markUnreadable(fixture.listFiles(suffix).get(fileIndex), position);

    RecoveredLog log = fixture.restartProcess();
    scrubAndRepairLog();

    assertThat(log.tail().getIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(log.hardState().lost()).isFalse();
    assertThat(scrubAndRepairLog()).as("repairs in the second pass").isZero();
    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void cutsLastSegmentAtUnreadableBlock() throws IOException {
    fixture.disk.markUnreadable(fixture.listFiles(".segment").getLast(), 2 * FRAME_BYTES + 10_000);

    assertThat(fixture.restartProcess().tail().getIndex()).isEqualTo(32);
  }

  /** The entry passes its checksum, because an unreadable block reads as zeros. */
  @Test
  void appendContinuesAfterEntryWhoseTrailingZerosAreUnreadable() throws IOException {
    Entry zeroEntry = Entry.seal(
        StorageFixture.createEntry(fixture.restartProcess().tail(), 1, false, PAYLOAD_BYTES).header(),
        Unpooled.wrappedBuffer(new byte[FRAME_BYTES]));
    fixture.store.appendEntry(zeroEntry);
    fixture.awaitCompletion(fixture.store::flush);
    fixture.restartProcess();
    Path segment = fixture.listFiles(".segment").getLast();
    fixture.disk.markUnreadable(segment, fixture.disk.getFileSize(segment) - 1);

    Entry nextEntry = StorageFixture.createEntry(fixture.restartProcess().tail(), 1, false, 100);
    fixture.store.appendEntry(nextEntry);
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(ENTRY_COUNT + 2);
    assertThat(fixture.readRange(ENTRY_COUNT + 1, ENTRY_COUNT + 2))
        .isEqualTo(describeEntries(List.of(zeroEntry, nextEntry)));
  }

  @Test
  void appendDoesNotOverwriteEntriesInABlockThatIsBrieflyUnreadable() throws IOException {
    LogTail tail = fixture.restartProcess().tail();
    fixture.disk.markUnreadable(fixture.listFiles(".segment").getLast(), 10 * FRAME_BYTES, 2);

    fixture.store.appendEntry(StorageFixture.createEntry(tail, 1, false, 100));
    fixture.store.flush(() -> {});
    while (fixture.runTask()) {
      assertThat(fixture.damagedEntries).isEmpty();
    }
    fixture.failures.clear();

    assertThat(fixture.restartProcess().tail().getIndex()).isGreaterThanOrEqualTo(ENTRY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"4, 14", "5, 16"})
  void repairReportsTheNeighborThatItErases(int frameCount, long neighborIndex) {
    fixture.disk.markUnreadable(fixture.listFiles(".segment").get(1),
        (long) frameCount * FRAME_BYTES + 100, 3);

    fixture.awaitCompletion(onDone -> fixture.store.repairEntries(entries.subList(14, 15), onDone));
    while (fixture.runTask()) {
      assertThat(fixture.failures).isEmpty();
    }

    assertThat(fixture.damagedEntries).contains(neighborIndex);
  }

  @Test
  void scrubFindsCheckpointThatIsIntactOnlyInPageCache() {
    fixture.disk.flipBitOnDevice(fixture.listFiles(".checkpoint").getFirst(), 20);

    fixture.<Long>awaitResult(onResult -> fixture.store.scrub(11, ENTRY_COUNT, FRAME_BYTES, onResult::accept));

    assertThat(fixture.damagedCheckpoints).containsExactly(10L);
  }

  @Test
  void scrubFindsBlobThatIsIntactOnlyInPageCache() {
    BlobStore blobs = fixture.store.getBlobStore();
    fixture.awaitCompletion(onDone -> blobs.putBlob("snapshot", new byte[5000], onDone));
    fixture.disk.flipBitOnDevice(fixture.listFiles(".blob").getFirst(), 1000);

    assertThat(fixture.<Boolean>awaitResult(
        onResult -> blobs.readBlob("snapshot", 0, 5000, content -> onResult.accept(content.isPresent())))).isTrue();
    assertThat(fixture.<Boolean>awaitResult(
        onResult -> blobs.scrubBlob("snapshot", 0, 5000, content -> onResult.accept(content.isPresent())))).isFalse();
  }

  @Test
  void readsUpToDamagedEntryAndReportsIt() {
    fixture.disk.flipBit(fixture.listFiles(".segment").get(1), 2 * FRAME_BYTES + 1000);

    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries.subList(0, 12)));
    assertThat(fixture.damagedEntries).containsOnly(13L);
  }

  @Test
  void repairsSegmentHeaderWithoutInvalidatingItsFrames() throws IOException {
    fixture.disk.flipBit(fixture.listFiles(".segment").get(1), 20);
    fixture.restartProcess();

    assertThat(scrubAndRepairLog()).isOne();
    assertThat(fixture.readRange(1, ENTRY_COUNT)).isEqualTo(describeEntries(entries));
  }

  @Test
  void keepsRepairOfLastEntryWhenLogGrows() throws IOException {
    fixture.disk.flipBit(fixture.listFiles(".segment").getLast(), 10 * FRAME_BYTES);
    assertThat(scrubAndRepairLog()).isOne();
    fixture.store.appendEntry(StorageFixture.createEntry(entries.getLast().header().getTailAfter(), 1, false, 10));
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(ENTRY_COUNT + 1);
  }

  @Test
  void ordersRepairAfterQueuedTruncation() throws IOException {
    Entry replacement = StorageFixture.createEntry(entries.get(34).header().getTailAfter(), 2, true, 10);
    HardState secondTerm = new HardState(2, false, false);
    fixture.store.saveHardState(secondTerm);
    fixture.store.truncateAfter(replacement.header().getTailBefore());
    fixture.store.appendEntry(replacement);
    fixture.awaitCompletion(onDone -> fixture.store.repairEntries(List.of(entries.get(34), replacement), onDone));

    RecoveredLog log = fixture.restartHost();

    assertThat(log.hardState()).isEqualTo(secondTerm);
    assertThat(log.tail()).isEqualTo(replacement.header().getTailAfter());
  }

  @Test
  void neverResurrectsEntriesAfterCut() throws IOException {
    fixture.disk.flipBit(fixture.listFiles(".segment").getLast(), 2 * FRAME_BYTES + 1000);
    assertThat(fixture.restartProcess().tail().getIndex()).isEqualTo(32);
    fixture.store.appendEntry(entries.get(32));
    fixture.awaitCompletion(fixture.store::flush);

    assertThat(fixture.listFiles(".segment").getLast())
        .matches(file -> fixture.disk.getFileSize(file) < 4 * FRAME_BYTES);
    assertThat(fixture.restartHost().tail().getIndex()).isEqualTo(33);
  }

  @Test
  void recoversFromOlderCheckpointWhenNewestIsDamaged() throws IOException {
    fixture.disk.flipBit(fixture.listFiles(".checkpoint").getLast(), 30);

    RecoveredLog log = fixture.restartProcess();

    assertThat(log.checkpoint().tail().getIndex()).isEqualTo(20);
    assertThat(log.tail().getIndex()).isEqualTo(ENTRY_COUNT);
    assertThat(log.hardState()).isEqualTo(HardState.FOUNDING);
  }

  @Test
  void isLostAndEmptyWithoutUsableCheckpoint() throws IOException {
    fixture.store.deleteSegmentsBefore(entries.get(30).header().getTailBefore());
    fixture.runAllTasks();
    fixture.disk.flipBit(fixture.listFiles(".checkpoint").getFirst(), 30);

    assertThat(fixture.restartProcess().tail()).isEqualTo(LogTail.START);
    assertThat(fixture.restartHost().hardState()).isEqualTo(HardState.LOST);
    assertThat(fixture.listFiles(".segment")).isEmpty();
  }

  @Test
  void keepsVoteWhenEitherCopyOfHardStateIsDamaged() throws IOException {
    HardState voted = new HardState(9, true, false);
    fixture.store.saveHardState(voted);
    fixture.awaitCompletion(fixture.store::flush);

    for (long position : List.of(20L, 4096 + 20L, 20L)) {
      fixture.disk.flipBit(fixture.listFiles("hard-state").getFirst(), position);
      assertThat(fixture.restartHost().hardState()).isEqualTo(voted);
    }
  }

  @Test
  void isLostButKeepsLogWhenHardStateIsUnreadable() throws IOException {
    fixture.disk.flipBit(fixture.listFiles("hard-state").getFirst(), 20);
    fixture.disk.flipBit(fixture.listFiles("hard-state").getFirst(), 4096 + 20);

    RecoveredLog log = fixture.restartProcess();

    assertThat(log.hardState()).isEqualTo(HardState.LOST);
    assertThat(log.tail().getIndex()).isEqualTo(ENTRY_COUNT);
  }

  @Test
  void skipsReplicaWithDamagedDescriptorUntilItIsOpened() throws IOException {
    fixture.disk.flipBit(fixture.listFiles("descriptor").getFirst(), 20);
    fixture.disk.killProcess();
    assertThat(fixture.openDirectory().listReplicas()).isEmpty();

    assertThat(fixture.restartProcess().tail().getIndex()).isEqualTo(ENTRY_COUNT);
    fixture.disk.losePower();
    assertThat(fixture.openDirectory().listReplicas()).containsExactly(StorageFixture.DESCRIPTOR);
  }

  /** Runs one pass, repairs each reported entry and checkpoint at once, and returns the number of repairs. */
  private int scrubAndRepairLog() {
    int repairCount = 0;
    for (long nextIndex = 1; nextIndex <= ENTRY_COUNT;) {
      long fromIndex = nextIndex;
      fixture.damagedEntries.clear();
      fixture.damagedCheckpoints.clear();
      nextIndex =
          fixture.<Long>awaitResult(onResult -> fixture.store.scrub(fromIndex, ENTRY_COUNT, 100_000, onResult::accept));
      assertThat(nextIndex).isGreaterThan(fromIndex);
      for (long index : List.copyOf(fixture.damagedEntries)) {
        fixture.awaitCompletion(onDone -> fixture.store.repairEntries(List.of(entries.get((int) index - 1)), onDone));
      }
      for (long index : fixture.damagedCheckpoints) {
        RaftSnapshot checkpoint = createCheckpoint(entries.get((int) index).header().getTailBefore());
        fixture.awaitCompletion(onDone -> fixture.store.repairCheckpoint(checkpoint, onDone));
      }
      repairCount += fixture.damagedEntries.size() + fixture.damagedCheckpoints.size();
    }
    return repairCount;
  }
}
