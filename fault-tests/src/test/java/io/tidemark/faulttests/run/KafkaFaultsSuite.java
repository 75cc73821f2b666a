package io.tidemark.faulttests.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.cluster.ClusterOptions;
import io.tidemark.bench.fault.TemporaryCluster;
import io.tidemark.faulttests.history.Event;
import io.tidemark.faulttests.history.History;
import io.tidemark.faulttests.history.HistoryChecker;
import io.tidemark.faulttests.history.Report;
import io.tidemark.faulttests.kafka.StockClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Adds every stock Kafka client to the native workload, as a producer and as a consumer of the same log. */
class KafkaFaultsSuite {
  private static final List<FaultKind> KINDS = List.of(FaultKind.KILL_LEADER, FaultKind.PAUSE_LEADER,
      FaultKind.KILL_LEADER, FaultKind.PAUSE_LEADER, FaultKind.KILL_THREE, FaultKind.PAUSE_THREE);
  private static final int CLUSTER_SIZE = 5;
  private static final int MIN_RECORD_COUNT = 500;

  @Test
  void keepsEveryPromiseWhileLeadersAreKilledAndPaused(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    int basePort = TemporaryCluster.findFreeBasePort(CLUSTER_SIZE);
    String bootstrap = IntStream.range(0, CLUSTER_SIZE)
        .mapToObj(index -> "127.0.0.1:" + (basePort + index * ClusterOptions.PORTS_PER_NODE + 1))
        .collect(Collectors.joining(","));
    Map<String, Worker> workers = new TreeMap<>();
    Set<Long> digestsWithoutOffset = ConcurrentHashMap.newKeySet();
    Stream.concat(Arrays.stream(StockClient.values()), Stream.of((StockClient) null)).forEach(stock -> {
      String name = stock == null ? "kcat" : stock.name().toLowerCase(Locale.ROOT);
      workers.put(name + ".producer", new KafkaProducerWorker(stock, bootstrap, digestsWithoutOffset));
      workers.put(name + ".consumer", new KafkaConsumerWorker(stock, bootstrap, "rack-" + workers.size() % 4));
    });
    List<String> progress = new ArrayList<>();
    LocalRun run = new LocalRun(directory, ClusterOptions.DEFAULTS.withBasePort(basePort), 1, Long.getLong("seed", 1),
        Duration.ofSeconds(60), 500, KINDS,
        progress::add);
    run.recordHistory(workers);

    History history = History.readFile(run.getHistoryFile());
    Report report = HistoryChecker.checkHistory(history);
    Map<String, Long> counts = countRecords(history, workers.keySet());
    String summary = String.join("\n", directory.toString(), String.join("\n", progress), report.formatText(),
        counts.toString(), digestsWithoutOffset.size() + " records were acknowledged without an offset");
    System.out.println(summary);
    assertThat(report.getViolatedPromises()).as(summary).isEmpty();
    history.listEvents(Event.Read.class)
        .forEach(read -> Arrays.stream(read.digests()).forEach(digestsWithoutOffset::remove));
    assertThat(digestsWithoutOffset).as("records that were acknowledged without an offset, and never read").isEmpty();
    assertThat(counts).allSatisfy((name, count) -> assertThat(count).as(name).isGreaterThan(MIN_RECORD_COUNT));
  }

  /** Returns how many records each worker had acknowledged, or read. */
  private static Map<String, Long> countRecords(History history, Set<String> workerNames) {
    List<String> ids = Stream.concat(history.listEvents(Event.Read.class).stream().map(Event.Read::reader),
        history.listEvents(Event.Append.class).stream()
            .filter(append -> append.outcome() == Event.Outcome.ACKNOWLEDGED).map(Event.Append::session))
        .toList();
    return new TreeMap<>(workerNames.stream().collect(
        Collectors.toMap(Function.identity(), name -> ids.stream().filter(id -> id.startsWith(name)).count())));
  }
}
