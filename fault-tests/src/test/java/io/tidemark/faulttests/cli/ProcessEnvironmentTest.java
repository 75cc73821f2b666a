package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Commands that run with fewer privileges or another locale. */
@ExtendWith(TestCluster.Resolver.class)
@Tag("long")
class ProcessEnvironmentTest {
  @Test
  void fetchKeepsAFileWhoseOwnerItCannotSet(TestCluster cluster, @TempDir Path directory) throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can create another user's file");
    cluster.createLog("foreign-output", 1);
    long snapshotId =
        cluster.getClient().getSnapshots().publishSnapshot("foreign-output", 1, "default", new byte[1]).snapshotId();
    Path file = Files.setAttribute(Files.writeString(directory.resolve("state.bin"), "previous"), "unix:uid", 61_001);
    ProcessBuilder builder = cluster.buildProcess("snapshot fetch foreign-output", snapshotId, "--output", file);
    builder.command().addAll(0, List.of("setpriv", "--bounding-set=-chown", "--inh-caps=-chown"));

    Process fetch = builder.start();

    assertThat(fetch.getErrorStream().readAllBytes()).asString(UTF_8).contains("state.bin", "owner 61001");
    assertThat(TestCluster.awaitExit(fetch)).isOne();
    assertThat(file).hasContent("previous");
    assertThat(directory.toFile().list()).containsExactly("state.bin");
  }

  /** The C library translates its messages only if its catalogs are installed, on Debian by libc-l10n. */
  @Test
  void closedPipeEndsAReadInAnyLanguage(TestCluster cluster) throws IOException {
    cluster.createLog("translated", 1);
    ProcessBuilder builder = cluster.buildProcess("read translated");
    builder.environment().putAll(Map.of("LC_ALL", "C.UTF-8", "LANGUAGE", "de"));

    Process reader = builder.start();
    reader.getInputStream().close();

    assertThat(reader.getErrorStream().readAllBytes()).asString(UTF_8).isEmpty();
    assertThat(TestCluster.awaitExit(reader)).isZero();
  }
}
