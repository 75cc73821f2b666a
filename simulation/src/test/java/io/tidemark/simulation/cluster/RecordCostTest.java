package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.client.internal.ConcurrentCalls;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The frames and flushes that a record of a partitioned log costs, with the same load per node at every size.
 * {@code -Dscale.nodes=1000} runs a larger cluster, and prints the counts.
 */
class RecordCostTest {
  private static final int NODE_COUNT = Integer.getInteger("scale.nodes", 10);
  private static final int PARTITIONS_PER_NODE = 4;
  private static final int RECORDS_PER_NODE = 100;
  /** Each node gets 50 records per second, so few share an entry and this is the highest cost. */
  private static final Duration LOAD_DURATION = Duration.ofSeconds(2);

  private final LargeCluster cluster =
      new LargeCluster(NODE_COUNT, 3, Map.of("disk-capacity", "64GiB", "leader-balance-interval", "off"));
  private long frameCount;

  @Test
  void costOfARecordIsIndependentOfTheClusterSize() {
    List<AsyncSession> sessions = createPartitionsWithSessions();
    appendRecords(sessions);
    cluster.getNetwork().addObserver(_ -> frameCount++);
    long startFlushCount = cluster.countFlushes();
    long startCpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

    double recordCount = appendRecords(sessions);

    double flushesPerRecord = (cluster.countFlushes() - startFlushCount) / recordCount;
    if (System.getProperty("scale.nodes") != null) {
      System.out.printf(Locale.ROOT, "%d nodes: each record %.1f frames, %.2f flushes, %.2f ms of CPU%n", NODE_COUNT,
          frameCount / recordCount, flushesPerRecord,
          (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startCpuNanos) / 1e6 / recordCount);
    }
    assertThat(frameCount / recordCount).as("frames per record").isLessThan(26);
    assertThat(flushesPerRecord).as("flushes per record").isLessThan(5.5);
  }

  private List<AsyncSession> createPartitionsWithSessions() {
    cluster.waitForAllNodes();
    AsyncClient client = cluster.client.getAsyncClient();
    return cluster.awaitAll(List.of(client
        .createLog("orders", Map.of(), Optional.empty(), PARTITIONS_PER_NODE * NODE_COUNT, LargeCluster.TIMEOUT)
        .thenCompose(_ -> client.resolvePartitions("orders", LargeCluster.TIMEOUT))
        .thenCompose(partitions -> ConcurrentCalls.callEach(partitions,
            partition -> client.openSession(partition, "", LargeCluster.TIMEOUT)))))
        .getFirst();
  }

  /** Returns the number of records. */
  private int appendRecords(List<AsyncSession> sessions) {
    int recordCount = RECORDS_PER_NODE * NODE_COUNT;
    SplittableRandom random = new SplittableRandom(1);
    List<CompletableFuture<Long>> appends = new ArrayList<>();
    while (appends.size() < recordCount) {
      appends.add(sessions.get(random.nextInt(sessions.size())).append(null, new byte[100]));
      cluster.runFor(LOAD_DURATION.dividedBy(recordCount));
    }
    return cluster.awaitAll(appends).size();
  }
}
