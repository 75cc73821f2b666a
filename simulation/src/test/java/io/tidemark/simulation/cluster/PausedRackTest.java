package io.tidemark.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.internal.AsyncClient;
import io.tidemark.client.internal.AsyncSession;
import io.tidemark.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * No log waits for a paused rack, whose sockets stay open and fill. The rack includes the controller and some of the
 * clients' bootstrap nodes. {@code -Dscale.nodes=300} runs it at a larger size.
 */
class PausedRackTest {
  private static final int NODE_COUNT = Integer.getInteger("scale.nodes", 9);
  private static final int LOG_COUNT = Integer.getInteger("scale.logs", 2 * NODE_COUNT);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(Integer.getInteger("scale.pauseSeconds", 5));
  private static final Duration STEP = Duration.ofMillis(100);
  /** A log that takes a record every second or two sleeps in between. */
  private static final int QUIET_STEP_COUNT = 15;

  private final LargeCluster cluster = new LargeCluster(NODE_COUNT, 3, Map.of("disk-capacity", "64GiB"));
  private final List<AsyncSession> sessions = new ArrayList<>();
  private final List<CompletableFuture<Long>> latencies = new ArrayList<>();

  @Test
  void acknowledgesEveryAppendSoonAfterThePause() {
    sessions.addAll(cluster.createLogsWithSessions(LOG_COUNT));
    appendFor(Duration.ofSeconds(2));
    int controllerId = cluster.listNodes().controllerId();
    String rack = cluster.getNode(controllerId).getInfo().rack();

    cluster.getNodes().stream().filter(node -> node.getInfo().rack().equals(rack)).forEach(SimulatedNode::pause);
    AsyncClient newClient = cluster.createClient(controllerId % 3 + 1).getAsyncClient();
    List<CompletableFuture<Long>> firstAppends = IntStream.range(0, LOG_COUNT)
        .mapToObj(index -> measureMillis(openSession(newClient, newClient.resolveLog("log-" + index,
            LargeCluster.TIMEOUT)).thenCompose(session -> session.append(null, new byte[1]))))
        .toList();
    appendFor(PAUSE_DURATION);

    long maxMillis = cluster.awaitAll(latencies).stream().max(Long::compare).orElseThrow();
    long maxFirstMillis = cluster.awaitAll(firstAppends).stream().max(Long::compare).orElseThrow();
    if (System.getProperty("scale.nodes") != null) {
      System.out.printf(Locale.ROOT, "slowest of %d appends: %d ms; of a new client: %d ms%n", latencies.size(),
          maxMillis, maxFirstMillis);
    }
    assertThat(maxMillis).as("slowest append").isLessThan(2_000);
    assertThat(maxFirstMillis).as("slowest lookup, opening and append of a new client").isLessThan(3_000);
  }

  private static CompletableFuture<AsyncSession> openSession(AsyncClient client,
      CompletableFuture<Response.LogLocation> lookup) {
    return lookup.thenCompose(location -> client.openSession(location, "", LargeCluster.TIMEOUT));
  }

  /** Every fourth log is busy enough to fill the sockets to its paused followers. */
  private void appendFor(Duration duration) {
    for (int step = 0; step < duration.dividedBy(STEP); step++) {
      for (int index = 0; index < sessions.size(); index++) {
        boolean isBusy = index % 4 == 0;
        if (isBusy || (index + step) % QUIET_STEP_COUNT == 0) {
          latencies.add(measureMillis(sessions.get(index).append(null, new byte[isBusy ? 6_000 : 100])));
        }
      }
      cluster.runFor(STEP);
    }
  }

  private CompletableFuture<Long> measureMillis(CompletableFuture<?> operation) {
    long startNanos = cluster.getNowNanos();
    return operation.thenApply(_ -> Duration.ofNanos(cluster.getNowNanos() - startNanos).toMillis());
  }

}
