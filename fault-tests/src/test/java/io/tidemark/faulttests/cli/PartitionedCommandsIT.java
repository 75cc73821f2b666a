package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A command on a partitioned log takes effect everywhere, nowhere, or fails with OUTCOME_UNKNOWN. */
@Tag("long")
class PartitionedCommandsIT {
  private static TestCluster cluster;
  private static TidemarkAdmin admin;
  private static Path archiveDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    archiveDirectory = directory;
    cluster = new TestCluster(
        "--nodes 1 --racks 1 --set archive-roots=" + directory.toUri() + " --base-port " + TestCluster.findBasePort());
    admin = cluster.getClient().getAdmin();
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void appendListsTheLaterLinesThatOtherPartitionsHaveStored() throws IOException {
    admin.createPartitionedLog("full", 2, Map.of("max-bytes", "2MiB"));
    String value = "x".repeat(10_000);
    assertThatThrownBy(() -> {
      try (AppendSession session = cluster.getClient().openSession("full:0")) {
        IntStream.range(0, 300).forEach(_ -> session.append(null, encodeText(value)).join());
      }
    }).hasMessageContaining("refuses appends");
    String lines = IntStream.rangeClosed(1, 20).mapToObj(number -> number + ":" + value + value + "\n")
        .collect(Collectors.joining());

    JsonNode failure = cluster.runCommand(encodeText(lines), "append full --key-separator : --json")
        .expectError("OUTCOME_UNKNOWN");

    List<Integer> laterLines = cluster.runCommand("read full:1 --json").expectObjects().stream()
        .map(record -> Integer.valueOf(record.get("key").asString()))
        .filter(number -> number > failure.get("line").asInt()).toList();
    assertThat(failure.get("definitely_absent").asBoolean()).isFalse();
    assertThat(failure.get("later_stored_lines").valueStream().map(JsonNode::asInt).toList()).isEqualTo(laterLines)
        .isNotEmpty();
  }

  @Test
  void appendStoresNoLineAfterAnOversizedOne() throws IOException {
    admin.createPartitionedLog("limited", 4, Map.of("max-bytes", "2MiB", "max-record-bytes", "100"));

    JsonNode failure = cluster.runCommand(encodeText("a:1\nb:" + "x".repeat(100) + "\nc:3\nd:4\ne:5\n"),
        "append limited --key-separator : --json").expectError("RECORD_TOO_LARGE");

    assertThat(failure.get("definitely_absent").asBoolean()).isTrue();
    assertThat(cluster.runCommand("read limited --json").expectObjects()).hasSize(1);
  }

  @Test
  void repeatedEvictionCompletesAnInterruptedOne() throws IOException {
    admin.createPartitionedLog("evicted", 2, Map.of("max-bytes", "2MiB"));
    admin.registerConsumer("evicted", ConsumerRegistration.fromFloor("billing"));
    String command = "consumer evict evicted billing --reason test --json";
    PositionToken token = admin.getPositionToken("evicted", "billing");
    assertThat(cluster.runCommand(command + " --position-token " + token).toString()).contains("add --partition");
    admin.evictConsumer("evicted:0", "billing", "test");

    cluster.runCommand(command).expectSuccess();

    assertThat(admin.listConsumers("evicted:1")).extracting(ConsumerInfo::state)
        .containsExactly(ConsumerInfo.State.EVICTED);
    cluster.runCommand(command).expectError("CONSUMER_EVICTED");
  }

  @Test
  void archiveIsRemovedFromAllPartitionsOrFromNone() throws IOException {
    String uri = archiveDirectory.resolve("removed").toUri().toString();
    Files.createDirectory(archiveDirectory.resolve("removed"));
    admin.createPartitionedLog("archived", 2, Map.of("archive-uri", uri, "archive-interval", "200ms", "max-bytes",
        "2MiB", "retain-bytes", "256KiB", "segment-bytes", "64KiB", "snapshot-policy", "position"));
    cluster.runCommand(encodeText(("x".repeat(1000) + "\n").repeat(800)), "append archived:1").expectSuccess();
    waitUntil(() -> admin.explainRetention("archived:1").archive().orElseThrow().localFloorOffset() > 0);

    assertThatThrownBy(() -> admin.updateSettings("archived", Map.of("archive-uri", "")))
        .hasMessageContaining("only in its archive");
    assertThat(admin.getSettings("archived:0").settings().archiveUri()).isNotEmpty();

    waitUntil(() -> admin.trimLog("archived:1").floorOffset() == 800);
    admin.updateSettings("archived", Map.of("archive-uri", ""));
    assertThat(admin.getSettings("archived:1").settings().archiveUri()).isEmpty();
  }

  @Test
  void deletionGivesUpALostArchiveInAllPartitions() throws IOException {
    Path store = Files.createDirectory(archiveDirectory.resolve("lost"));
    admin.createPartitionedLog("deleted", 2,
        Map.of("archive-uri", store.toUri().toString(), "archive-interval", "200ms", "max-bytes", "2MiB"));
    for (String name : List.of("deleted:0", "deleted:1")) {
      cluster.runCommand(encodeText("value"), "append " + name).expectSuccess();
      waitUntil(() -> admin.explainRetention(name).archive().orElseThrow().archivedOffset() == 1);
    }
    Files.move(store, archiveDirectory.resolve("moved"));
    Files.createFile(store);
    // An attempt may time out before the deletion has begun.
    long startNanos = System.nanoTime();
    do {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
      assertThat(cluster.runCommand("log delete deleted --timeout 3s --json").parseLines().getLast().has("error"))
          .isTrue();
    } while (!cluster.runCommand("read deleted:0 --json").toString().contains("UNKNOWN_LOG"));

    admin.updateSettings("deleted", Map.of("archive-uri", ""));

    waitUntil(() -> admin.listLogs().stream().noneMatch(log -> log.name().startsWith("deleted")));
  }

  /** Each evaluation of {@code condition} is a blocking request. */
  private static void waitUntil(BooleanSupplier condition) {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
    }
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
