package io.tidemark.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The client library's transfers of files, against the node that this module's tests share. */
class SnapshotFileTest {
  @RegisterExtension
  static final SharedNode NODE = new SharedNode();

  private final String logName = NODE.createLog();

  @TempDir
  Path directory;

  @Test
  void publishesNothingOfAFileThatIsRewrittenDuringTheUpload() throws IOException {
    Path file = Files.write(directory.resolve("state"), new byte[3 << 20]);
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      assertThatThrownBy(
          () -> client.getSnapshots().publishSnapshot(logName, 0, "ledger", file, (_, _) -> overwriteLastByte(file)))
          .isInstanceOf(UncheckedIOException.class).hasMessageContaining("content changed");

      assertThat(client.getSnapshots().listSnapshots(logName)).isEmpty();
    }
  }

  @Test
  void fetchKeepsThePermissionsOfTheFileThatItReplaces() throws IOException {
    Path file = Files.write(directory.resolve("state"), new byte[100]);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    try (TidemarkClient client = NODE.getNode().connectNativeClient()) {
      long snapshotId = client.getSnapshots().publishSnapshot(logName, 0, "ledger", new byte[]{7}).snapshotId();

      client.getSnapshots().fetchSnapshot(logName, snapshotId, file);
    }

    assertThat(file).hasBinaryContent(new byte[]{7});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file))).isEqualTo("r--r-----");
  }

  private static void overwriteLastByte(Path file) {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(output.length() - 1);
      output.write(1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
