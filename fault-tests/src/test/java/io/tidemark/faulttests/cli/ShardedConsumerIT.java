package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AppendSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Processes of {@code read --join} append what they process to one file, which gives the order between them. */
@Tag("long")
@ExtendWith(TestCluster.Resolver.class)
class ShardedConsumerIT {
  private static final String LOG_NAME = "sharded";
  private static final int KEY_COUNT = 200;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
  private static final Duration MAX_TAKEOVER_TIME = Duration.ofSeconds(10);

  private final TestCluster cluster;
  private final Path outputFile;
  private final List<Process> instances = new ArrayList<>();
  /** Each round appends one record per key. */
  private int roundCount;

  private record Delivery(int instance, int key, int round) {}

  ShardedConsumerIT(TestCluster cluster, @TempDir Path directory) throws IOException {
    this.cluster = cluster;
    outputFile = Files.createFile(directory.resolve("processed"));
  }

  @AfterEach
  void killInstances() {
    instances.forEach(instance -> instance.destroyForcibly().onExit().join());
  }

  @Test
  void growsFrom8To12InstancesWhileOneIsKilledAndOnePaused() throws Exception {
    cluster.createLog(LOG_NAME, 0);
    cluster.runCommand("consumer register sharded indexer --from floor --shards 24").expectSuccess();
    startInstances(8);
    appendUntil(() -> countInstancesOfOneRound(0) == 8);

    startInstances(4);
    long faultNanos = System.nanoTime();
    instances.get(0).destroyForcibly().waitFor();
    sendSignal("STOP", instances.get(1));
    int faultRound = roundCount;
    appendUntil(() -> listDeliveries().stream().filter(delivery -> delivery.round() >= faultRound)
        .mapToInt(Delivery::key).distinct().count() == KEY_COUNT);
    Duration takeoverTime = Duration.ofNanos(System.nanoTime() - faultNanos);
    assertThat(takeoverTime).isLessThan(MAX_TAKEOVER_TIME);
    sendSignal("CONT", instances.get(1));
    appendUntil(() -> countInstancesOfOneRound(faultRound) == 11);

    waitUntil(() -> cluster.getClient().getAdmin().listConsumers(LOG_NAME).stream()
        .allMatch(shard -> shard.checkpointOffset() == (long) roundCount * KEY_COUNT));
    int[] nextRounds = new int[KEY_COUNT];
    for (Delivery delivery : listDeliveries()) {
      assertThat(delivery.round()).as("%s, after all earlier records of its key", delivery)
          .isLessThanOrEqualTo(nextRounds[delivery.key()]);
      nextRounds[delivery.key()] = Math.max(nextRounds[delivery.key()], delivery.round() + 1);
    }
    assertThat(nextRounds).containsOnly(roundCount);
  }

  private void startInstances(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      instances.add(cluster
          .buildProcess("read sharded --consumer indexer --join --commit --follow --values-only --exec",
              "while read -r line; do echo \"" + instances.size() + " $line\"; done >> '" + outputFile + "'")
          .redirectError(ProcessBuilder.Redirect.INHERIT).redirectOutput(ProcessBuilder.Redirect.DISCARD).start());
    }
  }

  /** Returns the most instances that have processed one round, from {@code firstRound} on. */
  private long countInstancesOfOneRound(int firstRound) throws IOException {
    long[] instanceMasks = new long[roundCount];
    listDeliveries().forEach(delivery -> instanceMasks[delivery.round()] |= 1L << delivery.instance());
    return Arrays.stream(instanceMasks).skip(firstRound).map(Long::bitCount).max().orElse(0);
  }

  private List<Delivery> listDeliveries() throws IOException {
    String text = Files.readString(outputFile);
    return text.substring(0, text.lastIndexOf('\n') + 1).lines()
        .map(line -> Arrays.stream(line.split(" ")).mapToInt(Integer::parseInt).toArray())
        .map(fields -> new Delivery(fields[0], fields[1], fields[2])).toList();
  }

  private void appendUntil(Callable<Boolean> condition) throws Exception {
    try (AppendSession session = cluster.getClient().openSession(LOG_NAME)) {
      waitUntil(() -> {
        for (int key = 0; key < KEY_COUNT; key++) {
          session.append(("key-" + key).getBytes(UTF_8), (key + " " + roundCount).getBytes(UTF_8));
        }
        roundCount++;
        return condition.call();
      });
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
      Thread.sleep(ROUND_INTERVAL);
    }
  }

  private static void sendSignal(String name, Process process) throws IOException {
    assertThat(TestCluster.awaitExit(new ProcessBuilder("bash", "-c", "kill -" + name + " " + process.pid()).start()))
        .isZero();
  }
}
