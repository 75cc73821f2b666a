package io.tidemark.faulttests.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("long")
class BenchAndDemoIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  @TempDir
  private Path directory;

  @Test
  void benchVerifiesEveryAnswerThroughLeaderFaultsAndCuts() throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.json"), """
        {"duration_s": 12, "warmup_s": 1, "rate": 1000, "logs": {"count": 2}, "producers": {"count": 4},
         "readers": [{"name": "tail", "count": 2, "checkpoint_interval_ms": 200},
                     {"name": "paused", "count": 1, "pause": [{"at_s": 1, "for_s": 8}]}],
         "faults": [{"at_s": 2, "kind": "kill", "target": "leader", "for_s": 1},
                    {"at_s": 7, "kind": "partition", "target": "leader", "for_s": 3}]}""");
    Path latencyFile = directory.resolve("latency.jsonl");

    JsonNode result = runCommand("bench", "--workload", workload.toString(), "--latency-file", latencyFile.toString(),
        "--log-set", "retain-bytes=1MiB", "--log-set", "segment-bytes=256KiB").getLast();

    assertThat(result.path("result").asString()).isEqualTo("verified");
    assertThat(result.path("acknowledged").asLong()).isGreaterThan(11_000);
    assertThat(result.path("elections").asLong()).isPositive();
    assertThat(result.path("floor_advances").asLong()).isPositive();
    assertThat(Files.readAllLines(latencyFile)).hasSize(12);
  }

  @Test
  void benchVerifiesLogsThatAreCutWithoutAReader() throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.json"), """
        {"duration_s": 6, "rate": 1500, "logs": {"count": 3}, "producers": {"count": 4},
         "readers": [{"name": "tail", "count": 1, "logs_per_reader": 1, "checkpoint_interval_ms": 200}]}""");

    JsonNode result = runCommand("bench", "--workload", workload.toString(), "--log-set", "retain-bytes=256KiB",
        "--log-set", "segment-bytes=64KiB").getLast();

    assertThat(result.path("result").asString()).isEqualTo("verified");
    // The log with the reader has less than half of the records, so the others were cut too.
    assertThat(result.path("final_read_records").asLong()).isLessThan(result.path("acknowledged").asLong() / 2);
  }

  @Test
  void benchVerifiesConditionsFiltersAndShards() throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.json"), """
        {"duration_s": 8, "rate": 1000, "key_conditions": true, "producers": {"count": 4},
         "readers": [{"name": "filtered", "count": 3, "match_fraction": 0.25, "checkpoint_interval_ms": 200},
                     {"name": "sharded", "count": 3, "shard_count": 8}],
         "faults": [{"at_s": 4, "kind": "kill", "target": "leader", "for_s": 1}]}""");

    JsonNode result = runCommand("bench", "--workload", workload.toString()).getLast();

    assertThat(result.path("result").asString()).isEqualTo("verified");
    assertThat(result.at("/reader_groups/filtered/received_per_record_byte").asDouble()).isBetween(1.0, 1.5);
  }

  @Test
  void demoConfirmsEveryGuarantee() throws Exception {
    List<JsonNode> events = runCommand("demo");

    assertThat(events).filteredOn(event -> event.path("event").asString().equals("guarantee")).hasSize(5)
        .allMatch(event -> event.path("passed").asBoolean());
  }

  /** Runs a command that must succeed and remove its cluster, and returns its output lines. */
  private List<JsonNode> runCommand(String... arguments) throws IOException, InterruptedException {
    Path clusters = directory.resolve("clusters");
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    ProcessBuilder builder = new ProcessBuilder(System.getProperty("tidemark.home") + "/bin/tidemark")
        .redirectOutput(output.toFile()).redirectError(errors.toFile());
    builder.command().addAll(List.of(arguments));
    builder.command().addAll(List.of("--json", "--directory", clusters.toString()));
    builder.environment().keySet().removeAll(Set.of("TIDEMARK_CLUSTER", "TIDEMARK_BOOTSTRAP"));
    builder.environment().put("TIDEMARK_AUTO_BUILD", "false");
    Process process = builder.start();
    boolean exited = process.waitFor(TIMEOUT);
    process.destroy();

    int exitStatus = process.waitFor();
    assertThat(exited && exitStatus == 0).as("%s%s", Files.readString(output), Files.readString(errors)).isTrue();
    assertThat(clusters).isEmptyDirectory();
    return Files.readAllLines(output).stream().map(JsonMapper.shared()::readTree).toList();
  }
}
