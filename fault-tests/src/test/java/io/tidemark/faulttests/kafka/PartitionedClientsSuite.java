package io.tidemark.faulttests.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.cluster.LocalNode;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.client.NewRecord;
import io.tidemark.client.PartitionedReader;
import io.tidemark.client.ReadOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.protocol.Partitions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs each client on a partitioned log whose leaders are on five nodes, which are killed in turn. */
@Timeout(300)
class PartitionedClientsSuite {
  private static final int PARTITION_COUNT = 10;
  private static final int KEY_COUNT = 97;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final TemporaryCluster cluster = new TemporaryCluster(TemporaryCluster.getDefaultParentDirectory());
  private final List<ClientProcess> processes = new ArrayList<>();

  PartitionedClientsSuite() throws IOException {}

  @AfterEach
  void stopProcesses() {
    processes.forEach(ClientProcess::close);
    cluster.close();
  }

  @Test
  void storesEachRecordOnceInItsPartitionWhileLeadersFail() throws IOException, InterruptedException {
    cluster.start(new ClusterOptions(5, 3, TemporaryCluster.findFreeBasePort(5), Map.of("event-loops", "2")), false,
        TIMEOUT);
    String brokers = String.join(",",
        cluster.getCluster().getStatus().stream().map(node -> node.kafkaAddress().orElseThrow().toString()).toList());
    try (TidemarkClient client = TidemarkClient.connect(cluster.getCluster().getBootstrap())) {
      Map<StockClient, ClientProcess> producers = new EnumMap<>(StockClient.class);
      Map<StockClient, List<ClientProcess>> groups = new EnumMap<>(StockClient.class);
      for (StockClient stock : StockClient.values()) {
        client.getAdmin().createPartitionedLog(stock.name(), PARTITION_COUNT, Map.of("max-bytes", "8MiB"));
        producers.put(stock,
            stock.name().endsWith("LIBRDKAFKA")
                ? stock.startProducer(brokers, stock.name(), "partitioner=murmur2_random")
                : stock.startProducer(brokers, stock.name()));
        groups.put(stock, List.of(stock.startConsumer(brokers, stock.name(), stock.name()),
            stock.startConsumer(brokers, stock.name(), stock.name())));
        processes.add(producers.get(stock));
        processes.addAll(groups.get(stock));
      }
      for (ClientProcess member : groups.values().stream().flatMap(List::stream).toList()) {
        member.awaitLine("assigned");
      }
      int recordCount = produceThroughFailures(producers.values());
      for (StockClient stock : StockClient.values()) {
        for (int index = 0; index < recordCount; index++) {
          producers.get(stock).awaitLine("acknowledged ");
        }
        assertThat(readIndexes(client, stock.name())).as(stock.name())
            .isEqualTo(LongStream.range(0, recordCount).boxed()
                .collect(
                    Collectors.groupingBy(index -> Partitions.computePartition(createKey(index), PARTITION_COUNT))));
        verifyGroup(groups.get(stock), recordCount);
      }
    }
  }

  /** Returns the number of records that each producer was given. */
  private int produceThroughFailures(Collection<ClientProcess> producers) throws IOException {
    AtomicInteger recordCount = new AtomicInteger();
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      Future<?> load = executor.scheduleAtFixedRate(() -> {
        long index = recordCount.getAndIncrement();
        String line = RecordLines
            .formatRecord(NewRecord.of(createKey(index), ByteBuffer.allocate(Long.BYTES).putLong(index).array()));
        producers.forEach(producer -> producer.sendLine(line));
      }, 0, 2, TimeUnit.MILLISECONDS);
      for (LocalNode node : cluster.getCluster().getNodes()) {
        node.kill();
        node.start(TIMEOUT);
      }
      load.cancel(false);
    }
    return recordCount.get();
  }

  private static Map<Integer, List<Long>> readIndexes(TidemarkClient client, String logName) {
    Map<Integer, List<Long>> indexes = new HashMap<>();
    try (PartitionedReader reader = client.openPartitionedReader(logName, ReadOptions.fromFloor())) {
      while (!reader.isAtEnd()) {
        reader.poll(TIMEOUT).ifPresent(batch -> batch.records().forEach(record -> indexes
            .computeIfAbsent(batch.partition(), _ -> new ArrayList<>())
            .add(ByteBuffer.wrap(record.value()).getLong())));
      }
    }
    return indexes;
  }

  /** Every record must reach the group, and every member must receive some. */
  private static void verifyGroup(List<ClientProcess> members, int recordCount) throws InterruptedException {
    Set<String> records = new HashSet<>();
    Set<ClientProcess> activeMembers = new HashSet<>();
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while ((records.size() < recordCount || activeMembers.size() < members.size())
        && System.nanoTime() - deadlineNanos < 0) {
      for (ClientProcess member : members) {
        for (String line; (line = member.pollLine(Duration.ofMillis(10))) != null;) {
          if (line.startsWith("record ")) {
            records.add(line);
            activeMembers.add(member);
          }
        }
      }
    }
    assertThat(records.size()).as("the record count of %s", members).isEqualTo(recordCount);
    assertThat(activeMembers).containsAll(members);
  }

  private static byte[] createKey(long index) {
    return ("k".repeat((int) (index % 4)) + index % KEY_COUNT).getBytes(StandardCharsets.UTF_8);
  }
}
