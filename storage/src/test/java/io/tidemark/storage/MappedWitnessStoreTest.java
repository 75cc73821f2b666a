package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.log.Witness;
import io.tidemark.core.log.WitnessStore;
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

/** A witness is the last value written during this boot, or absent; never an older one. */
class MappedWitnessStoreTest {
  private static final UUID BOOT_ID = new UUID(1, 2);

  @TempDir
  Path directory;

  @Test
  void keepsLastWitnessUntilCleared() {
    WitnessStore store = openStore();
    assertThat(store.readWitness()).isEmpty();
    for (int term = 1; term <= 3; term++) {
      store.writeWitness(createWitness(term));
      assertThat(openStore().readWitness()).contains(createWitness(term));
    }
    assertThat(MappedWitnessStore.open(directory, "../east", 2, 7).readWitness()).isEmpty();

    store.clearWitness();
    assertThat(openStore().readWitness()).isEmpty();
  }

  @Test
  void keepsPreviousWitnessWhenWriteIsInterrupted() {
    ByteBuffer memory = ByteBuffer.allocateDirect(384);
    MappedWitnessStore store = new MappedWitnessStore(directory, memory, BOOT_ID);
    for (int term = 1; term <= 2; term++) {
      store.writeWitness(createWitness(term));
      int selector = memory.getInt(0);
      store.writeWitness(createWitness(9));
      memory.putLong(128 * memory.getInt(0) + 40, -1).putInt(0, selector);

      assertThat(store.readWitness()).contains(createWitness(term));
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

    assertThat(new MappedWitnessStore(directory, memory, BOOT_ID).readWitness()).contains(
        new Witness(3, true, new LogPosition(20, 3, 200), new LogPosition(10, 1, 100), 0, Witness.State.ACTIVE));
  }

  @Test
  void neverFallsBackToOlderWitness() {
    ByteBuffer memory = ByteBuffer.allocateDirect(384);
    MappedWitnessStore store = new MappedWitnessStore(directory, memory, BOOT_ID);
    store.writeWitness(createWitness(1));
    store.writeWitness(createWitness(2));
    assertThat(new MappedWitnessStore(directory, memory, new UUID(1, 3)).readWitness()).as("another boot").isEmpty();

    memory.putLong(128 * memory.getInt(0) + 40, -1);
    assertThat(store.readWitness()).as("a damaged slot").isEmpty();
  }

  @Test
  void discardsOldWitnessWhenItCannotBeMaintained() throws IOException {
    openStore().writeWitness(createWitness(1));
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxrwxrwx"));

    WitnessStore store = openStore();
    store.writeWitness(createWitness(2));
    assertThat(store.readWitness()).isEmpty();

    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    assertThat(openStore().readWitness()).isEmpty();
  }

  @Test
  void deletesWitnessesOfLogAndCluster() throws IOException {
    openStore().writeWitness(createWitness(1));
    assertThat(getWitnessFile()).exists();
    openStore().deleteWitness();
    assertThat(getWitnessFile()).doesNotExist();
    assertThat(openStore().readWitness()).isEmpty();

    MappedWitnessStore.deleteCluster(directory, "../east");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesToOpenWhenOldWitnessCanBeNeitherOpenedNorDeleted() throws IOException {
    openStore();
    // Permissions do not restrict root, but no user can open or unlink a directory that has entries.
    Files.delete(getWitnessFile());
    Files.createDirectories(getWitnessFile().resolve("entry"));

    assertThatThrownBy(this::openStore).isInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll(getWitnessFile().toString(), "neither opened", "witness-directory");
  }

  private Path getWitnessFile() {
    return directory.resolve("cluster-..%2Feast/node-1-log-7");
  }

  private WitnessStore openStore() {
    return MappedWitnessStore.open(directory, "../east", 1, 7);
  }

  private static Witness createWitness(long term) {
    return new Witness(term, term % 2 == 0, new LogPosition(20, term, 200), new LogPosition(10, 1, 100), -term,
        Witness.State.values()[(int) (term % 3)]);
  }
}
