package io.tidemark.storage.marker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.log.DurabilityMarker;
import io.tidemark.core.log.DurabilityMarkerStore;
import io.tidemark.protocol.model.LogPosition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A durability marker is the last value written during this boot, or absent; never an older one. */
class MappedDurabilityMarkerStoreTest {
  private static final UUID BOOT_ID = new UUID(1, 2);

  @TempDir
  Path directory;

  @Test
  void keepsLastDurabilityMarkerUntilCleared() {
    DurabilityMarkerStore store = openStore();
    assertThat(store.readDurabilityMarker()).isEmpty();
    for (int term = 1; term <= 3; term++) {
      store.writeDurabilityMarker(createDurabilityMarker(term));
      assertThat(openStore().readDurabilityMarker()).contains(createDurabilityMarker(term));
    }
    assertThat(MappedDurabilityMarkerStore.open(directory, "../east", 2, 7).readDurabilityMarker()).isEmpty();

    store.clearDurabilityMarker();
    assertThat(openStore().readDurabilityMarker()).isEmpty();
  }

  @Test
  void keepsPreviousDurabilityMarkerWhenWriteIsInterrupted() {
    ByteBuffer memory = ByteBuffer.allocateDirect(384);
    MappedDurabilityMarkerStore store = new MappedDurabilityMarkerStore(directory, memory, BOOT_ID);
    for (int term = 1; term <= 2; term++) {
      store.writeDurabilityMarker(createDurabilityMarker(term));
      int selector = memory.getInt(0);
      store.writeDurabilityMarker(createDurabilityMarker(9));
      memory.putLong(128 * memory.getInt(0) + 40, -1).putInt(0, selector);

      assertThat(store.readDurabilityMarker()).contains(createDurabilityMarker(term));
    }
  }

  @Test
  void readsSlotOfVersion1() {
    ByteBuffer slot = ByteBuffer.allocate(84).putInt(0).putShort((short) 1).putLong(1).putLong(2).putShort((short) 1);
    LongStream.of(3, 20, 3, 200, 10, 1, 100).forEach(slot::putLong);
    CRC32C crc = new CRC32C();
    crc.update(slot.array(), 4, 80);
    ByteBuffer memory = ByteBuffer.allocateDirect(384).putInt(0, 1);
    memory.put(128, slot.putInt(0, (int) crc.getValue()).array());

    assertThat(new MappedDurabilityMarkerStore(directory, memory, BOOT_ID).readDurabilityMarker()).contains(
        new DurabilityMarker(3, true, new LogPosition(20, 3, 200), new LogPosition(10, 1, 100), 0,
            DurabilityMarker.State.ACTIVE));
  }

  @Test
  void neverFallsBackToOlderDurabilityMarker() {
    ByteBuffer memory = ByteBuffer.allocateDirect(384);
    MappedDurabilityMarkerStore store = new MappedDurabilityMarkerStore(directory, memory, BOOT_ID);
    store.writeDurabilityMarker(createDurabilityMarker(1));
    store.writeDurabilityMarker(createDurabilityMarker(2));
    assertThat(new MappedDurabilityMarkerStore(directory, memory, new UUID(1, 3)).readDurabilityMarker())
        .as("another boot").isEmpty();

    memory.putLong(128 * memory.getInt(0) + 40, -1);
    assertThat(store.readDurabilityMarker()).as("a damaged slot").isEmpty();
  }

  @Test
  void discardsOldDurabilityMarkerWhenItCannotBeMaintained() throws IOException {
    openStore().writeDurabilityMarker(createDurabilityMarker(1));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    DurabilityMarkerStore store = openStore();
    store.writeDurabilityMarker(createDurabilityMarker(2));
    assertThat(store.readDurabilityMarker()).isEmpty();

    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    assertThat(openStore().readDurabilityMarker()).isEmpty();
  }

  @Test
  void deletesDurabilityMarkersOfLogAndCluster() throws IOException {
    openStore().writeDurabilityMarker(createDurabilityMarker(1));
    assertThat(getDurabilityMarkerFile()).exists();
    openStore().deleteDurabilityMarker();
    assertThat(getDurabilityMarkerFile()).doesNotExist();
    assertThat(openStore().readDurabilityMarker()).isEmpty();

    MappedDurabilityMarkerStore.deleteCluster(directory, "../east");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesToOpenWhenOldDurabilityMarkerCanBeNeitherOpenedNorDeleted() throws IOException {
    openStore();
    // Permissions do not restrict root, but no user can open or unlink a directory that has entries.
    Files.delete(getDurabilityMarkerFile());
    Files.createDirectories(getDurabilityMarkerFile().resolve("entry"));

    assertThatThrownBy(this::openStore).isInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll(getDurabilityMarkerFile().toString(), "neither opened", "witness-directory");
  }

  private Path getDurabilityMarkerFile() {
    return directory.resolve("cluster-..%2Feast/node-1-log-7");
  }

  private DurabilityMarkerStore openStore() {
    return MappedDurabilityMarkerStore.open(directory, "../east", 1, 7);
  }

  private static DurabilityMarker createDurabilityMarker(long term) {
    return new DurabilityMarker(term, term % 2 == 0, new LogPosition(20, term, 200), new LogPosition(10, 1, 100), -term,
        DurabilityMarker.State.values()[(int) (term % 3)]);
  }
}
