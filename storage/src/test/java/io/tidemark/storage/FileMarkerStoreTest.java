package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.log.ReplicaMarker;
import io.tidemark.protocol.model.LogPosition;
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
  private static final NodeMarker MARKER = new NodeMarker("uuid", "/data", "node-1:7400", true,
      List.of(new NodeMarker.LogMarker(7, ReplicaMarker.createRemoval(new LogPosition(10, 3, 0)))));

  private final Path markerDirectory;
  private final FileMarkerStore store;

  FileMarkerStoreTest(@TempDir Path directory) {
    markerDirectory = directory.resolve("markers");
    store = new FileMarkerStore(Optional.of(markerDirectory), "ledger", 1);
  }

  @Test
  void readsWrittenMarkerUntilClusterIsDeleted() throws IOException {
    assertThat(store.writeMarker(() -> MARKER).join()).isTrue();
    assertThat(store.readMarker()).contains(MARKER);

    store.deleteCluster();

    assertThat(store.readMarker()).isEmpty();
  }

  @Test
  void ignoresAndReplacesTornFile() throws IOException {
    store.writeMarker(() -> MARKER).join();
    Files.write(store.getPath(), Arrays.copyOf(Files.readAllBytes(store.getPath()), 30));

    assertThat(store.readMarker()).isEmpty();
    store.writeMarker(() -> MARKER).join();
    assertThat(store.readMarker()).contains(MARKER);
  }

  @Test
  void reportsFailedWriteAndRecovers() throws IOException {
    Files.createFile(markerDirectory);
    assertThat(store.writeMarker(() -> MARKER).join()).isFalse();
    assertThat(store.readMarker()).isEmpty();

    Files.delete(markerDirectory);

    assertThat(store.writeMarker(() -> MARKER).join()).isTrue();
  }

  @Test
  void ignoresDirectoryThatOtherUsersCanWriteTo() throws IOException {
    store.writeMarker(() -> MARKER).join();
    Files.setPosixFilePermissions(markerDirectory, PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(store.readMarker()).isEmpty();
  }

  /** Opening a FIFO without a writer blocks, as on a hung file system. */
  @Test
  void abandonsBlockedReadAfterTimeout() throws IOException, InterruptedException {
    store.writeMarker(() -> MARKER).join();
    Files.delete(store.getPath());
    assertThat(new ProcessBuilder("mkfifo", store.getPath().toString()).start().waitFor()).isZero();

    assertThat(store.readMarker()).isEmpty();

    Files.newOutputStream(store.getPath()).close();
  }
}
