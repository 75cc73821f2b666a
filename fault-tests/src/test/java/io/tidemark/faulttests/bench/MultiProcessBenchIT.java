package io.tidemark.faulttests.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("long")
@Timeout(300)
class MultiProcessBenchIT {
  private static final int NODE_COUNT = 5;

  @TempDir
  private Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() {
    processes.forEach(Process::destroyForcibly);
  }

  @Test
  void processesPrintOneVerifiedResultWithStallsAndEvictions() throws Exception {
    Files.writeString(directory.resolve("workload.json"), """
        {"duration_s": 4, "warmup_s": 1, "rate": 300, "producers": {"count": 4}, "snapshots": {"interval_s": 0.2},
         "readers": [{"name": "tail", "count": 2, "checkpoint_interval_ms": 100},
                     {"name": "paused", "count": 1, "checkpoint_interval_ms": 100, "evictable": true,
                      "pause": [{"at_s": 0, "for_s": 2}]}],
         "faults": [{"kind": "flush_stall", "target": "all", "for_s": 0.3, "every_s": 2, "independent": true}]}""");
    try (TemporaryCluster cluster = new TemporaryCluster(directory)) {
      cluster.enableFlushStalls(NODE_COUNT);
      cluster.start(new ClusterOptions(NODE_COUNT, 3, TemporaryCluster.findFreeBasePort(NODE_COUNT),
          Map.of("disk-capacity", "256MiB")), false, Duration.ofMinutes(1));
      String bootstrap = cluster.getCluster().getBootstrap();
      startProcess(bootstrap, "--role", "reader", "--stall-shim", cluster.getCluster().getDirectory().toString());
      startProcess(bootstrap, "--role", "both");
      try (TidemarkClient client = TidemarkClient.connect(bootstrap)) {
        String logName = waitForFirstAppend(client);
        client.getAdmin().evictConsumer(logName, "reader2-paused", "test");
        for (int index = 0; index < processes.size(); index++) {
          int exitStatus = processes.get(index).waitFor();
          assertThat(exitStatus).as("%s%s", readFile("output", index), readFile("errors", index)).isZero();
        }
        assertThat(client.getAdmin().listLogs()).isEmpty();
      }
    }

    assertThat(readFile("output", 1)).isEqualTo(readFile("output", 0));
    JsonNode result = JsonMapper.shared().readTree(readFile("output", 0));
    assertThat(result.path("result").asString()).isEqualTo("verified");
    assertThat(result.path("acknowledged").asLong()).isBetween(1_000L, 1_400L);
    assertThat(result.at("/processes/0/acknowledged").asLong()).isZero();
    assertThat(result.at("/reader_groups/tail/count").asInt()).isEqualTo(2);
    assertThat(result.at("/reader_groups/paused/evictions").asInt()).isEqualTo(1);
    assertThat(result.at("/flush_stalls/blocked_a_flush").asInt()).isPositive();
    assertThat(result.at("/flush_stalls/blocked_by_node").size()).isEqualTo(NODE_COUNT);
    assertThat(result.path("clock_uncertainty_ms").asDouble()).isPositive();
  }

  @Test
  void refusesTheShimOfAnotherCluster() throws Exception {
    Files.writeString(directory.resolve("workload.json"), "{\"duration_s\": 1, \"rate\": 10}");
    try (TemporaryCluster measured = new TemporaryCluster(directory);
        TemporaryCluster other = new TemporaryCluster(directory)) {
      other.enableFlushStalls(1);
      for (TemporaryCluster cluster : List.of(measured, other)) {
        cluster.start(new ClusterOptions(1, 1, TemporaryCluster.findFreeBasePort(1), Map.of("disk-capacity", "256MiB")),
            false, Duration.ofMinutes(1));
      }
      String bootstrap = measured.getCluster().getBootstrap();
      startProcess(bootstrap, "--stall-shim", other.getCluster().getDirectory().toString());
      startProcess(bootstrap);

      for (int index = 0; index < processes.size(); index++) {
        assertThat(processes.get(index).waitFor()).isNotZero();
        assertThat(readFile("errors", index)).contains("node 1 under --stall-shim has cluster-id");
      }
    }
  }

  /** Returns the name of the run's log. */
  private String waitForFirstAppend(TidemarkClient client) throws IOException, InterruptedException {
    while (processes.stream().allMatch(Process::isAlive)) {
      for (var log : client.getAdmin().listLogs()) {
        if (log.name().endsWith("-0") && client.getAdmin().getOffsets(log.name()).endOffset() > 0) {
          return log.name();
        }
      }
      Thread.sleep(50);
    }
    throw new AssertionError("a process exited early: " + readFile("errors", 0) + readFile("errors", 1));
  }

  private void startProcess(String bootstrap, String... options) throws IOException {
    int index = processes.size();
    ProcessBuilder builder = new ProcessBuilder(System.getProperty("tidemark.home") + "/bin/tidemark", "bench",
        "--bootstrap", bootstrap, "--workload", directory.resolve("workload.json").toString(), "--name", "test",
        "--count", "2", "--index", Integer.toString(index))
        .redirectOutput(directory.resolve("output" + index).toFile())
        .redirectError(directory.resolve("errors" + index).toFile());
    builder.command().addAll(List.of(options));
    builder.environment().remove("TIDEMARK_CLUSTER");
    builder.environment().put("TIDEMARK_AUTO_BUILD", "false");
    processes.add(builder.start());
  }

  private String readFile(String prefix, int index) throws IOException {
    return Files.readString(directory.resolve(prefix + index));
  }
}
