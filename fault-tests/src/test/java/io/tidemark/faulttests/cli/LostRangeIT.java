package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.archive.ArchiveReader;
import io.tidemark.archive.Manifest;
import io.tidemark.archive.SiteCatalog;
import io.tidemark.archive.store.ObjectStores;
import io.tidemark.archive.store.S3Options;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores on real processes, as each interface shows them. */
@Tag("long")
class LostRangeIT {
  @Test
  void everyInterfaceCrossesALostRangeAndRefusesAnOffsetInsideIt(@TempDir Path directory)
      throws IOException, InterruptedException {
    String uri = directory.toUri().toString();
    try (var cluster = new TestCluster(createOptions(uri) + " --read-proxies 1")) {
      cluster.getClient().getAdmin().createLog("orders",
          Map.of("archive-uri", uri, "archive-interval", "100ms", "key-conditions", "true"));
      appendLines(cluster, "a=0\nb=1\n", "--session s --first-number 0");
      appendLines(cluster, "a=lost\nb=lost\n", "");
      cluster.getClient().getAdmin().deleteLog("orders");
      long toOffset = cluster.runCommand("log restore orders --json --reason test --to 2 --uri", uri).expectObject()
          .path("next_offset").asLong();
      assertThat(listOffsets(cluster, "read orders --json")).containsExactly(0L, 1L);

      // The session's first two numbers are stored, on the other side of the range.
      assertThat(appendLines(cluster, "a=0\nb=1\na=2\nb=3\n", "--session s --first-number 0").getLast().path("offset")
          .asLong()).isEqualTo(toOffset + 1);
      appendLines(cluster, "a=0\nb=1\na=2\nb=3\n", "--session s --first-number 0");

      JsonNode range = cluster.runCommand("log status orders --json").expectObject().path("lost_ranges").get(0);
      assertThat(List.of(range.path("from_offset").asLong(), range.path("to_offset").asLong()))
          .containsExactly(2L, toOffset);
      assertThat(cluster.runCommand("retention why orders --json --offset 3").expectObject().path("decision_id"))
          .isEqualTo(range.path("decision"));
      String proxy = cluster.runCommand("cluster status --proxies --json").expectObject().path("address").asString();
      for (String read : List.of("read orders --json --node 1", "read orders --json --proxy " + proxy)) {
        assertThat(listOffsets(cluster, read)).containsExactly(0L, 1L, toOffset, toOffset + 1);
        assertThat(listOffsets(cluster, read + " --from 2")).containsExactly(toOffset, toOffset + 1);
        assertThat(listOffsets(cluster, read + " --from " + (toOffset + 1))).containsExactly(toOffset + 1);
        assertThat(listOffsets(cluster, read + " --key b")).containsExactly(1L, toOffset + 1);
        assertThat(listOffsets(cluster, read + " --key a --from 2")).containsExactly(toOffset);
        assertThat(cluster.runCommand(read + " --from 4 --force").expectError("HISTORY_DIVERGED").path("lost_range"))
            .isEqualTo(range);
      }

      String address = cluster.runCommand("cluster status --json").expectObject().path("http_address").asString();
      assertThat(fetchRecords(address, 1).body().lines()).hasSize(3).last().asString()
          .contains("\"offset\":" + (toOffset + 1));
      HttpResponse<String> refusal = fetchRecords(address, 4);
      assertThat(refusal.statusCode()).isEqualTo(409);
      assertThat(refusal.body()).contains("HISTORY_DIVERGED", "\"to_offset\":" + toOffset);

      String conditional = "append orders --json --key-separator = --atomic --if-key-unchanged-since ";
      cluster.runCommand("c=4\n".getBytes(UTF_8), conditional + 4).expectError("HISTORY_DIVERGED");
      cluster.getLocalCluster().getNode(1).kill();
      cluster.getLocalCluster().getNode(1).start(TestCluster.TIMEOUT);
      cluster.runCommand("a=4\n".getBytes(UTF_8), conditional + toOffset).expectError("CONDITION_FAILED");
      cluster.runCommand("c=4\n".getBytes(UTF_8), conditional + toOffset).expectSuccess();

      ArchiveIT.awaitArchive(cluster, "orders");
      String archiveRead = "archive read orders --json --uri " + uri;
      assertThat(listOffsets(cluster, archiveRead + " --from 1")).containsExactly(1L, toOffset, toOffset + 1,
          toOffset + 2);
      cluster.runCommand(archiveRead + " --from 4").expectError("HISTORY_DIVERGED");
    }
  }

  @Test
  void clusterRestoreNamesALogWithoutAnArchiveAndContinuesOnlyWhenAllowed(@TempDir Path directory) throws IOException {
    String uri = directory.toUri().toString();
    try (var original = new TestCluster(createOptions(uri));
        var stores = new ObjectStores(new S3Options("", "", "", ""))) {
      original.getClient().getAdmin().createLog("orders", Map.of("archive-uri", uri, "archive-interval", "100ms"));
      appendLines(original, "a=0\n", "");
      ArchiveIT.awaitArchive(original, "orders");
      original.runCommand("log create changelog --partitions 2").expectSuccess();
      ArchiveIT.waitUntil(() -> isListedInArchive(new ArchiveReader(stores.openStore(uri)), "changelog"));
    }

    try (var restored = new TestCluster(createOptions(uri))) {
      String restoreCommand = "cluster restore --json --reason fire --uri " + uri;
      assertThat(restored.runCommand(restoreCommand).expectError("INVALID_ARGUMENT").path("missing_logs"))
          .extracting(JsonNode::asString).containsExactly("changelog");
      assertThat(restored.getClient().getAdmin().listLogs()).isEmpty();

      List<JsonNode> results = restored.runCommand(restoreCommand, "--allow-missing").expectObjects();

      assertThat(results).extracting(result -> result.path("missing").asBoolean()).containsExactly(true, false);
      assertThat(restored.getClient().getAdmin().createLog("changelog").firstOffset())
          .isEqualTo(results.getFirst().path("next_offset").asLong()).isGreaterThan(1L << 40);
    }
  }

  private static String createOptions(String uri) {
    return "--nodes 1 --racks 1 --set archive-roots=" + uri + " --base-port " + TestCluster.findBasePort();
  }

  private static List<JsonNode> appendLines(TestCluster cluster, String lines, String options) throws IOException {
    return cluster.runCommand(lines.getBytes(UTF_8), "append orders --json --key-separator = " + options)
        .expectObjects();
  }

  private static List<Long> listOffsets(TestCluster cluster, String command) throws IOException {
    return cluster.runCommand(command).expectObjects().stream().map(line -> line.path("offset").asLong()).toList();
  }

  private static HttpResponse<String> fetchRecords(String address, long fromOffset)
      throws IOException, InterruptedException {
    try (var client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://" + address + "/api/v1/logs/orders/records?from=" + fromOffset))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static boolean isListedInArchive(ArchiveReader reader, String logName) {
    Manifest manifest = reader.selectManifest("orders", "");
    return SiteCatalog.readLatest(reader, manifest.keys().getClusterId(), List.of(manifest)).stream()
        .flatMap(catalog -> catalog.logs().stream()).anyMatch(log -> log.name().equals(logName));
  }
}
