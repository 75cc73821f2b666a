package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.client.ConsumerRegistration;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every interface, and a second cluster, reads a log whose first half is only in the archive. */
@Tag("long")
class ArchiveReadersIT {
  private static final Path KCAT = Path.of("/usr/bin/kcat");
  private static final List<String> VALUES =
      IntStream.range(0, ArchiveIT.RECORD_COUNT).mapToObj(number -> number + ArchiveIT.PADDING).toList();

  private static int basePort;
  private static String uri;
  private static TestCluster cluster;

  @BeforeAll
  static void fillLog(@TempDir Path directory) throws IOException {
    basePort = TestCluster.findBasePort();
    uri = directory.toUri().toString();
    cluster = new TestCluster("--nodes 3 --read-proxies 1 --set archive-roots=" + uri + " --base-port " + basePort);
    ArchiveIT.fillLog(cluster, uri);
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void commandLineReadsThroughAProxyByOffsetAndByTime() throws IOException {
    assertThat(
        cluster.runCommand("read orders --values-only --proxy 127.0.0.1:" + (basePort + 9)).expectSuccess().lines())
        .isEqualTo(VALUES);
    assertThat(cluster.runCommand("read orders --values-only --from-time 1h").expectSuccess().lines())
        .isEqualTo(VALUES);
  }

  @Test
  void httpReadsByOffsetAndByTime() throws IOException {
    assertThat(fetchRecords("from=777&limit=1")).contains("\"777" + ArchiveIT.PADDING + "\"");
    assertThat(fetchRecords("from_time=1h&limit=1")).contains("\"0" + ArchiveIT.PADDING + "\"");
  }

  @Test
  void kafkaClientReadsByOffsetAndByTime() throws IOException {
    assumeTrue(Files.isExecutable(KCAT), "kcat is not installed");
    for (String start : List.of("beginning", "s@1")) {
      Process kcat = new ProcessBuilder(KCAT.toString(), "-Cqe", "-b", "127.0.0.1:" + (basePort + 1), "-t", "orders",
          "-o", start).start();
      assertThat(new String(kcat.getInputStream().readAllBytes(), UTF_8).lines()).isEqualTo(VALUES);
    }
  }

  @Test
  void restoredLogAndItsRunningOriginalDoNotInterfere() throws IOException {
    cluster.runCommand("log create ledger --set archive-interval=100ms --set archive-uri=" + uri).expectSuccess();
    cluster.getClient().getAdmin().registerConsumer("ledger", ConsumerRegistration.fromOffset("audit", 0));
    cluster.runCommand("a\n".getBytes(UTF_8), "append ledger").expectSuccess();
    ArchiveIT.awaitArchive(cluster, "ledger");
    cluster.getClient().getAdmin().updateSettings("ledger", Map.of("archive-interval", "1h"));
    cluster.runCommand("b\n".getBytes(UTF_8), "append ledger").expectSuccess();
    cluster.runCommand("read ledger --consumer audit --commit=on-write").expectSuccess();

    try (var drill = new TestCluster(
        "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort())) {
      long nextOffset =
          drill.runCommand("log restore ledger --json --reason drill --set archive-interval=100ms --uri", uri)
              .expectObject().path("next_offset").asLong();
      drill.runCommand("c\n".getBytes(UTF_8), "append ledger").expectSuccess();
      cluster.getClient().getAdmin().updateSettings("ledger", Map.of("archive-interval", "100ms"));
      ArchiveIT.awaitArchive(cluster, "ledger");
      ArchiveIT.awaitArchive(drill, "ledger");

      assertThat(drill.runCommand("read ledger --consumer audit --values-only").expectSuccess()).isEqualTo("a\nc\n");
      assertThat(cluster.runCommand("read ledger --values-only").expectSuccess()).isEqualTo("a\nb\n");
      assertThat(cluster.runCommand("archive verify ledger --json --uri", uri).expectObjects())
          .extracting(report -> report.path("end_offset").asLong()).containsExactlyInAnyOrder(2L, nextOffset + 1);
    }
  }

  private static String fetchRecords(String query) throws IOException {
    try (InputStream body = URI.create("http://127.0.0.1:" + (basePort + 2) + "/api/v1/logs/orders/records?" + query)
        .toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
