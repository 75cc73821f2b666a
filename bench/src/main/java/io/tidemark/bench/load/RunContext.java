package io.tidemark.bench.load;

import io.tidemark.bench.group.ProcessGroup;
import io.tidemark.bench.verify.Violations;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.ClientOptions;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.TidemarkException;
import io.tidemark.transport.Network;
import io.tidemark.transport.netty.NettyNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
/** What the producers, readers and monitors of one run share. Thread-safe. */
final class RunContext {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  final Workload workload;
  final LoadOptions options;
  final Assignment assignment;
  final ProcessGroup group;
  final Workload.Snapshots snapshots;
  final RunClock clock = new RunClock();
  final Timeline timeline;
  final AppendStatistics appends;
  final Violations violations;
  final CatchUps catchUps = new CatchUps(this);
  final List<BenchLog> logs = new CopyOnWriteArrayList<>();

  private final Network network = NettyNetwork.create("bench-client",
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6));
  /** Readers have loops of their own, so that their bytes do not delay the producers' acknowledgements. */
  private final Network readerNetwork;
  private final List<TidemarkClient> clients = new CopyOnWriteArrayList<>();
  private final Map<String, LongAdder> errorCounts = new ConcurrentHashMap<>();
  private final List<String> failures = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  RunContext(Workload workload, LoadOptions options, Assignment assignment) {
    this.assignment = assignment;
    group = assignment.group();
    this.workload = workload;
    this.options = options;
    snapshots = workload.snapshots().orElse(new Workload.Snapshots(0, 0));
    timeline = new Timeline(workload.durationNanos());
    appends = new AppendStatistics(workload, timeline);
    violations = new Violations(options.notices());
    int readerCount = assignment.selectReaders(workload).size();
    // A loop that receives several copies of the stream saturates before the servers do.
    readerNetwork = NettyNetwork.create("bench-reader",
        Math.clamp(readerCount, 1, Runtime.getRuntime().availableProcessors()));
  }

  /** Returns a client with connections of its own. No append times out, so an outage shows as latency. */
  TidemarkClient createClient(String rack) {
    return createClient(network, rack);
  }

  TidemarkClient createReaderClient(String rack) {
    return createClient(readerNetwork, rack);
  }

  private TidemarkClient createClient(Network clientNetwork, String rack) {
    TidemarkClient client = TidemarkClient.connect(options.bootstrap(),
        ClientOptions.builder().network(clientNetwork.withCredentials(options.credentials()))
            .rack(rack).actor("bench").compression(workload.compression())
            .requestTimeout(options.timeout())
            .appendTimeout(options.timeout().plusNanos(workload.durationNanos())).build());
    clients.add(client);
    return client;
  }

  /** Counts a failed request. Those are expected during faults, so they do not fail the run by themselves. */
  void recordClientError(Throwable error) {
    Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    String name = cause instanceof TidemarkException known ? known.getCode().name() : cause.getClass().getSimpleName();
    errorCounts.computeIfAbsent(name, _ -> {
      if (!closed) {
        options.notices().accept("first client error " + name + ": " + cause.getMessage());
      }
      return new LongAdder();
    }).increment();
  }

  /** Records a problem that is no wrong answer, but keeps the run from being verified. */
  void recordFailure(String message) {
    if (!closed) {
      failures.add(message);
      options.notices().accept("failure: " + message);
    }
  }

  List<String> getFailures() {
    return List.copyOf(failures);
  }

  Map<String, Long> getErrorCounts() {
    return errorCounts.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, count -> count.getValue().sum()));
  }

  /** Suppresses the reports of errors that the cleanup itself causes. */
  void beginClose() {
    closed = true;
    clock.stop();
  }

  /** Closes all clients, without waiting for appends that cannot be acknowledged. */
  void closeClients() {
    CompletableFuture<?>[] closing = clients.stream()
        .map(client -> CompletableFuture.runAsync(client::close, Thread::startVirtualThread).exceptionally(_ -> null))
        .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(closing).completeOnTimeout(null, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    network.close();
    readerNetwork.close();
  }
}
