package io.tidemark.faulttests.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.AppendSession;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.LogReader;
import io.tidemark.client.NewRecord;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.model.RecordFilter;
import io.tidemark.protocol.record.Compression;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Filters through the command line, on a replica, a proxy and the archive. */
@Tag("long")
class FilterCommandsIT {
  private static final int RECORD_COUNT = 3000;

  private static TestCluster cluster;
  private static String archiveUri;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    archiveUri = directory.toUri().toString();
    cluster = new TestCluster("--nodes 3 --read-proxies 1 --set archive-roots=" + archiveUri + " --base-port "
        + TestCluster.findBasePort());
  }

  @AfterAll
  static void destroyCluster() throws IOException {
    cluster.close();
  }

  @Test
  void filtersTheRecordsOfAReplicaAProxyAndTheArchive() throws Exception {
    fillLog("archived", Map.of("archive-uri", archiveUri, "archive-interval", "200ms", "segment-bytes", "256KiB",
        "retain-bytes", "1MiB"));
    long startNanos = System.nanoTime();
    while (!isArchived(cluster.runCommand("log status archived --json").expectObject())) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TestCluster.TIMEOUT);
    }
    String proxy = cluster.getLocalCluster().getProxies().getFirst().loadConfig().address().toString();

    for (String command : List.of("read archived --node 1", "read archived --proxy " + proxy,
        "archive read archived --uri " + archiveUri)) {
      assertThat(readOffsets(command + " --key key-7")).isEqualTo(listOffsets(offset -> offset % 50 == 7));
      assertThat(readOffsets(command + " --key-prefix key-4 --header type=1"))
          .isEqualTo(listOffsets(offset -> (offset % 50 == 4 || offset % 50 >= 40) && offset % 3 == 1));
      List<Integer> firstShard = readOffsets(command + " --shard 0/2");
      assertThat(firstShard).isNotEmpty().hasSizeLessThan(RECORD_COUNT);
      assertThat(readOffsets(command + " --shard 1/2")).isEqualTo(listOffsets(offset -> !firstShard.contains(offset)));
    }
    assertThat(countReceivedBytes(ReadOptions.fromFloor().proxy(proxy))).isBetween(60_000L, 72_000L);
    assertThat(countReceivedBytes(ReadOptions.fromFloor().node(1))).isBetween(60_000L, 72_000L);
  }

  @Test
  void namesTheMalformedValueOfAFilter() throws IOException {
    cluster.createLog("malformed", 0);
    for (List<String> option : List.of(List.of("--shard", "2/2", "[2]"), List.of("--shard", "1", "'1'"),
        List.of("--header", "type", "'type'"))) {
      CommandResult result = cluster.runCommand("read malformed", option.get(0), option.get(1));
      assertThat(result.exitStatus()).as(result::toString).isEqualTo(2);
      assertThat(result.standardError()).contains(option.get(2));
    }
  }

  @Test
  void commitsAndAdministersFilteredAndShardedConsumers() throws IOException {
    fillLog("consumed", Map.of());
    cluster.runCommand("consumer register consumed exporter --from floor --key absent").expectSuccess();
    cluster.runCommand("consumer register consumed indexer --from floor --shards 2 --key-prefix key-4").expectSuccess();

    assertThat(readOffsets("read consumed --consumer exporter --commit")).isEmpty();
    assertThat(readOffsets("read consumed --consumer indexer:1 --commit")).isNotEmpty()
        .isSubsetOf(readOffsets("read consumed --consumer indexer"));
    assertThat(listConsumers("checkpoint_offset")).containsExactly("3000", "0", "3000");
    cluster.runCommand("read consumed --consumer indexer --commit --json").expectError("INVALID_ARGUMENT");

    cluster.runCommand("consumer evict consumed indexer --reason test --dry-run").expectSuccess();
    assertThat(listConsumers("state")).containsOnly("registered");
    cluster.runCommand("consumer evict consumed indexer --reason test").expectSuccess();
    assertThat(listConsumers("state")).containsExactly("registered", "evicted", "evicted");
    cluster.runCommand("consumer unregister consumed indexer").expectSuccess();
    assertThat(listConsumers("name")).containsExactly("exporter");
  }

  /** The leader decompresses 2 GB for a scan without a match, and has one event loop. */
  @Test
  void acknowledgesAppendsDuringASparseScan() throws IOException {
    cluster.createLog("sparse", 0);
    try (TidemarkClient writer = TidemarkClient.connect(cluster.getLocalCluster().getBootstrap(),
        ClientOptions.builder().compression(Compression.LZ4).build());
        AppendSession session = writer.openSession("sparse")) {
      byte[] value = new byte[100_000];
      IntStream.range(0, 20_000).forEach(_ -> session.append(null, value));
      session.flush();
      ReadOptions options = ReadOptions.fromFloor().node(writer.getAdmin().getLogStatus("sparse").leaderId())
          .filter(RecordFilter.ALL.withKey(new byte[1]));
      long startNanos = System.nanoTime();
      CompletableFuture<Long> scan = CompletableFuture.supplyAsync(() -> countReceivedBytes("sparse", options));
      long longestAppendNanos = 0;
      while (!scan.isDone()) {
        long appendStartNanos = System.nanoTime();
        session.append(null, new byte[1]).join();
        longestAppendNanos = Math.max(longestAppendNanos, System.nanoTime() - appendStartNanos);
      }
      long scanNanos = System.nanoTime() - startNanos;

      assertThat(scan.join()).isLessThan(value.length);
      assertThat(longestAppendNanos).isPositive().isLessThan(scanNanos / 2);
    }
  }

  private static boolean isArchived(JsonNode status) {
    return status.path("local_floor_offset").asLong() > 0 && status.path("archived_offset").asLong() == RECORD_COUNT;
  }

  private static void fillLog(String logName, Map<String, String> settings) {
    cluster.getClient().getAdmin().createLog(logName, settings);
    try (AppendSession session = cluster.getClient().openSession(logName)) {
      for (int offset = 0; offset < RECORD_COUNT; offset++) {
        session.append(NewRecord.of(("key-" + offset % 50).getBytes(UTF_8), "x".repeat(1000).getBytes(UTF_8))
            .withHeader("type", Integer.toString(offset % 3).getBytes(UTF_8)));
        if (offset % 100 == 0) {
          session.flush();
        }
      }
    }
  }

  private static long countReceivedBytes(ReadOptions options) {
    return countReceivedBytes("archived", options.filter(RecordFilter.ALL.withKey("key-7".getBytes(UTF_8))));
  }

  private static long countReceivedBytes(String logName, ReadOptions options) {
    long receivedBytes = 0;
    try (LogReader reader = cluster.getClient().openReader(logName, options)) {
      while (!reader.isAtEnd()) {
        receivedBytes += reader.poll(TestCluster.TIMEOUT).getSizeBytes();
      }
    }
    return receivedBytes;
  }

  private static List<Integer> readOffsets(String command) throws IOException {
    return cluster.runCommand(command + " --json").expectObjects().stream().map(line -> line.get("offset").asInt())
        .toList();
  }

  private static List<String> listConsumers(String field) throws IOException {
    return cluster.runCommand("consumer list consumed --json").expectObjects().stream()
        .map(consumer -> consumer.get(field).asString()).toList();
  }

  private static List<Integer> listOffsets(IntPredicate isExpected) {
    return IntStream.range(0, RECORD_COUNT).filter(isExpected).boxed().toList();
  }
}
