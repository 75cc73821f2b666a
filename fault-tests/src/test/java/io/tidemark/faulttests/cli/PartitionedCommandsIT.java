package io.tidemark.faulttests.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.ConsumerRegistration;
import io.tidemark.client.PositionToken;
import io.tidemark.client.TidemarkAdmin;
import io.tidemark.protocol.model.ConsumerInfo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A command on a partitioned log takes effect everywhere, nowhere, or fails with OUTCOME_UNKNOWN. */
@Tag("long")
class PartitionedCommandsIT {
  private static TestCluster cluster;
  private static TidemarkAdmin admin;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster("--nodes 1 --racks 1 --base-port " + TestCluster.findBasePort());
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
    cluster.runCommand(encodeText((value + "\n").repeat(300)), "append full:0 --json").expectError("DISK_FULL");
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

  private static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
