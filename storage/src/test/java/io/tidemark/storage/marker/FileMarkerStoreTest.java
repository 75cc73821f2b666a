package io.tidemark.storage.marker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.PersistentMarker;
import io.tidemark.protocol.model.Address;
import io.tidemark.protocol.model.LogPosition;
import io.tidemark.protocol.model.NodeInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FileMarkerStoreTest {
  private static final NodeMarker MARKER = new NodeMarker("uuid", "/data", "node-1:7400",
      List.of(new NodeInfo(2, "rack-b", Address.parse("node-2:7400"))),
      List.of(new NodeMarker.LogMarker(7, PersistentMarker.createRemoval(new LogPosition(10, 3, 0)))));

  private final Path markerDirectory;
  private final FileMarkerStore store;

  FileMarkerStoreTest(@TempDir Path directory) {
    markerDirectory = directory.resolve("markers");
    store = new FileMarkerStore(Optional.of(markerDirectory), "ledger", 1);
  }

  @Test
  void readsWrittenMarkerUntilClusterIsDeleted() throws IOException {
    assertThat(store.writePersistentMarker(() -> MARKER).join()).isTrue();
    assertThat(store.readPersistentMarker()).contains(MARKER);

    store.deleteCluster();

    assertThat(store.readPersistentMarker()).isEmpty();
  }

  @Test
  void ignoresAndReplacesTornFile() throws IOException {
    store.writePersistentMarker(() -> MARKER).join();
    Files.write(store.getPath(), Arrays.copyOf(Files.readAllBytes(store.getPath()), 30));

    assertThat(store.readPersistentMarker()).isEmpty();
    store.writePersistentMarker(() -> MARKER).join();
    assertThat(store.readPersistentMarker()).contains(MARKER);
  }

  @Test
  void reportsFailedWriteAndRecovers() throws IOException {
    Files.createFile(markerDirectory);
    assertThat(store.writePersistentMarker(() -> MARKER).join()).isFalse();
    assertThat(store.readPersistentMarker()).isEmpty();

    Files.delete(markerDirectory);

    assertThat(store.writePersistentMarker(() -> MARKER).join()).isTrue();
  }

  @Test
  void ignoresDirectoryThatOtherUsersCanWriteTo() throws IOException {
    store.writePersistentMarker(() -> MARKER).join();
    Files.setPosixFilePermissions(markerDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(store.readPersistentMarker()).isEmpty();
  }

  /** Opening a FIFO without a writer blocks, as on a hung file system. */
  @Test
  void abandonsBlockedReadAfterTimeout() throws IOException, InterruptedException {
    store.writePersistentMarker(() -> MARKER).join();
    Files.delete(store.getPath());
    assertThat(new ProcessBuilder("mkfifo", store.getPath().toString()).start().waitFor()).isZero();

    assertThat(store.readPersistentMarker()).isEmpty();

    Files.newOutputStream(store.getPath()).close();
  }
}
